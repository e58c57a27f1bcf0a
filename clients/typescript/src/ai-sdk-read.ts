/** One read of a response by a chat. */

import type { UIMessage, UIMessageChunk } from "ai";
import { type Chat, ChatSearch, forceMessageReset, inferContinuedMessage } from "./ai-sdk-chat.js";
import {
  type ChatView,
  CONTINUATION_TYPE,
  type Continuation,
  cloneJson,
  type ResponseHistory,
  ResponseReplay,
} from "./ai-sdk-replay.js";
import { isAbsentStream, RetryTimeoutError } from "./errors.js";
import type { StreamMetadata } from "./metadata.js";
import type { Chunk } from "./reader.js";
import { createDeferred, raceWithSignal, sleep } from "./signals.js";
import type { Stream } from "./stream.js";

const METADATA_RETRY_DELAY_MS = 1000;
/** An open response that has no new chunk for this long no longer delays the resumption of a later one. */
const PREDECESSOR_IDLE_TIMEOUT_MS = 5000;
const PREDECESSOR_POLL_INTERVAL_MS = 250;
/** An upper bound of the microtasks in which a read's error passes through the SDK's streams. */
const ABORT_MICROTASK_COUNT = 1000;

export interface ChatResponse extends ResponseHistory {
  readonly stream: Stream;
  /** The incarnation in the offsets of `stream`, once a read has had one. */
  incarnation: number | undefined;
  isClosed: boolean;
  /** The signals of the unfinished reads, and of the resumptions that have interrupted one. */
  readonly readSignals: Set<AbortSignal>;
  /** Whether an absent `continuedMessage` means that the response starts a message. */
  isOriginKnown: boolean;
  /** The chat of the last read. */
  chat: ResponseRead | undefined;
  /** The calls that had no output when the response was cancelled, until a request has their output. */
  readonly stoppedCallIds: Set<string>;
  /** The unfinished read of `sendMessages`, the last user message of its request, and the chat that has replaced it. */
  initialRead:
    | { read: ResponseRead; userMessage: UIMessage | undefined; chat?: Chat | undefined }
    | undefined;
  /** The earlier response whose resumption the SDK has aborted for this one, until it is read to its end. */
  unreadPredecessor: ChatResponse | undefined;
  /** The ID of the chat's last message, and the states of its calls, when the first resumption began to read. */
  initialMessage?: { id: string | undefined; callStates: string[] };
}

export interface ResponseReadOptions {
  chatId: string;
  isResumption: boolean;
  /** Whether the read of a later response follows in the same resumption. */
  isPredecessor?: boolean;
  abortSignal: AbortSignal | undefined;
  /** The chat's unfinished calls of `reconnectToStream`. */
  lookups: ReadonlySet<Promise<void>>;
  /** The application's option. */
  getMessages: ((chatId: string) => readonly UIMessage[]) | undefined;
  /** Returns the messages of the chat's last request, which the SDK keeps updating except in React. */
  getSentMessages: () => readonly UIMessage[];
  /** Whether the chat has sent a request since the creation of this read. */
  hasLaterSend: () => boolean;
  /** Whether the SDK empties the message at the first `start` chunk of a resumption, and when its ID changes. */
  isReplaySupported: () => boolean;
  /** Returns whether a resumption may show the response, before its first chunk. */
  acceptResponse: (
    response: ChatResponse,
    continuation: Continuation,
    messages: readonly UIMessage[],
  ) => boolean;
}

/** Only an error of this name keeps the SDK from sending the next request automatically. */
export function buildAbortError(): DOMException {
  return new DOMException("The read of the response was stopped.", "AbortError");
}

/** Returns the IDs of the calls in `message` that wait for an output. */
export function listRunningCallIds(message: UIMessage | undefined): string[] {
  return (message?.parts ?? []).flatMap((part) =>
    "toolCallId" in part && part.state === "input-available" ? [part.toolCallId] : [],
  );
}

function listCallStates(message: UIMessage | undefined): string[] {
  return (message?.parts ?? []).flatMap((part) =>
    "toolCallId" in part ? [`${part.state} ${part.toolCallId}`] : [],
  );
}

export function recordStoppedCalls(response: ChatResponse): void {
  for (const id of listRunningCallIds(response.chat?.getChatMessages().at(-1)))
    response.stoppedCallIds.add(id);
}

/** Returns `undefined` if the stream of `response` has been deleted or replaced. */
export async function fetchResponseMetadata(
  response: ChatResponse,
  signal?: AbortSignal,
): Promise<StreamMetadata | undefined> {
  const metadata = await response.stream.getMetadata(signal && { signal });
  const incarnation = metadata && Number.parseInt(metadata.nextOffset, 10);
  return incarnation === (response.incarnation ?? incarnation) ? metadata : undefined;
}

/**
 * Records that a chat expects the rest of `response` until `signal` aborts. The SDK aborts a resumption directly
 * before it calls `reconnectToStream` for the next, which must still find the signal.
 */
export function addReadSignal({ readSignals }: ChatResponse, signal: AbortSignal): void {
  if (signal.aborted) return;
  readSignals.add(signal);
  signal.addEventListener("abort", () => queueMicrotask(() => readSignals.delete(signal)));
}

/** Reads a response that a later one follows. Its writer may have crashed, and an error would end both reads. */
async function* readUntilIdle(stream: Stream, signal: AbortSignal): AsyncGenerator<Chunk<UIMessageChunk[]>> {
  let offset: string | undefined;
  for (
    let idleTimeMs = 0;
    idleTimeMs < PREDECESSOR_IDLE_TIMEOUT_MS;
    idleTimeMs += PREDECESSOR_POLL_INTERVAL_MS
  ) {
    for await (const chunk of stream.readMessages<UIMessageChunk>({ offset, live: false, signal })) {
      offset = chunk.offset;
      if (chunk.data.length > 0) idleTimeMs = 0;
      yield {
        ...chunk,
        data: chunk.data.map((message) => (message.type === "error" ? { type: "abort" } : message)),
      };
      if (chunk.closeReason) return;
    }
    await sleep(PREDECESSOR_POLL_INTERVAL_MS, signal);
  }
}

function findContinuation(firstChunks: UIMessageChunk[]): Continuation {
  return (firstChunks.find(({ type }) => type === CONTINUATION_TYPE) ?? {}) as Continuation;
}

/** Returns `undefined` if `stream` stays open and empty for `PREDECESSOR_IDLE_TIMEOUT_MS`. */
export async function readContinuation(
  stream: Stream,
  signal: AbortSignal = new AbortController().signal,
): Promise<Continuation | undefined> {
  for await (const { data, closeReason } of readUntilIdle(stream, signal))
    if (data.length > 0 || closeReason) return findContinuation(data);
  return undefined;
}

export class ResponseRead implements ChatView {
  readonly #cancellation = new AbortController();
  /** Aborted when the SDK no longer processes this read's chunks. */
  readonly #signal: AbortSignal;
  /** Aborted when a resumption of the same chat replaces this read. */
  readonly #replacement = new AbortController();
  readonly #replacementEnd = createDeferred<void>();
  #replacedRead: ResponseRead | undefined;
  #search: ChatSearch | undefined;
  #isChatFoundAtStart = false;
  /** The SDK's state of this read, if it is a resumption. */
  #resumptionState: Chat["activeResponse"];
  readonly #end = createDeferred<void>();
  readonly #replay: ResponseReplay;
  /** The ID of the message that the SDK holds after the read of `unreadPredecessor`. */
  #previousMessageId: string | undefined;

  constructor(
    private readonly response: ChatResponse,
    private readonly options: ResponseReadOptions,
    search?: ChatSearch,
  ) {
    const { chatId, isResumption, abortSignal } = options;
    response.chat = this;
    this.#signal = AbortSignal.any([this.#cancellation.signal, ...(abortSignal ? [abortSignal] : [])]);
    addReadSignal(response, this.#signal);
    if (isResumption) this.#search = search ?? new ChatSearch(chatId, "submitted");
    this.#replay = new ResponseReplay(response, isResumption, this, this.#signal);
  }

  isReplaced(): boolean {
    return this.#replacement.signal.aborted;
  }

  isChatKnown(): boolean {
    return Boolean(this.options.getMessages ?? this.#search?.chat);
  }

  /** Whether `resumptionSignal` is known to be that of another chat object with this ID, as after a remount. */
  isOtherChat(resumptionSignal: AbortSignal | undefined): boolean {
    const chat = this.#search?.chat;
    return chat !== undefined && chat.activeResumeRequest?.abortController.signal !== resumptionSignal;
  }

  getChatMessages(): readonly UIMessage[] {
    const { chatId, getMessages, getSentMessages } = this.options;
    // `getMessages` may return those of the last render, or of the next mount.
    return this.#search?.chat?.messages ?? getMessages?.(chatId) ?? getSentMessages();
  }

  getStreamedMessage(): UIMessage | undefined {
    return (this.options.isResumption ? this.#resumptionState : this.#search?.activeResponse)?.state.message;
  }

  findChatAtNextChange(): void {
    this.#search ??= new ChatSearch(this.options.chatId, "streaming");
  }

  async waitForToolCallback(): Promise<void> {
    await this.#search?.chat?.jobExecutor?.waitForIdle?.();
  }

  addToolOutput(part: UIMessage["parts"][number]): void {
    const chat = this.#search?.chat;
    // An unmounted chat would run the next steps beside its successor.
    if (this.options.hasLaterSend() || chat?.stopGeneration !== this.#search?.stopGeneration) return;
    void chat?.addToolOutput(cloneJson(part));
  }

  async detectCancellation(signal: AbortSignal): Promise<void> {
    const { response } = this;
    while (!response.isClosed && !response.isCancelled) {
      try {
        if ((await fetchResponseMetadata(response, signal))?.closeReason === "cancelled")
          response.isCancelled = true;
        break;
      } catch (error) {
        // Like the read itself, this outlasts any outage.
        if (!(error instanceof RetryTimeoutError)) throw error;
        await sleep(METADATA_RETRY_DELAY_MS, signal);
      }
    }
    signal.throwIfAborted();
  }

  *startEmptyMessage(messageId: string, metadata: unknown): Generator<UIMessageChunk> {
    const isEarlierMessage = this.getChatMessages()
      .slice(0, -1)
      .some(({ id }) => id === messageId);
    // An older SDK replaces only the last message, and would add a copy of this one.
    if (isEarlierMessage && !this.options.isReplaySupported()) throw buildAbortError();
    const isEmptiedBySdk = this.options.isReplaySupported() && messageId !== this.#previousMessageId;
    if (!isEmptiedBySdk && !this.#search?.chat) {
      this.#search?.endSearch();
      this.#search = new ChatSearch(this.options.chatId, "streaming");
    }
    yield { type: "start", messageId, messageMetadata: metadata };
    this.#followStop();
    // Before 6.0.90, two resumptions can overlap, and `activeResponse` is that of the later one.
    if (isEmptiedBySdk || (!this.options.abortSignal && this.response.chat !== this)) return;
    if (this.getChatMessages().find(({ id }) => id === messageId)?.parts.length === 0) return;
    if (!this.#search?.chat && this.options.abortSignal && (yield* forceMessageReset(messageId, metadata)))
      return;
    // In later versions of the SDK, `start` sets no status.
    if (!this.#search?.chat) yield { type: "text-start", id: messageId };
    const message = this.#search?.chat?.activeResponse?.state.message;
    const errorText = "A resumption would repeat parts of the message. Upgrade ai, and use one copy of it.";
    if (message?.id === messageId) Object.assign(message, { parts: [], metadata });
    else yield { type: "error", errorText };
  }

  /** For an SDK that passes no signal to a resumption. */
  #followStop(): void {
    if (this.options.abortSignal) return;
    const signal = this.#search?.chat?.activeResponse?.abortController.signal;
    if (signal?.aborted) this.#cancellation.abort();
    signal?.addEventListener("abort", () => this.#cancellation.abort());
  }

  /** Ends a resumption that the SDK does not abort for the next one, and waits until the SDK has seen that. */
  async endResumption(): Promise<void> {
    // The SDK starts to read within the task in which it gets the stream.
    await sleep(0, undefined);
    // Otherwise the SDK has already started the next request, whose state the end of this one would clear.
    if (!this.#isChatFoundAtStart) return;
    this.#cancellation.abort();
    await this.#end.promise;
    await sleep(0, undefined);
  }

  /** The stream has no queue, so each chunk is converted only after the SDK has processed its predecessor. */
  createStream(): ReadableStream<UIMessageChunk> {
    const chunks = this.#generateChunks();
    const source: UnderlyingDefaultSource<UIMessageChunk> = {
      pull: async (controller) => {
        const next = await chunks.next();
        if (next.done) controller.close();
        else controller.enqueue(next.value);
      },
      cancel: async () => {
        this.#search?.endSearch();
        this.#cancellation.abort();
        await chunks.return(undefined);
        // A generator that has not started runs no `finally`.
        this.#end.resolve();
      },
    };
    return new ReadableStream(source, { highWaterMark: 0 });
  }

  async *#generateChunks(): AsyncGenerator<UIMessageChunk> {
    const signal = AbortSignal.any([this.#signal, this.#replacement.signal]);
    try {
      for await (const chunk of this.#readChunks(signal)) {
        if (chunk.type === "error") {
          this.response.readSignals.clear();
          await this.#endReplacedReadBeforeError();
        }
        yield chunk;
        signal.throwIfAborted();
      }
      await this.#endReplacedReadBeforeCompletion();
    } catch (error) {
      // The end of this read makes the chat `ready`, which it is not while the resumption continues.
      if (this.#replacement.signal.aborted) await raceWithSignal(this.#replacementEnd.promise, this.#signal);
      if (!signal.aborted) await this.#endReplacedReadBeforeError();
      throw error;
    } finally {
      this.#search?.endSearch();
      if (signal.aborted) this.response.readSignals.delete(this.#signal);
      else this.response.readSignals.clear();
      void this.#endReplacedReadAfterSuccessors();
      if (this.response.initialRead?.read === this) this.response.initialRead = undefined;
      this.#end.resolve();
    }
  }

  async *#readChunks(signal: AbortSignal): AsyncGenerator<UIMessageChunk> {
    const [response, replay] = [this.response, this.#replay];
    const { stream } = response;
    if (this.options.isResumption) {
      // The chat sets its status before it starts to read.
      this.#search?.endSearch();
      this.#isChatFoundAtStart = this.#search?.chat !== undefined;
      this.#resumptionState = this.#search?.chat?.activeResponse;
      this.#followStop();
      this.#replaceInitialRead();
      yield* this.#readPredecessor();
    }
    let isAccepted = !this.options.isResumption;
    if (!isAccepted) {
      const message = this.getChatMessages().at(-1);
      response.initialMessage ??= { id: message?.id, callStates: listCallStates(message) };
    }
    const { isPredecessor } = this.options;
    const chunks = isPredecessor
      ? readUntilIdle(stream, signal)
      : stream.readMessages<UIMessageChunk>({ signal });
    for await (const { data, offset, closeReason } of chunks) {
      if (!isAccepted && (data.length > 0 || closeReason)) {
        isAccepted = this.options.acceptResponse(response, findContinuation(data), this.getChatMessages());
        if (!isAccepted) return this.#endIgnoredRead();
      }
      if (!response.isOriginKnown) {
        response.continuedMessage ??= await inferContinuedMessage(
          this.getChatMessages().at(-1),
          stream,
          signal,
        );
        response.isOriginKnown = true;
      }
      if (closeReason === "cancelled") data.push({ type: "abort" });
      if (closeReason === "failed" && !isPredecessor)
        data.push({ type: "error", errorText: "The response failed." });
      response.isClosed ||= closeReason !== undefined;
      response.isCancelled ||= closeReason === "cancelled";
      response.incarnation = Number.parseInt(offset, 10);
      yield* replay.convertMessages(data, `${stream.name}@${response.incarnation}`, signal);
      if (closeReason) yield* replay.convertEnd();
      if (closeReason && response.isCancelled) {
        // An output that has arrived during the read has started no request.
        response.stoppedCallIds.clear();
        recordStoppedCalls(response);
        throw buildAbortError();
      }
    }
  }

  /**
   * The SDK sends no tool output or approval during a resumption, nor after an aborted one. If the last message
   * has received one since `initialMessage`, the read therefore completes instead of throwing.
   */
  #endIgnoredRead(): void {
    if (this.options.isPredecessor || this.options.hasLaterSend()) throw buildAbortError();
    const message = this.getChatMessages().at(-1);
    const { id, callStates = [] } = this.response.initialMessage ?? {};
    if (
      !message ||
      message.id !== id ||
      listCallStates(message).every((state) => callStates.includes(state))
    ) {
      this.#resumeQueueAfterAbort();
      throw buildAbortError();
    }
    // Otherwise `onFinish` would get an empty message.
    const activeResponse = this.#search?.chat?.activeResponse;
    if (activeResponse && !this.#signal.aborted) activeResponse.state.message = cloneJson(message);
  }

  /** The SDK pauses its message queue at the end of an aborted request. */
  #resumeQueueAfterAbort(): void {
    const chat = this.#search?.chat;
    if (chat?.isQueuePaused !== false) return;
    setTimeout(() => {
      if (this.options.abortSignal?.aborted) return;
      chat.isQueuePaused = false;
      void chat.settleQueue?.();
    }, 0);
  }

  /** Without this, the message of the earlier response would stay truncated. */
  async *#readPredecessor(): AsyncGenerator<UIMessageChunk> {
    const [{ unreadPredecessor }, abortSignal] = [this.response, this.#signal];
    if (unreadPredecessor && (await fetchResponseMetadata(unreadPredecessor, abortSignal))) {
      const read = new ResponseRead(
        unreadPredecessor,
        { ...this.options, abortSignal, isPredecessor: true },
        this.#search,
      );
      try {
        yield* read.#generateChunks();
      } catch (error) {
        // A cancelled, ignored or deleted predecessor does not end this read.
        const isAbort = error instanceof DOMException && error.name === "AbortError";
        if (abortSignal.aborted || !(isAbort || isAbsentStream(error))) throw error;
      }
      this.#previousMessageId = read.#replay.messageId ?? read.#previousMessageId;
    }
    this.response.unreadPredecessor = undefined;
  }

  /**
   * Two reads in one chat would overwrite each other's tool outputs, and both would send the next request. The
   * SDK itself ends only an earlier resumption.
   */
  #replaceInitialRead(): void {
    const { initialRead } = this.response;
    if (!initialRead) return;
    const [{ read, userMessage }, chat] = [initialRead, this.#search?.chat];
    const isSendingChat =
      chat !== undefined &&
      (chat === (initialRead.chat ?? read.#search?.chat) ||
        this.#search?.activeResponse?.abortController.signal === read.options.abortSignal);
    // With two copies of `ai`, no chat is found, so any chat with that message counts as the sending one.
    const isSentMessage = (message: UIMessage) =>
      chat ? message === userMessage : message.id === userMessage?.id;
    if (!isSendingChat && !this.getChatMessages().some(isSentMessage)) return;
    initialRead.chat = chat;
    this.#replacedRead = read;
    read.#replacement.abort(buildAbortError());
  }

  /**
   * In the other order, the end of the replaced read would make the chat `ready` during its automatic request.
   * After a timer, a tool's output could find the chat `ready`, and be sent twice.
   */
  async #endReplacedReadBeforeCompletion(): Promise<void> {
    if (!this.#replacedRead) return;
    const chat = this.#search?.chat;
    const [activeResponse, wasQueuePaused] = [chat?.activeResponse, chat?.isQueuePaused];
    this.#replacedRead.#replacementEnd.resolve();
    for (let index = 0; index < ABORT_MICROTASK_COUNT && chat?.status !== "ready"; index++) await undefined;
    // An older SDK clears this at the end of any request.
    if (chat) chat.activeResponse ??= activeResponse;
    if (chat?.isQueuePaused && !this.#signal.aborted) chat.isQueuePaused = wasQueuePaused;
  }

  /** The end of the replaced read makes the chat `ready`, so it waits for each resumption that aborts this one. */
  async #endReplacedReadAfterSuccessors(): Promise<void> {
    if (!this.#replacedRead) return;
    let read: ResponseRead | undefined;
    while (read !== this.response.chat) {
      read = this.response.chat as ResponseRead;
      await read.#end.promise;
      for (const lookup of this.options.lookups) await lookup;
    }
    this.#replacedRead.#replacementEnd.resolve();
  }

  /** In the other order, the end of the replaced read would clear the chat's error. */
  async #endReplacedReadBeforeError(): Promise<void> {
    if (!this.#replacedRead) return;
    this.#replacedRead.#replacementEnd.resolve();
    await sleep(0, undefined);
  }
}
