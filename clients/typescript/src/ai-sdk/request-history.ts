/**
 * The requests of one chat. The resume route names only a stream, which may be the response to a request that a
 * later one has superseded. The chat never learns the stream of a request whose answer is lost.
 */

import type { ChatRequestOptions, UIMessage } from "ai";
import type { Stream } from "../stream.js";
import {
  buildHeader,
  buildRequestKey,
  type ChatRequest,
  cloneJson,
  type Header,
  inferHeader,
  matchesMessages,
  parseHeader,
} from "./header.js";
import { computeVersion, isSameVersion, type MessageVersion } from "./message-version.js";
import { isEarlierState, splitAfterQuestion } from "./outdated-messages.js";
import { ChatResponse, type Page, parseIncarnation } from "./response.js";
import {
  getPollDelayMs,
  isUnrelatedResponse,
  listAnsweredParts,
  restoreQuestion,
  setApprovalState,
  type UnansweredRequest,
} from "./unanswered-request.js";

/** The time that a framework may take from a snapshot of the messages to the creation of their next chat. */
const MAX_RENDER_DELAY_MS = 2000;

interface SentRequest extends Partial<UnansweredRequest> {
  header: Header;
  /** Absent until the response is known. */
  streamName?: string;
  /** Whether the request is unanswered, and may replace a user message. */
  isEdit?: boolean;
  /** When a chat has read the whole response, or 0 if the request has failed. */
  endTimeMs?: number;
  /** Whether the application has deleted or edited the answer in `previousStream` after a `stop`. */
  isDismissed?: boolean;
}

/** Returns `undefined` if the tab's storage is absent, disabled or full. A resumption then works as on another device. */
function accessTabStorage<T>(access: (storage: Storage) => T): T | undefined {
  try {
    return access(sessionStorage);
  } catch {
    return undefined;
  }
}

export function getTimeMs(): number {
  return performance.timeOrigin + performance.now();
}

function countItems(items: readonly { type: string }[] | undefined, type: string): number {
  return items?.filter((item) => item.type === type).length ?? 0;
}

function buildQuestionKey(question: MessageVersion | undefined): string {
  return JSON.stringify([question?.id, question?.textHash]);
}

function isLaterStep(header: Header, earlierHeader: Header): boolean {
  const hasMoreParts = (header.data?.parts.length ?? 0) > (earlierHeader.data?.parts.length ?? 0);
  return hasMoreParts && isSameVersion(header.userMessage, earlierHeader.userMessage);
}

/** Whether a response with `header` is an earlier step of the requested answer, or the answer to another question. */
function mayPrecedeRequest(header: Header, requestHeader: Header): boolean {
  if (requestHeader.data) return isLaterStep(requestHeader, header);
  return header.userMessage !== undefined && !isSameVersion(header.userMessage, requestHeader.userMessage);
}

function describeStream(response: ChatResponse | undefined): UnansweredRequest["previousStream"] {
  return response?.incarnation === undefined ? undefined : [response.stream.name, response.incarnation];
}

export class RequestHistory {
  /** The last response that a send has named or a resumption has accepted. */
  lastResponse: ChatResponse | undefined;
  /** Resolves when the route has answered the last request, with `undefined` if that has failed. */
  lastAnswer: Promise<ChatResponse | undefined> | undefined;
  /** The SDK passes a request's options on to the automatic request that follows it. */
  lastOptions: ChatRequestOptions = {};
  /**
   * The keys of the automatic requests that the application has asked for since the last request. The first
   * resumption that ends with the messages of such a request sends it.
   */
  readonly dueRequestKeys = new Set<string>();
  /** Outlasts a reload of the tab. */
  #lastRequest: SentRequest | undefined;
  /** The previous page's unanswered request, until this page starts another turn. */
  #reloadedRequest: UnansweredRequest | undefined;
  /** The keys of the earlier requests whose response is unknown. */
  readonly #unansweredKeys = new Set<string>();
  /** By stream name, the incarnations of the responses that precede the last request. */
  readonly #supersededStreams = new Map<string, number | undefined>();
  /** The IDs of those responses' messages, and of the messages that a resumption has replaced. */
  readonly #supersededMessageIds = new Set<string>();
  /** The keys of the last user messages that the chats have had, from the oldest. */
  readonly #questionKeys = new Set([buildQuestionKey(undefined)]);
  /** The `messageId` of the request that has started the last turn, if that is an edit. */
  #editedMessageId: string | undefined;
  /** The last open response that the route has named, but that no chat has accepted. */
  unacceptedResponse: ChatResponse | undefined;
  readonly #storageKey: string;
  readonly #outputsKey: string;

  constructor(chatId: string) {
    this.#storageKey = `tailwater-request/${chatId}`;
    this.#outputsKey = `tailwater-outputs/${chatId}`;
    this.#lastRequest = accessTabStorage((storage) => JSON.parse(storage.getItem(this.#storageKey) ?? ""));
    // Only the record of an unanswered request has `sendTimeMs`.
    const request = this.#lastRequest?.sendTimeMs ? (this.#lastRequest as UnansweredRequest) : undefined;
    if (request && getPollDelayMs(request, getTimeMs())) this.#reloadedRequest = request;
  }

  /** Returns the previous page's last request while its response is unknown. */
  getUnansweredRequest(): UnansweredRequest | undefined {
    return this.#lastRequest === this.#reloadedRequest ? this.#reloadedRequest : undefined;
  }

  /** Returns the delay before the next lookup of that response, if it can still appear. */
  getPollDelayMs(): number | undefined {
    const request = this.getUnansweredRequest();
    return request && getPollDelayMs(request, getTimeMs());
  }

  /** Whether that request has an approval, and may still run its tool. No chat must then request the step again. */
  hasPendingApproval(): boolean {
    const request = this.getUnansweredRequest();
    return (
      request !== undefined && this.getPollDelayMs() !== undefined && listAnsweredParts(request).length > 0
    );
  }

  /** Returns `message` with the approvals of that request, or with their questions unless `isApprovalShown`. */
  setApprovalState(message: UIMessage, isApprovalShown: boolean): UIMessage {
    const request = this.getUnansweredRequest();
    if (!request) return message;
    return setApprovalState(request, message, isApprovalShown ? "approval-responded" : "approval-requested");
  }

  /** Returns `messages` with the question of that request, if `storedPage` starts a step of its answer. */
  restoreQuestion(storedPage: Page, messages: UIMessage[]): UIMessage[] {
    const request = this.#reloadedRequest;
    return request ? restoreQuestion(request, storedPage, messages) : messages;
  }

  /** Returns `lastResponse` unless a request has followed it. */
  getCurrentResponse(): ChatResponse | undefined {
    const response = this.lastResponse;
    return response && !this.#supersededStreams.has(response.stream.name) ? response : undefined;
  }

  isLastRequest(header: Header): boolean {
    return this.#lastRequest?.header === header;
  }

  /** Whether the last request was unfinished at or after `timeMs`, a value of `getTimeMs`. */
  wasActiveSince(timeMs: number): boolean {
    return (this.#lastRequest?.endTimeMs ?? timeMs) >= timeMs;
  }

  /**
   * Returns the stream of the response that this tab was reading before its reload. The previous page may have read
   * the end while this one was loading `messages`.
   */
  getInterruptedStreamName(messages: readonly UIMessage[]): string | undefined {
    const last = this.#lastRequest;
    if (this.lastResponse || !last || !this.wasActiveSince(performance.timeOrigin)) return undefined;
    const lacksResponse = buildRequestKey(last.header) === buildRequestKey(buildHeader({ messages }));
    return last.endTimeMs === undefined || lacksResponse ? last.streamName : undefined;
  }

  markResponseEnded(response: ChatResponse): void {
    if (this.#lastRequest?.streamName === response.stream.name)
      this.#setLastRequest({
        ...this.#lastRequest,
        endTimeMs: getTimeMs(),
        previousStream: describeStream(response),
      });
  }

  /** No later resumption in this tab shows `response`. */
  dismissResponse(response: ChatResponse): void {
    this.markResponseEnded(response);
    if (this.#lastRequest?.streamName === response.stream.name)
      this.#setLastRequest({ ...this.#lastRequest, isDismissed: true });
  }

  /** After a reload, a replay of `response` restores these outputs instead of running their tools again. */
  saveToolOutputs(response: ChatResponse): void {
    const outputs = response.toolResults.listClientOutputs();
    if (outputs.length === 0) return;
    accessTabStorage((storage) =>
      storage.setItem(this.#outputsKey, JSON.stringify([describeStream(response), outputs])),
    );
  }

  #loadToolOutputs(response: ChatResponse): void {
    const saved = accessTabStorage((storage) => JSON.parse(storage.getItem(this.#outputsKey) ?? ""));
    if (saved && `${saved[0]}` === `${describeStream(response)}`) response.toolResults.addOutputs(saved[1]);
  }

  /** Records the last user message of a chat, and returns its index among those of all chats. */
  addQuestion(messages: readonly UIMessage[]): number {
    const key = buildQuestionKey(computeVersion(messages.findLast(({ role }) => role === "user")));
    return [...this.#questionKeys.add(key)].indexOf(key);
  }

  /**
   * Returns `messages` with what an earlier chat has since added to make `laterMessages`, or `undefined` if they
   * are no earlier state of those. Their chat was created at `creationTimeMs`.
   */
  updateMessages(
    messages: readonly UIMessage[],
    laterMessages: readonly UIMessage[],
    creationTimeMs: number,
  ): UIMessage[] | undefined {
    // Otherwise the application has deleted the question.
    const mayLackQuestion =
      this.wasActiveSince(creationTimeMs - MAX_RENDER_DELAY_MS) && !this.getCurrentResponse()?.isCancelled;
    const questionDistance = this.addQuestion(laterMessages) - this.addQuestion(messages);
    // An edit changes the messages in several steps, and a throttled view can render any of them.
    const endsWithEditedMessage = messages.length > 0 && messages.at(-1)?.id === this.#editedMessageId;
    if (questionDistance !== 0)
      return (questionDistance > 0 || endsWithEditedMessage) && mayLackQuestion
        ? cloneJson([...laterMessages])
        : undefined;
    const [[prompt, answers], [, laterAnswers]] = [
      splitAfterQuestion(messages),
      splitAfterQuestion(laterMessages),
    ];
    const isOutdated = answers.every((answer) => {
      const later = laterAnswers.find(({ id }) => id === answer.id);
      return later ? isEarlierState(answer, later) : this.#supersededMessageIds.has(answer.id);
    });
    return isOutdated ? [...prompt, ...cloneJson(laterAnswers)] : undefined;
  }

  /** `streamPromise` is the route's answer to `request`. */
  addRequest(
    request: ChatRequest & ChatRequestOptions,
    streamPromise: Promise<Stream>,
  ): Promise<ChatResponse> {
    const [previous, header] = [this.#lastRequest, buildHeader(request)];
    const isEdit = request.trigger === "submit-message" && request.messageId !== undefined && !header.data;
    const lastMessage = request.messages.at(-1);
    const sent: SentRequest = {
      header,
      isEdit,
      sendTimeMs: getTimeMs(),
      isRegeneration: request.trigger === "regenerate-message",
      previousStream: describeStream(this.lastResponse) ?? previous?.previousStream,
      question: lastMessage?.role === "user" ? lastMessage : undefined,
    };
    if (!header.data) {
      this.#editedMessageId = isEdit ? request.messageId : undefined;
      this.#reloadedRequest = undefined;
    }
    const questionKey = buildQuestionKey(header.userMessage);
    this.#questionKeys.delete(questionKey);
    this.#questionKeys.add(questionKey);
    if (previous && !previous.streamName) this.#unansweredKeys.add(buildRequestKey(previous.header));
    const { lastResponse } = this;
    this.#supersedeResponse(lastResponse);
    this.#setLastRequest(sent);
    this.dueRequestKeys.clear();
    this.lastOptions = { headers: request.headers, body: request.body, metadata: request.metadata };
    const answer = streamPromise.then((stream) => {
      const response = new ChatResponse(stream, header);
      // After `stop`, a later request can have its answer first.
      if (this.#lastRequest === sent) this.acceptResponse(response);
      else this.#supersedeResponse(response);
      return response;
    });
    if (lastResponse) lastResponse.nextRequest = { header, answer };
    this.lastAnswer = answer.catch(() => {
      sent.endTimeMs = 0;
      if (lastResponse?.nextRequest?.answer === answer) lastResponse.nextRequest = undefined;
      return undefined;
    });
    return answer;
  }

  /** If the last request regenerates an answer that this tab has not read, saves the name of that answer's stream. */
  async saveReplacedStream(findLastStream: () => Promise<Stream | undefined>): Promise<void> {
    const sent = this.#lastRequest;
    const isSaved = accessTabStorage((storage) => storage.getItem(this.#storageKey));
    if (!sent?.isRegeneration || sent.previousStream || !isSaved) return;
    // After a failure, a reloaded page accepts only an unfinished response.
    sent.replacedStreamName = await findLastStream().then(
      (stream) => stream?.name ?? null,
      () => undefined,
    );
    if (this.#lastRequest === sent) this.#setLastRequest(sent);
  }

  /** Returns the response in `stream` if it belongs at the end of `messages`. */
  matchResponse(stream: Stream, storedPage: Page, messages: readonly UIMessage[]): ChatResponse | undefined {
    const response = this.#findResponse(stream, storedPage, messages);
    if (response !== this.lastResponse || !response) {
      const named = response ?? new ChatResponse(stream, { data: null });
      named.recordPage(storedPage);
      this.unacceptedResponse = named.isClosed ? undefined : named;
    }
    return response;
  }

  /** Makes `response` the current one. An unanswered request that may follow it stays the last one. */
  acceptResponse(response: ChatResponse): void {
    if (this.unacceptedResponse === response) this.unacceptedResponse = undefined;
    const [previous, { header }] = [this.lastResponse, response];
    // An earlier page or another device has requested this step, so a chat that is still at the previous one must not.
    if (previous && isLaterStep(header, previous.header))
      previous.nextRequest ??= { header, answer: Promise.resolve(response) };
    this.lastResponse = response;
    this.#supersededStreams.delete(response.stream.name);
    const unanswered = this.getUnansweredRequest();
    if (!unanswered || !mayPrecedeRequest(header, unanswered.header))
      this.#setLastRequest({ header, streamName: response.stream.name });
  }

  supersedeMessages(ids: Iterable<string>): void {
    for (const id of ids) this.#supersededMessageIds.add(id);
  }

  #findResponse(stream: Stream, storedPage: Page, messages: readonly UIMessage[]): ChatResponse | undefined {
    const incarnations = [undefined, parseIncarnation(storedPage.offset)];
    const [superseded, last] = [this.#supersededStreams, this.lastResponse];
    if (superseded.has(stream.name) && incarnations.includes(superseded.get(stream.name))) return undefined;
    const { isDismissed, previousStream } = this.#lastRequest ?? {};
    if (isDismissed && previousStream?.[0] === stream.name && incarnations.includes(previousStream[1]))
      return undefined;
    let response = last?.stream.name === stream.name && incarnations.includes(last.incarnation) && last;
    if (!response) {
      const unanswered = this.getUnansweredRequest();
      if (unanswered && isUnrelatedResponse(unanswered, stream, storedPage, messages)) return undefined;
      const savedHeader =
        !last && this.#lastRequest?.streamName === stream.name ? this.#lastRequest.header : undefined;
      const header = parseHeader(storedPage.data) ?? savedHeader;
      if (this.#mayPrecedeLastRequest(header, messages)) return undefined;
      response = new ChatResponse(stream, header ?? inferHeader(storedPage.data, messages));
    }
    response.recordPage(storedPage);
    if (response !== last) this.#loadToolOutputs(response);
    const { header, messageIds } = response;
    const stepCount =
      countItems(header.data?.parts, "step-start") + countItems(storedPage.data, "start-step");
    const hasLaterStep = messages.some(
      ({ id, parts }) => messageIds.has(id) && countItems(parts, "step-start") > stepCount,
    );
    return !hasLaterStep && matchesMessages(header, messages, messageIds) ? response : undefined;
  }

  /** Without `header`, the response may be that of any request. */
  #mayPrecedeLastRequest(header: Header | undefined, messages: readonly UIMessage[]): boolean {
    const [last, chatHeader] = [this.#lastRequest, buildHeader({ messages })];
    // The application may have loaded the later messages or the edit of another device.
    if (!last || !isSameVersion(last.header.userMessage, chatHeader.userMessage)) return false;
    const pendingKey = last.streamName ? undefined : buildRequestKey(last.header);
    const earlierKeys = [...this.#unansweredKeys].filter((key) => key !== pendingKey);
    if (!header) return earlierKeys.length > 0 || last.isEdit === true;
    const key = buildRequestKey(header);
    // The chat's own request has replaced all other answers to its last message.
    if (!chatHeader.data && pendingKey === buildRequestKey(chatHeader)) return key !== pendingKey;
    return earlierKeys.includes(key);
  }

  #supersedeResponse(response: ChatResponse | undefined): void {
    if (!response) return;
    this.#supersededStreams.set(response.stream.name, response.incarnation);
    this.supersedeMessages(response.messageIds);
  }

  #setLastRequest(request: SentRequest): void {
    this.#lastRequest = request;
    accessTabStorage((storage) => {
      // A full storage must not keep the previous request. A question with files may exceed the quota.
      storage.removeItem(this.#storageKey);
      storage.setItem(this.#storageKey, JSON.stringify({ ...request, question: undefined }));
      if (request.question) storage.setItem(this.#storageKey, JSON.stringify(request));
    });
  }
}
