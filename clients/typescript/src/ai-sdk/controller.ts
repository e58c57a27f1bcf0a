/**
 * Resumes a response as a send. The SDK's own resumption gives a transport no messages, empties the continued
 * message, and runs beside an active request. The controller instead rewinds the chat to the messages of the
 * original request, calls `sendMessage`, and answers that request with the stored stream. It uses only public
 * members of the chat. See journal/ai-sdk-resumption.md.
 */

import type {
  AbstractChat,
  ChatInit,
  ChatRequestOptions,
  ChatTransport,
  UIMessage,
  UIMessageChunk,
} from "ai";
import { isAbsentStream } from "../errors.js";
import { raceWithSignal, sleep, startBackgroundTimer } from "../signals.js";
import type { Stream } from "../stream.js";
import { buildHeader, buildRequestKey, type ChatRequest, cloneJson, rewindMessages } from "./header.js";
import { getTimeMs, type RequestHistory } from "./request-history.js";
import { type ChatResponse, type Page, type ReadObserver, readStoredPage } from "./response.js";
import { StoppedAnswer } from "./stopped-answer.js";

export type Chat = AbstractChat<UIMessage>;
export type ChatCallbacks = Pick<ChatInit<UIMessage>, "onToolCall" | "sendAutomaticallyWhen">;
export type ReconnectOptions = Parameters<ChatTransport<UIMessage>["reconnectToStream"]>[0];

/** What `extendChat` and the adapter each provide in their own way. */
export interface ChatBinding {
  readonly chat: Chat;
  /** The application's callbacks. The chat calls the controller's instead. */
  readonly callbacks: ChatCallbacks;
  /** Returns the number of calls of the chat's `stop`. */
  getStopCount(): number;
  /** Calls `onError`, and sets the status `error`. */
  reportError(error: unknown): Promise<void> | void;
}

export interface ResumeRoute {
  /** Returns the stream of the chat's unfinished response. With `includesFinished`, the route may name its last one. */
  findStream(options: ReconnectOptions, includesFinished?: boolean): Promise<Stream | undefined>;
  getStream(name: string): Stream;
}

interface StoredResponse {
  stream: Stream;
  page: Page;
  /** Whether the route has named it. Otherwise only this tab remembers it, because its read was interrupted. */
  isNamed: boolean;
}

/** A chat leaves a response for a later one if it has had no chunk for this long. */
const STALLED_READ_TIMEOUT_MS = 5000;
const READ_POLL_INTERVAL_MS = 50;

/**
 * The chats that show each response. Chats with one transport and ID, such as those before and after a remount,
 * share their responses. One of them runs a tool, all get its output, and one sends the next request.
 */
const readersByResponse = new WeakMap<ChatResponse, ChatController[]>();
/** The chat that has last started to read the answer to the last request. Other chats continue from its state. */
const lastControllersByHistory = new WeakMap<RequestHistory, ChatController>();

export class ChatController {
  /** The response that the chat has read last. */
  #response: ChatResponse | undefined;
  #hasUnreadChunks = false;
  /** The value of `getStopCount` at the last request or resumption. */
  #stopCount = 0;
  #requestSignal: AbortSignal | undefined;
  /** The resumption that has no outcome yet. Until then, the last message may be incomplete. */
  #lookup: AbortController | undefined;
  /** The number of requests and resumptions. */
  #operationCount = 0;
  /** The answer to the `sendMessage` call of a resumption. */
  #replay: [ChatResponse, Page] | undefined;
  /** By call ID, the position of the chunk that the SDK is about to pass to `onToolCall`. */
  readonly #announcedCalls = new Map<string, [ChatResponse, chunkIndex: number]>();
  #toolCallback: unknown;
  #stoppedAnswer: StoppedAnswer | undefined;
  /** The number of chunks that the chat has read in all responses. */
  #chunkCount = 0;
  /** Whether the chat has read a response, other than one that precedes an unanswered request. */
  #hasReadAnswer = false;
  /** Whether the chat has asked again for the approvals of a lost request. Later approvals are new answers. */
  #hasWithdrawnApprovals = false;
  /** A response that the route has named during the last read. It may have ended since. */
  #laterStream: Stream | undefined;
  /** Absent after the chat's first request or resumption. */
  #creationTimeMs: number | undefined = getTimeMs();

  constructor(
    private readonly binding: ChatBinding,
    readonly history: RequestHistory,
  ) {}

  readonly onToolCall: NonNullable<ChatCallbacks["onToolCall"]> = async (event) => {
    const { toolCallId } = event.toolCall;
    const [response, chunkIndex = 0] = this.#announcedCalls.get(toolCallId) ?? [];
    this.#announcedCalls.delete(toolCallId);
    if (response) {
      if (chunkIndex <= response.deliveredCallIndex) return;
      response.deliveredCallIndex = chunkIndex;
      if (response.toolResults.hasOutput(this.#findMessage(response), toolCallId)) return;
    }
    this.#toolCallback = this.binding.callbacks.onToolCall?.(event);
    await this.#toolCallback;
  };

  /** The SDK calls this after each response, and after each output or approval in an idle chat. */
  readonly sendAutomaticallyWhen = async (state: { messages: UIMessage[] }): Promise<boolean> => {
    const requestSignal = this.#requestSignal;
    this.#shareResults();
    if (!(await this.binding.callbacks.sendAutomaticallyWhen?.(state))) return false;
    if (this.history.hasPendingApproval()) return false;
    if (requestSignal !== this.#requestSignal || !this.#canBuildNextRequest()) return false;
    // A `stop` can still prevent the request, and the chat may be unmounted before its lookup ends.
    if (!this.#response?.nextRequest) this.history.dueRequestKeys.add(this.#buildMessagesKey());
    return this.#lookup?.signal.aborted !== false && this.#isSender();
  };

  /** Returns the chunks that answer a request of the SDK. It omits `postRequest` if the response exists. */
  async answerRequest(
    request: ChatRequest,
    signal: AbortSignal | undefined,
    postRequest: () => Promise<ChatResponse>,
  ): Promise<AsyncGenerator<UIMessageChunk>> {
    const [response, storedPage] = this.#replay ?? [];
    this.#replay = this.#laterStream = this.#creationTimeMs = undefined;
    this.#startOperation(undefined);
    this.#requestSignal = signal;
    const next = this.#response?.nextRequest;
    const isPosted =
      next?.header.data && buildRequestKey(next.header) === buildRequestKey(buildHeader(request));
    const answer = response ?? (isPosted ? next.answer : postRequest());
    if (response || !isPosted || this.history.isLastRequest(next.header))
      lastControllersByHistory.set(this.history, this);
    return this.#readResponse(await raceWithSignal(answer, signal), signal, storedPage);
  }

  /** The chat's `stop` must abort `lookup`. A send or a later resumption does so too. */
  async resumeResponse(
    route: ResumeRoute,
    options: ChatRequestOptions,
    lookup: AbortController,
  ): Promise<void> {
    const { chat } = this.binding;
    if (this.#isReading()) return this.#followLaterResponse(route, options, lookup);
    this.#continueEarlierChat();
    this.history.addQuestion(chat.messages);
    this.#startOperation(lookup);
    // Other chats share results only with a chat that exists and is not stopped.
    this.#restoreResults();
    this.#updateApprovals();
    const [messagesKey, { lastAnswer }] = [this.#buildMessagesKey(), this.history];
    const unansweredRequest = this.history.getUnansweredRequest();
    const [outcome] = await Promise.allSettled([this.#findStoredResponse(route, options, lookup.signal)]);
    // In a new task, the SDK has applied every output that the application has added.
    await sleep(0, undefined);
    if (lookup.signal.aborted) return;
    // Loaded messages, or a request or response of another chat with this history, may be newer than the route's answer.
    if (
      messagesKey !== this.#buildMessagesKey() ||
      lastAnswer !== this.history.lastAnswer ||
      unansweredRequest !== this.history.getUnansweredRequest()
    )
      return chat.resumeStream(options);
    const sendOptions = { ...this.history.lastOptions, ...options };
    if (outcome.status === "rejected") {
      // The lookups for an unanswered request outlast failures, and report only the first of several.
      if (chat.status !== "error" || this.history.getPollDelayMs() === undefined)
        await this.binding.reportError(outcome.reason);
      if (lookup.signal.aborted) return;
      this.#scheduleLookup(options);
      if (this.#getUnreadResponse()) return;
    } else {
      const stored = outcome.value;
      // A chat that has read the answer lacks its question only after a deletion.
      const messages =
        stored && !this.#hasReadAnswer
          ? this.history.restoreQuestion(stored.page, chat.messages)
          : chat.messages;
      const response = stored && this.history.matchResponse(stored.stream, stored.page, messages);
      // Until the unanswered request starts its response, each lookup names the previous one again.
      const isRead = unansweredRequest && response === this.#response && !this.#hasUnreadChunks;
      if (response && !isRead && (stored.isNamed || this.#hasTurn(response))) {
        if (messages !== chat.messages) chat.messages = messages;
        await this.#replayResponse(response, stored.page, sendOptions);
        return this.#scheduleLookup(options);
      }
      chat.clearError();
      this.#scheduleLookup(options);
    }
    this.#lookup = undefined;
    if (
      this.history.dueRequestKeys.has(this.#buildMessagesKey()) &&
      (await this.sendAutomaticallyWhen({ messages: chat.messages })) &&
      !this.#isStopped()
    )
      await chat.sendMessage(undefined, sendOptions);
  }

  #checkStoppedAnswer(): void {
    this.#stoppedAnswer?.finishCheck();
    this.#stoppedAnswer = undefined;
  }

  /** The request that preceded a reload may not have started its response yet. */
  #scheduleLookup(options: ChatRequestOptions): void {
    const [delayMs, operationCount] = [this.history.getPollDelayMs(), this.#operationCount];
    this.#updateApprovals();
    if (delayMs === undefined) return;
    startBackgroundTimer(() => {
      if (operationCount === this.#operationCount && !this.#isStopped())
        void this.binding.chat.resumeStream(options);
    }, delayMs);
  }

  /** Shows the approvals of that request until it counts as lost. The user must then answer again. */
  #updateApprovals(): void {
    const [{ chat }, isApprovalShown] = [this.binding, this.history.hasPendingApproval()];
    if (this.#hasWithdrawnApprovals) return;
    this.#hasWithdrawnApprovals = !isApprovalShown;
    const messages = chat.messages.map((message) => this.history.setApprovalState(message, isApprovalShown));
    if (messages.some((message, index) => message !== chat.messages[index])) chat.messages = messages;
  }

  #isReading(): boolean {
    return ["submitted", "streaming"].includes(this.binding.chat.status) && !this.#requestSignal?.aborted;
  }

  /** A new chat, as after a remount, may have been given messages that the earlier chat has since changed. */
  #continueEarlierChat(): void {
    const [{ history }, { chat }, creationTimeMs] = [this, this.binding, this.#creationTimeMs];
    const earlier = lastControllersByHistory.get(history);
    this.#creationTimeMs = undefined;
    if (creationTimeMs === undefined || !earlier) return;
    earlier.#checkStoppedAnswer();
    const [response, { lastMessage }] = [earlier.#response, chat];
    let snapshot = chat.messages;
    // The snapshot may have results that the earlier chat lacks, such as an approval in a third chat.
    for (const reader of earlier.#listReaders()) reader.#shareResults();
    if (lastMessage && response?.messageIds.has(lastMessage.id))
      snapshot = [...snapshot.slice(0, -1), response.toolResults.omitResults(lastMessage)];
    const messages = history.updateMessages(snapshot, earlier.binding.chat.messages, creationTimeMs);
    if (messages) chat.messages = messages;
    if (response)
      this.#joinResponse(response, earlier.#hasUnreadChunks || history.wasActiveSince(creationTimeMs));
  }

  /** An active read outlasts faults by itself. If the route names a later response, this resumes after the read. */
  async #followLaterResponse(
    route: ResumeRoute,
    options: ChatRequestOptions,
    lookup: AbortController,
  ): Promise<void> {
    const { chat } = this.binding;
    const [requestSignal, { lastAnswer }] = [this.#requestSignal, this.history];
    const isObsolete = () => this.#isStopped() || requestSignal !== this.#requestSignal;
    const findLaterStream = async () => {
      await lastAnswer;
      const stream = await route.findStream({ ...options, chatId: chat.id, abortSignal: lookup.signal });
      if (!stream || stream.name === this.history.lastResponse?.stream.name) return undefined;
      const storedPage = await readStoredPage(stream, lookup.signal);
      return !isObsolete() && this.history.matchResponse(stream, storedPage, chat.messages)
        ? stream
        : undefined;
    };
    // The failure of this lookup is not a failure of the response that the chat is reading.
    const stream = await findLaterStream().catch(() => undefined);
    if (!stream || isObsolete()) return;
    this.#startOperation(lookup);
    for (let idleMs = 0; this.#isReading() && idleMs < STALLED_READ_TIMEOUT_MS && !isObsolete(); ) {
      const chunkCount = this.#chunkCount;
      await sleep(READ_POLL_INTERVAL_MS, undefined);
      idleMs = chunkCount === this.#chunkCount ? idleMs + READ_POLL_INTERVAL_MS : 0;
    }
    if (isObsolete() || lookup.signal.aborted) return;
    this.#laterStream = stream;
    if (this.#isReading()) await chat.stop();
    await chat.resumeStream(options);
  }

  #startOperation(lookup: AbortController | undefined): void {
    this.#checkStoppedAnswer();
    this.#lookup?.abort();
    this.#lookup = lookup;
    this.#operationCount++;
    this.#stopCount = this.binding.getStopCount();
  }

  #isStopped(): boolean {
    return this.#stopCount !== this.binding.getStopCount();
  }

  #buildMessagesKey(): string {
    return buildRequestKey(buildHeader({ messages: this.binding.chat.messages }));
  }

  #findMessage({ messageIds }: ChatResponse): UIMessage | undefined {
    return this.binding.chat.messages.findLast(({ id }) => messageIds.has(id));
  }

  #getUnreadResponse(): ChatResponse | undefined {
    const response = this.history.getCurrentResponse();
    const isUnread = this.#hasUnreadChunks || response !== this.#response;
    return isUnread && !response?.isCancelled ? response : undefined;
  }

  async #findStoredResponse(
    route: ResumeRoute,
    options: ChatRequestOptions,
    abortSignal: AbortSignal,
  ): Promise<StoredResponse | undefined> {
    await raceWithSignal(this.history.lastAnswer, abortSignal);
    const current = this.history.getCurrentResponse();
    if (current && !this.#response) this.#joinResponse(current, true);
    const lookupOptions = { ...options, chatId: this.binding.chat.id, abortSignal };
    const includesFinished = this.history.getUnansweredRequest() !== undefined;
    const namedStream = await raceWithSignal(route.findStream(lookupOptions, includesFinished), abortSignal);
    // The response may have ended since the chat's `stop`, or since the page has loaded its messages.
    const interruptedName = this.history.getInterruptedStreamName(this.binding.chat.messages);
    const stream =
      namedStream ??
      this.#laterStream ??
      (interruptedName ? route.getStream(interruptedName) : this.#getUnreadResponse()?.stream);
    if (!stream) return undefined;
    await raceWithSignal(Promise.allSettled([this.#toolCallback]), abortSignal);
    try {
      const isNamed = stream === namedStream || stream === this.#laterStream;
      return { stream, isNamed, page: await readStoredPage(stream, abortSignal) };
    } catch (error) {
      // A finished response that the route names may have expired.
      if ((namedStream && !includesFinished) || !isAbsentStream(error)) throw error;
      return undefined;
    }
  }

  /**
   * The SDK discards an output whose call is absent from the messages. `storedPage` has all calls that the chat
   * has shown, so they return within this task.
   */
  #replayResponse(response: ChatResponse, storedPage: Page, options: ChatRequestOptions): Promise<void> {
    const { chat } = this.binding;
    this.history.acceptResponse(response);
    this.#joinResponse(response, true);
    this.#shareResults();
    const messages = rewindMessages(response.header, this.#selectPrompt(response), response.messageIds);
    // After a reload, only these messages show which answer a regeneration has replaced.
    const currentIds = new Set([...response.messageIds, ...messages.map(({ id }) => id)]);
    this.history.supersedeMessages(chat.messages.flatMap(({ id }) => (currentIds.has(id) ? [] : id)));
    chat.messages = messages;
    this.#replay = [response, storedPage];
    // The SDK copies these into its request. It would continue an earlier message with an approval, or the last one.
    const messageId = response.header.data?.id;
    const target = { messageId, trigger: messageId ? "submit-message" : "regenerate-message" };
    return chat.sendMessage(undefined, { ...options, ...target });
  }

  /** Whether the chat has the question or the message of `response`. Otherwise the application has deleted both. */
  #hasTurn(response: ChatResponse): boolean {
    const questionId = response.header.userMessage?.id;
    return (
      !questionId ||
      this.#selectPrompt(response).some(({ id }) => id === questionId || response.messageIds.has(id))
    );
  }

  /** Returns the chat's messages, or if they lack the question of `response`, those of the chat that has it. */
  #selectPrompt({ header }: ChatResponse): UIMessage[] {
    const { messages } = this.binding.chat;
    const laterMessages = lastControllersByHistory.get(this.history)?.binding.chat.messages ?? [];
    const hasQuestion = (list: UIMessage[]) => list.some(({ id }) => id === header.userMessage?.id);
    return !hasQuestion(messages) && hasQuestion(laterMessages) ? cloneJson(laterMessages) : messages;
  }

  async *#readResponse(
    response: ChatResponse,
    signal: AbortSignal | undefined,
    storedPage: Page | undefined,
  ): AsyncGenerator<UIMessageChunk> {
    const { chat } = this.binding;
    const observer: ReadObserver = {
      announceCall: (toolCallId, chunkIndex) => this.#announcedCalls.set(toolCallId, [response, chunkIndex]),
      renameMessage(oldId, id) {
        chat.messages = chat.messages.map((message) => (message.id === oldId ? { ...message, id } : message));
      },
    };
    this.#joinResponse(response, true);
    let textLength = 0;
    // In the next task, the SDK has applied the outputs that preceded the `stop`.
    signal?.addEventListener("abort", () => {
      if (signal === this.#requestSignal)
        this.#stoppedAnswer ??= new StoppedAnswer(chat, this.history, response, textLength);
      // The SDK may not have processed the end of the stream, and then sends no automatic request.
      this.#hasUnreadChunks ||= chat.status === "streaming";
      this.#shareResults();
      setTimeout(() => this.#shareResults());
    });
    // While a chat is streaming, the SDK reports no tool's output to any callback.
    const saveOutputs = () => this.#shareResults();
    globalThis.addEventListener?.("pagehide", saveOutputs);
    let hasFailed = false;
    try {
      for await (const chunk of response.readChunks(signal, observer, storedPage)) {
        this.#chunkCount++;
        this.#hasReadAnswer ||= !this.history.getUnansweredRequest();
        hasFailed ||= chunk.type === "error";
        if (chunk.type === "text-delta") textLength += chunk.delta.length;
        yield chunk;
        if (!signal?.aborted && /^tool-(input-available|approval)/.test(chunk.type))
          await response.toolResults.restoreResults(this.#findMessage(response), chat);
      }
    } finally {
      globalThis.removeEventListener?.("pagehide", saveOutputs);
      if (!signal?.aborted && (hasFailed || response.isClosed)) {
        this.#hasUnreadChunks &&= this.#response !== response;
        this.history.markResponseEnded(response);
      }
    }
  }

  #listReaders(): ChatController[] {
    return (this.#response && readersByResponse.get(this.#response)) ?? [];
  }

  #joinResponse(response: ChatResponse, hasUnreadChunks: boolean): void {
    this.#response = response;
    this.#hasUnreadChunks = hasUnreadChunks;
    readersByResponse.set(response, [...this.#listReaders().filter((reader) => reader !== this), this]);
  }

  /** Whether the chat's messages are those of the request that follows its response. */
  #canBuildNextRequest(): boolean {
    const next = this.#response?.nextRequest;
    if (this.history.getCurrentResponse()?.isCancelled) return false;
    if (next && buildRequestKey(next.header) !== this.#buildMessagesKey()) return false;
    return !(this.#isStopped() && this.#hasUnreadChunks);
  }

  /** A stopped chat may be unmounted, so it leaves the next request to any chat that is newer or not stopped. */
  #isSender(): boolean {
    if (!this.#isStopped()) return true;
    const readers = this.#listReaders();
    return (readers.at(-1) ?? this) === this && readers.every((reader) => reader.#isStopped());
  }

  #shareResults(): void {
    const response = this.#response;
    const message = response && this.#findMessage(response);
    // A replay would restore a saved approval also after its request is lost, and send it without the user.
    if (!message || !response.toolResults.saveResults(this.history.setApprovalState(message, false))) return;
    this.history.saveToolOutputs(response);
    for (const reader of this.#listReaders())
      if (reader !== this && reader.#response === response && !reader.#isStopped()) reader.#restoreResults();
  }

  #restoreResults(): void {
    const response = this.#response;
    void response?.toolResults.restoreResults(this.#findMessage(response), this.binding.chat);
  }
}
