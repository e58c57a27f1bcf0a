/**
 * Decides whether a resumed response answers an earlier message than the chat's last one. The resume route
 * names only a stream, and the transport never learns the stream of a request whose answer is lost.
 */

import type { UIMessage } from "ai";
import type { Continuation, MessageVersion } from "./ai-sdk-replay.js";
import { loadTabValue, saveTabValue } from "./ai-sdk-storage.js";

/** A data part with a URL may be saved with another one, or with an ID instead. */
const URL_IN_JSON = /"(\/|data:|blob:|\w+:\/\/)/;

/** A request for a response. The SDK may change its messages in place afterwards. */
export interface SentRequest {
  readonly lastMessageId: string | undefined;
  /** An edit or a tool's output changes a message, but not its ID. */
  readonly lastMessageJson: string | undefined;
  readonly userMessage: MessageVersion | undefined;
}

export function findLastUserMessage(messages: readonly UIMessage[]): UIMessage | undefined {
  return messages.filter(({ role }) => role === "user").at(-1);
}

/** A replacer for `JSON.stringify`. A database may reorder the keys of an object. */
function sortKeys(_key: string, value: unknown): unknown {
  if (!value || typeof value !== "object" || Array.isArray(value)) return value;
  return Object.fromEntries(Object.entries(value).sort(([first], [second]) => (first < second ? -1 : 1)));
}

/** Returns a 32-bit FNV-1a hash. */
function hashValues(values: unknown[]): number {
  const json = JSON.stringify(values, sortKeys);
  let hash = 0x811c9dc5;
  for (let index = 0; index < json.length; index++)
    hash = Math.imul(hash ^ json.charCodeAt(index), 0x01000193);
  return hash;
}

export function computeVersion(message: UIMessage | undefined): MessageVersion | undefined {
  if (!message?.id) return undefined;
  const { id, parts = [] } = message;
  const text = parts.map((part) => (part.type === "text" ? part.text : "")).join("");
  const fileNames = parts.flatMap((part) => (part.type === "file" && part.filename) || []);
  const attachments = parts.map((part) => (part.type === "file" ? part.url : "data" in part && part.data));
  const embeddedHashes = parts.flatMap((part, index): [string, number][] => {
    const isEmbedded =
      part.type === "file"
        ? /^data:/.test(part.url)
        : "data" in part && !URL_IN_JSON.test(JSON.stringify(part.data));
    return isEmbedded ? [[part.type, hashValues([attachments[index]])]] : [];
  });
  return {
    id,
    textHash: hashValues([text]),
    ...(fileNames.length > 0 && { fileNameHash: hashValues(fileNames) }),
    attachmentHash: hashValues(attachments),
    ...(embeddedHashes.length > 0 && { embeddedHashes }),
  };
}

/** An application may save a message without its files or their names. */
function hasSameContent(first: MessageVersion | undefined, second: MessageVersion | undefined): boolean {
  if (first?.textHash !== second?.textHash) return false;
  const [firstHash, secondHash] = [first?.fileNameHash, second?.fileNameHash];
  return firstHash === undefined || secondHash === undefined || firstHash === secondHash;
}

/** Returns the types of the embedded parts of `version` that `other` lacks. */
function listExclusiveTypes(version: MessageVersion, other: MessageVersion): string[] {
  const entries = new Set(other.embeddedHashes?.map(String));
  return (version.embeddedHashes ?? []).filter((entry) => !entries.has(String(entry))).map(([type]) => type);
}

/** An application may save a message with fewer or further parts, or with links instead of files. */
function hasReplacedPart(first: MessageVersion, second: MessageVersion): boolean {
  const types = new Set(listExclusiveTypes(first, second));
  return listExclusiveTypes(second, first).some((type) => types.has(type));
}

/** The requests of one chat. */
export class RequestHistory {
  /** The key under which the tab keeps the version of an edited message, until a request is answered. */
  readonly #editKey: string;
  #lastRequest: SentRequest | undefined;
  /** The requests that may have started a response whose name is unknown. */
  readonly #unansweredRequests = new Set<SentRequest>();
  /** The last edited user message. Responses to its earlier content have the same `answeredId`. */
  #editedMessageId: string | undefined;

  constructor(chatId: string) {
    this.#editKey = `tailwater-edit/${chatId}`;
  }

  /** Returns whether a request with `messages` and `messageId` may replace the content of a user message. */
  recordEdit(messages: readonly UIMessage[], messageId: string | undefined): boolean {
    const message = messages.at(-1);
    if (message?.role !== "user" || ![messageId, this.#lastRequest?.lastMessageId].includes(message.id))
      return false;
    if (JSON.stringify(message) === this.#lastRequest?.lastMessageJson) return false;
    this.#editedMessageId = message.id;
    saveTabValue(this.#editKey, computeVersion(message));
    return true;
  }

  addRequest(messages: readonly UIMessage[]): SentRequest {
    this.#lastRequest = {
      lastMessageId: messages.at(-1)?.id,
      lastMessageJson: JSON.stringify(messages.at(-1)),
      userMessage: computeVersion(findLastUserMessage(messages)),
    };
    this.#unansweredRequests.add(this.#lastRequest);
    return this.#lastRequest;
  }

  /** Records that the response to `request` is known. */
  recordAnswer(request = this.#lastRequest): void {
    if (!request) return;
    this.#unansweredRequests.delete(request);
    if (request === this.#lastRequest) saveTabValue(this.#editKey, undefined);
  }

  /** Whether the chat's version `saved` of a message is known to differ from `answered` by an edit. */
  #isOtherVersion(saved: MessageVersion, answered: MessageVersion): boolean {
    if (!hasSameContent(saved, answered) || hasReplacedPart(saved, answered)) return true;
    if (saved.attachmentHash === answered.attachmentHash) return false;
    const edit = loadTabValue<MessageVersion>(this.#editKey);
    return (
      edit?.id === answered.id &&
      hasSameContent(edit, saved) &&
      edit.attachmentHash !== answered.attachmentHash
    );
  }

  /**
   * Whether a response would be, or may be, shown as the answer to a message that it does not answer.
   * `messages` are the chat's.
   */
  isResponseOutdated(continuation: Continuation, messages: readonly UIMessage[]): boolean {
    const { id: answeredId, userMessage, data: continuedMessage } = continuation;
    const index = messages.findIndex(({ id }) => id === answeredId);
    if (index >= 0 && findLastUserMessage(messages.slice(index + 1))) return true;
    const lastMessage = messages.at(-1);
    if (answeredId !== undefined && index < 0 && lastMessage?.role === "user") {
      // Another device's response is not the answer to a message that still lacks one.
      if (userMessage?.id !== lastMessage.id) return true;
      // It is a later step of an answer, which this chat's own request has replaced.
      if (this.#lastRequest?.lastMessageId === lastMessage.id) return true;
    }
    const chatVersion = computeVersion(messages.find(({ id }) => id === userMessage?.id));
    if (chatVersion && userMessage && this.#isOtherVersion(chatVersion, userMessage)) return true;
    const lastRequest = this.#lastRequest;
    const [sentVersion, lastVersion] = [
      lastRequest?.userMessage,
      computeVersion(findLastUserMessage(messages)),
    ];
    // The application may have loaded the later messages or the edit of another device.
    if (!lastRequest || sentVersion?.id !== lastVersion?.id || !hasSameContent(sentVersion, lastVersion))
      return false;
    const isAnswered = !this.#unansweredRequests.has(lastRequest);
    // All steps of a message have the same `answeredId`.
    if (!isAnswered && continuedMessage && JSON.stringify(continuedMessage) === lastRequest.lastMessageJson)
      return false;
    if (userMessage && answeredId === userMessage.id && answeredId === lastRequest.lastMessageId) {
      if (!isAnswered)
        return (
          answeredId === this.#editedMessageId && userMessage.attachmentHash !== sentVersion?.attachmentHash
        );
    } else if (this.#editedMessageId !== undefined && this.#editedMessageId === lastRequest.lastMessageId) {
      if (answeredId === undefined ? !isAnswered : answeredId === this.#editedMessageId) return true;
    }
    const earlierRequests = [...this.#unansweredRequests].filter(
      ({ lastMessageJson }) => isAnswered || lastMessageJson !== lastRequest.lastMessageJson,
    );
    if (answeredId === undefined) return earlierRequests.length > 0;
    return earlierRequests.some(({ lastMessageId }) => lastMessageId === answeredId);
  }
}
