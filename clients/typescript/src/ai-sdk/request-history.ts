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
  type Header,
  inferHeader,
  matchesMessages,
  parseHeader,
} from "./header.js";
import { isSameVersion } from "./message-version.js";
import { ChatResponse, type Page, parseIncarnation } from "./response.js";

interface SentRequest {
  header: Header;
  /** Absent until the response is known. */
  streamName?: string;
  /** Whether the request is unanswered, and may replace a user message. */
  isEdit?: boolean;
}

/** Returns `undefined` if the tab's storage is absent, disabled or full. A resumption then works as on another device. */
function accessTabStorage<T>(access: (storage: Storage) => T): T | undefined {
  try {
    return access(sessionStorage);
  } catch {
    return undefined;
  }
}

function countItems(items: readonly { type: string }[] | undefined, type: string): number {
  return items?.filter((item) => item.type === type).length ?? 0;
}

export class RequestHistory {
  /** The last response that a send has named or a resumption has accepted. */
  lastResponse: ChatResponse | undefined;
  /** Resolves when the route has answered the last request, with `undefined` if that has failed. */
  lastAnswer: Promise<ChatResponse | undefined> | undefined;
  /** The SDK passes a request's options on to the automatic request that follows it. */
  lastOptions: ChatRequestOptions = {};
  /** Outlasts a reload of the tab. */
  #lastRequest: SentRequest | undefined;
  /** The keys of the earlier requests whose response is unknown. */
  readonly #unansweredKeys = new Set<string>();
  /** By stream name, the incarnations of the responses that precede the last request. */
  readonly #supersededStreams = new Map<string, number | undefined>();
  readonly #storageKey: string;

  constructor(chatId: string) {
    this.#storageKey = `tailwater-request/${chatId}`;
    this.#lastRequest = accessTabStorage((storage) => JSON.parse(storage.getItem(this.#storageKey) ?? ""));
  }

  /** Returns `lastResponse` unless a request has followed it. */
  getCurrentResponse(): ChatResponse | undefined {
    const response = this.lastResponse;
    return response && !this.#supersededStreams.has(response.stream.name) ? response : undefined;
  }

  /** `streamPromise` is the route's answer to `request`. */
  addRequest(
    request: ChatRequest & ChatRequestOptions,
    streamPromise: Promise<Stream>,
  ): Promise<ChatResponse> {
    const [previous, header] = [this.#lastRequest, buildHeader(request)];
    const isEdit = request.trigger === "submit-message" && request.messageId !== undefined && !header.data;
    const sent = { header, isEdit };
    if (previous && !previous.streamName) this.#unansweredKeys.add(buildRequestKey(previous.header));
    const { lastResponse } = this;
    this.#supersedeResponse(lastResponse);
    this.#setLastRequest(sent);
    this.lastOptions = { headers: request.headers, body: request.body, metadata: request.metadata };
    const answer = streamPromise.then((stream) => {
      const response = new ChatResponse(stream, header);
      // After `stop`, a later request can have its answer first.
      if (this.#lastRequest === sent) this.#setResponse(response);
      else this.#supersedeResponse(response);
      return response;
    });
    if (lastResponse) lastResponse.nextRequest = { header, answer };
    this.lastAnswer = answer.catch(() => {
      if (lastResponse?.nextRequest?.answer === answer) lastResponse.nextRequest = undefined;
      return undefined;
    });
    return answer;
  }

  /** Makes the response in `stream` the current one, unless it does not belong at the end of `messages`. */
  acceptResponse(stream: Stream, storedPage: Page, messages: readonly UIMessage[]): ChatResponse | undefined {
    const incarnations = [undefined, parseIncarnation(storedPage.offset)];
    const [superseded, last] = [this.#supersededStreams, this.lastResponse];
    if (superseded.has(stream.name) && incarnations.includes(superseded.get(stream.name))) return undefined;
    let response = last?.stream.name === stream.name && incarnations.includes(last.incarnation) && last;
    if (!response) {
      const savedHeader =
        !last && this.#lastRequest?.streamName === stream.name ? this.#lastRequest.header : undefined;
      const header = parseHeader(storedPage.data) ?? savedHeader;
      if (this.#mayPrecedeLastRequest(header, messages)) return undefined;
      response = new ChatResponse(stream, header ?? inferHeader(storedPage.data, messages));
    }
    response.recordPage(storedPage);
    const { header, messageIds } = response;
    const stepCount =
      countItems(header.data?.parts, "step-start") + countItems(storedPage.data, "start-step");
    const hasLaterStep = messages.some(
      ({ id, parts }) => messageIds.has(id) && countItems(parts, "step-start") > stepCount,
    );
    if (hasLaterStep || !matchesMessages(header, messages, messageIds)) return undefined;
    this.#setResponse(response);
    return response;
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
    if (response) this.#supersededStreams.set(response.stream.name, response.incarnation);
  }

  #setResponse(response: ChatResponse): void {
    this.lastResponse = response;
    this.#supersededStreams.delete(response.stream.name);
    this.#setLastRequest({ header: response.header, streamName: response.stream.name });
  }

  #setLastRequest(request: SentRequest): void {
    this.#lastRequest = request;
    accessTabStorage((storage) => {
      // A full storage must not keep the previous request.
      storage.removeItem(this.#storageKey);
      storage.setItem(this.#storageKey, JSON.stringify(request));
    });
  }
}
