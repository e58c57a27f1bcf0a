/** A chat transport for the Vercel AI SDK that reads each response from a JSON stream. */

import {
  type ChatTransport,
  HttpChatTransport,
  type HttpChatTransportInitOptions,
  type UIMessage,
  type UIMessageChunk,
} from "ai";
import {
  addReadSignal,
  buildAbortError,
  type ChatResponse,
  fetchResponseMetadata,
  listRunningCallIds,
  ResponseRead,
  readContinuation,
  recordStoppedCalls,
} from "./ai-sdk-read.js";
import { CONTINUATION_TYPE, type Continuation, cloneJson, FRAGMENT_TYPE } from "./ai-sdk-replay.js";
import { computeVersion, findLastUserMessage, RequestHistory } from "./ai-sdk-requests.js";
import { loadTabValue, saveTabValue } from "./ai-sdk-storage.js";
import type { Client } from "./client.js";
import { RetryTimeoutError } from "./errors.js";
import type { Closure } from "./protocol.js";
import { createDeferred, raceWithSignal } from "./signals.js";

/** In UTF-16 code units. Each takes at most three bytes of an append, whose limit is 8 MiB. */
const MAX_FRAGMENT_LENGTH = 2_000_000;

type SendOptions<M extends UIMessage> = Parameters<ChatTransport<M>["sendMessages"]>[0];
type ReconnectOptions<M extends UIMessage> = Parameters<ChatTransport<M>["reconnectToStream"]>[0];

export type TailwaterChatTransportOptions<M extends UIMessage> = HttpChatTransportInitOptions<M> & {
  client: Client;
  /**
   * Returns the chat's current messages if the transport cannot find the chat. For that it briefly wraps a method
   * of `AbstractChat`, which fails if the chat and this module import different copies of `ai`.
   */
  getMessages?: (chatId: string) => readonly M[];
};

interface ChatState {
  /** The last response that a route has named. */
  response?: ChatResponse | undefined;
  /** The last `response` that a send has named or `acceptResponse` has accepted. */
  acceptedResponse?: ChatResponse | undefined;
  readonly requests: RequestHistory;
  /** By stream name, the responses that may still run, but that a later request of this chat has superseded. */
  readonly supersededResponses: Map<string, ChatResponse>;
  /** The last resumption, if the SDK is too old to pass a signal to it. */
  unabortableRead?: ResponseRead | undefined;
  /** The unfinished calls of `reconnectToStream`. */
  readonly lookups: Set<Promise<void>>;
  /** The last request that starts a response. */
  sendRequest?: Promise<ChatResponse>;
  /** Whether `sendRequest` is unanswered or has failed. */
  isSendUnanswered?: boolean;
  /** Whether the last request to a route is unanswered or has failed, or its response was ignored. */
  isResponseUnknown?: boolean;
  /** The options of `sendRequest`. Except in React, the SDK keeps updating their `messages` in place. */
  sendOptions?: { messages: readonly UIMessage[] };
}

/**
 * For the route that writes a response. Before `chunks`, this stores the ID of the request's last message,
 * hashes of its last user message, and the assistant message that the response continues, as after a tool
 * approval or a client tool's output. Any device can then resume the response, and shows it only as the
 * answer to that request.
 */
export async function* includeContinuedMessage(
  request: { messages: readonly UIMessage[]; messageId?: string | undefined; trigger?: string },
  chunks: AsyncIterable<UIMessageChunk>,
): AsyncGenerator<UIMessageChunk> {
  const [message, data] = [request.messages.at(-1), findContinuedMessage(request) ?? null];
  const userMessage = computeVersion(findLastUserMessage(request.messages));
  const json = JSON.stringify(data);
  const isFragmented = json.length > MAX_FRAGMENT_LENGTH;
  yield {
    type: CONTINUATION_TYPE,
    ...(message?.id && { id: message.id }),
    ...(userMessage && { userMessage }),
    data: isFragmented ? null : data,
    transient: true,
  };
  if (isFragmented) {
    for (let index = 0; index < json.length; index += MAX_FRAGMENT_LENGTH)
      yield { type: FRAGMENT_TYPE, data: json.slice(index, index + MAX_FRAGMENT_LENGTH), transient: true };
    yield { type: FRAGMENT_TYPE, data: null, transient: true };
  }
  yield* chunks;
}

function findContinuedMessage({
  messages,
  messageId,
  trigger,
}: Parameters<typeof includeContinuedMessage>[0]) {
  const message = messages.find(({ id }) => id === messageId) ?? messages.at(-1);
  return trigger !== "regenerate-message" && message?.role === "assistant" ? cloneJson(message) : undefined;
}

/** Lets this tab resume after a reload, also if the route does not use `includeContinuedMessage`. */
function saveContinuedMessage(chatId: string, { stream, continuedMessage }: ChatResponse): void {
  saveTabValue(`tailwater/${chatId}`, continuedMessage && [stream.name, continuedMessage]);
}

function loadContinuedMessage(chatId: string, streamName: string): UIMessage | undefined {
  const entry = loadTabValue<[string, UIMessage]>(`tailwater/${chatId}`);
  return entry?.[0] === streamName ? entry[1] : undefined;
}

/**
 * Returns whether `message` has a new output of a tool that was running when `response` was cancelled. The SDK
 * sends that output automatically. A later request with the same output is deliberate.
 */
function takeStoppedCalls(response: ChatResponse | undefined, message: UIMessage | undefined): boolean {
  const runningCallIds = listRunningCallIds(message);
  const finishedCalls = (message?.parts ?? []).filter(
    (part) =>
      "toolCallId" in part &&
      !runningCallIds.includes(part.toolCallId) &&
      response?.stoppedCallIds.delete(part.toolCallId),
  );
  return finishedCalls.length > 0;
}

function isSuperseded(chat: ChatState, response: ChatResponse): boolean {
  return chat.supersededResponses.get(response.stream.name) === response;
}

/** Returns whether a resumption may show `response`. See `RequestHistory.isResponseOutdated`. */
function acceptResponse(
  chat: ChatState,
  response: ChatResponse,
  continuation: Continuation,
  messages: readonly UIMessage[],
): boolean {
  if (response === chat.acceptedResponse) return true;
  const isOutdated = chat.requests.isResponseOutdated(continuation, messages);
  // A send or another resumption may have followed the lookup.
  if (response !== chat.response || isSuperseded(chat, response)) return !isOutdated;
  if (isOutdated) {
    // `cancelResponse` must close both responses.
    chat.response = chat.acceptedResponse;
    chat.isResponseUnknown = true;
  } else {
    chat.acceptedResponse = response;
    if (continuation.id === undefined) chat.requests.recordAnswer();
  }
  return !isOutdated;
}

/** Returns the response whose rest the chat expects. */
function getActiveResponse(chat: ChatState): ChatResponse | undefined {
  const { response } = chat;
  return response?.readSignals.size && !isSuperseded(chat, response) ? response : undefined;
}

/**
 * Whether the chat reads another response, and must not leave it for `response`. The read of `response` would
 * decide that too late: the SDK gives tool outputs only to the message of its last stream.
 */
async function isIgnoredDuringRead(
  chat: ChatState,
  response: ChatResponse,
  signal: AbortSignal | undefined,
): Promise<boolean> {
  const read = getActiveResponse(chat)?.chat;
  if (!read || read.isOtherChat(signal) || response === chat.response || isSuperseded(chat, response))
    return false;
  const continuation = await readContinuation(response.stream, signal);
  if (!continuation) return getActiveResponse(chat) !== undefined;
  return chat.requests.isResponseOutdated(continuation, read.getChatMessages());
}

/** Records the response that a lookup has named. The read of a send continues beside its resumption. */
function setResponse(chat: ChatState, response: ChatResponse): void {
  const previous = getActiveResponse(chat);
  chat.response = response;
  if (!previous || response === previous) return;
  if (previous.initialRead?.read.isReplaced() ?? true) response.unreadPredecessor = previous;
}

/** Whether the route has used the name of `response` again for a later one. */
async function isReplaced({ stream, incarnation }: ChatResponse, signal?: AbortSignal): Promise<boolean> {
  const metadata = incarnation === undefined ? undefined : await stream.getMetadata(signal && { signal });
  return metadata !== undefined && Number.parseInt(metadata.nextOffset, 10) !== incarnation;
}

/**
 * Returns the response that the chat was still reading, if its stream exists. A resumption must continue it even
 * if the route names none, because the SDK would drop its rest, or take the chat for idle during a tool call.
 */
async function findUnreadResponse(chat: ChatState, signal?: AbortSignal): Promise<ChatResponse | undefined> {
  const response = getActiveResponse(chat);
  if (!response) return undefined;
  const mayExist = await fetchResponseMetadata(response, signal).then(Boolean, (error) => {
    // The read outlasts any outage.
    if (error instanceof RetryTimeoutError) return true;
    throw error;
  });
  return mayExist && response.readSignals.size > 0 ? response : undefined;
}

async function closeResponse(response: ChatResponse): Promise<Closure | undefined> {
  response.isCancelled = true;
  recordStoppedCalls(response);
  const { stream, incarnation, isClosed, unreadPredecessor } = response;
  if (unreadPredecessor) await closeResponse(unreadPredecessor);
  if (isClosed) return undefined;
  return incarnation === undefined
    ? stream.close("cancelled")
    : stream.closeIncarnation("cancelled", incarnation);
}

/**
 * Sends the same requests to `api` as `DefaultChatTransport`, but expects the answer `{"stream": name}`. The
 * application writes the response's `UIMessageChunk` values to that stream.
 */
export class TailwaterChatTransport<M extends UIMessage = UIMessage> extends HttpChatTransport<M> {
  #isReplaySupported = false;
  readonly #client: Client;
  readonly #getMessages: TailwaterChatTransportOptions<M>["getMessages"];
  readonly #chats = new Map<string, ChatState>();

  constructor({ client, getMessages, ...options }: TailwaterChatTransportOptions<M>) {
    super(options);
    this.#client = client;
    this.#getMessages = getMessages;
  }

  /** A resumed response is read from its first chunk. The SDK reads this from 6.0.304 and 7.0.138. */
  get resumeStreamIsReplay(): boolean {
    this.#isReplaySupported = true;
    return true;
  }

  override async sendMessages(options: SendOptions<M>): Promise<ReadableStream<UIMessageChunk>> {
    const chat = this.#getChat(options.chatId);
    if (takeStoppedCalls(chat.response, findContinuedMessage(options))) throw buildAbortError();
    const sendRequest = this.#startResponse(chat, options);
    chat.sendRequest = sendRequest;
    const userMessage = findLastUserMessage(options.messages);
    const response = await raceWithSignal(sendRequest, options.abortSignal);
    const read = this.#createRead(response, options, false);
    response.initialRead = { read, userMessage };
    return read.createStream();
  }

  override async reconnectToStream(
    options: ReconnectOptions<M>,
  ): Promise<ReadableStream<UIMessageChunk> | null> {
    const chat = this.#getChat(options.chatId);
    const { abortSignal } = options;
    const interruptedResponse = chat.response;
    if (abortSignal && interruptedResponse?.readSignals.size) addReadSignal(interruptedResponse, abortSignal);
    if (interruptedResponse?.readSignals.size === 0) interruptedResponse.unreadPredecessor = undefined;
    const lookup = createDeferred<void>();
    chat.lookups.add(lookup.promise);
    try {
      for (;;) {
        const { sendRequest } = chat;
        let response = await this.#findResponse(chat, options, true).catch(async (error) => {
          abortSignal?.throwIfAborted();
          // After an error, the SDK would send a tool's output twice, or drop the rest of a resumed response.
          const unreadResponse = await findUnreadResponse(chat, abortSignal);
          if (!unreadResponse) throw error;
          return unreadResponse;
        });
        if (!response || isSuperseded(chat, response)) response = await findUnreadResponse(chat, abortSignal);
        while (response && chat.unabortableRead) {
          const read = chat.unabortableRead;
          await read.endResumption();
          if (chat.unabortableRead === read) chat.unabortableRead = undefined;
        }
        // After a send during the lookup, `response` can be one that the chat has already received.
        if (chat.sendRequest !== sendRequest) continue;
        const read = response && this.#createRead(response, options, true);
        if (read && !abortSignal) chat.unabortableRead = read;
        return read?.createStream() ?? null;
      }
    } finally {
      // A read adds its own signal, and the SDK never aborts `abortSignal` after a failure.
      if (abortSignal) interruptedResponse?.readSignals.delete(abortSignal);
      chat.lookups.delete(lookup.promise);
      lookup.resolve();
    }
  }

  /**
   * Closes the active response of `chatId` as `cancelled`, which stops its producer and ends it on every
   * device. The SDK's `stop` only disconnects this reader.
   */
  async cancelResponse(chatId: string): Promise<void> {
    const chat = this.#getChat(chatId);
    if (!chat.isResponseUnknown) return this.#cancelBetweenRequests(chat, chatId);
    // The response to a message that is sent after this call must continue.
    const { sendRequest, isSendUnanswered, isResponseUnknown, response: lastResponse } = chat;
    const sentResponse = isSendUnanswered ? await sendRequest?.catch(() => undefined) : undefined;
    const knownResponse = sentResponse ?? lastResponse;
    const closure = knownResponse && (await closeResponse(knownResponse));
    if (sentResponse || !isResponseUnknown) return;
    const findActiveResponse = async () => {
      const response =
        chat.sendRequest === sendRequest && (await this.#findResponse(chat, { chatId }, false));
      if (response !== undefined && chat.sendRequest !== sendRequest) throw this.#buildLaterMessageError();
      return response;
    };
    const response = await findActiveResponse().catch((error) => {
      if (closure?.closeReason !== "cancelled") throw error;
    });
    if (response && response !== knownResponse) await closeResponse(response);
  }

  /**
   * Closes the last known response or, if that has ended, the one that another device may have started since.
   * The lookup leaves `chat` unchanged, because a send or a resumption may start meanwhile.
   */
  async #cancelBetweenRequests(chat: ChatState, chatId: string): Promise<void> {
    const { sendRequest, response: knownResponse } = chat;
    const hasEnded = knownResponse?.isClosed || knownResponse?.isCancelled;
    const closure = knownResponse && (await closeResponse(knownResponse));
    // The route could name the response to a message that another device sends after this cancellation.
    if (!hasEnded && closure?.closeReason === "cancelled") return;
    const body = await super.reconnectToStream({ chatId });
    if (!body) return;
    const response = await this.#parseAnswer(body);
    const { name } = response.stream;
    // If the known response was still active, another with its name has started after this call.
    if (name === knownResponse?.stream.name && !(hasEnded && (await isReplaced(knownResponse)))) return;
    if (chat.sendRequest === sendRequest) {
      await closeResponse(response);
    } else {
      const sentResponse = await chat.sendRequest?.catch(() => undefined);
      if (sentResponse?.stream.name !== name) throw this.#buildLaterMessageError();
    }
  }

  #buildLaterMessageError(): Error {
    return new Error(`a later message was sent before ${this.api} named the response to cancel`);
  }

  /** Passes the body through the base class unparsed, for `#parseAnswer`. */
  protected processResponseStream(body: ReadableStream): ReadableStream {
    return body;
  }

  #getChat(chatId: string): ChatState {
    const chat = this.#chats.get(chatId) ?? {
      supersededResponses: new Map(),
      requests: new RequestHistory(chatId),
      lookups: new Set(),
    };
    this.#chats.set(chatId, chat);
    return chat;
  }

  async #parseAnswer(body: ReadableStream): Promise<ChatResponse> {
    const answer = await new Response(body).json();
    if (typeof answer?.stream !== "string") throw new Error(`the answer of ${this.api} has no "stream" name`);
    const stream = this.#client.getStream(answer.stream);
    return {
      stream,
      incarnation: undefined,
      isClosed: false,
      isCancelled: false,
      readSignals: new Set(),
      isOriginKnown: false,
      continuedMessage: undefined,
      chat: undefined,
      stoppedCallIds: new Set(),
      initialRead: undefined,
      unreadPredecessor: undefined,
      toolCalls: new Map(),
    };
  }

  async #startResponse(chat: ChatState, options: SendOptions<M>): Promise<ChatResponse> {
    const continuedMessage = findContinuedMessage(options);
    const editedId = options.trigger === "submit-message" ? options.messageId : undefined;
    if (chat.requests.recordEdit(options.messages, editedId)) chat.acceptedResponse = undefined;
    const request = chat.requests.addRequest(options.messages);
    Object.assign(chat, { sendOptions: options, isSendUnanswered: true, isResponseUnknown: true });
    if (chat.response?.isClosed === false)
      chat.supersededResponses.set(chat.response.stream.name, chat.response);
    // `stop` does not abort this request, because `cancelResponse` needs the name in its answer.
    const response = await this.#parseAnswer(
      await super.sendMessages({ ...options, abortSignal: undefined }),
    );
    Object.assign(response, { continuedMessage, isOriginKnown: true });
    chat.requests.recordAnswer(request);
    // After `stop`, a later message can have its answer first.
    if (chat.sendOptions !== options) {
      chat.supersededResponses.set(response.stream.name, response);
      return response;
    }
    saveContinuedMessage(options.chatId, response);
    chat.supersededResponses.delete(response.stream.name);
    Object.assign(chat, {
      response,
      acceptedResponse: response,
      isSendUnanswered: false,
      isResponseUnknown: false,
    });
    return response;
  }

  async #findResponse(
    chat: ChatState,
    options: ReconnectOptions<M>,
    isResumption: boolean,
  ): Promise<ChatResponse | undefined> {
    // A `cancelResponse` in the same task must see this. The answer to `sendRequest` clears it.
    chat.isResponseUnknown = true;
    await raceWithSignal(
      chat.sendRequest?.catch(() => {}),
      options.abortSignal,
    );
    chat.isResponseUnknown = true;
    const { sendRequest } = chat;
    const body = await super.reconnectToStream(options);
    let response = body ? await this.#parseAnswer(body) : undefined;
    if (response) {
      const { name } = response.stream;
      const known = name === chat.response?.stream.name ? chat.response : chat.supersededResponses.get(name);
      if (!known) response.continuedMessage = loadContinuedMessage(options.chatId, name);
      else if (!(await isReplaced(known, options.abortSignal))) response = known;
    }
    // The chat has left an aborted resumption, so `isIgnoredDuringRead` would take it for another chat's.
    options.abortSignal?.throwIfAborted();
    // `isResponseUnknown` stays set, because `cancelResponse` must close both responses.
    if (response && isResumption && (await isIgnoredDuringRead(chat, response, options.abortSignal)))
      return undefined;
    // The response to a message that was sent meanwhile is newer.
    if (chat.sendRequest !== sendRequest) return response;
    chat.isResponseUnknown = false;
    if (response && !isSuperseded(chat, response)) setResponse(chat, response);
    return response;
  }

  #createRead(
    response: ChatResponse,
    { chatId, abortSignal }: { chatId: string; abortSignal?: AbortSignal | undefined },
    isResumption: boolean,
  ): ResponseRead {
    const chat = this.#getChat(chatId);
    const { sendRequest } = chat;
    return new ResponseRead(response, {
      chatId,
      isResumption,
      abortSignal,
      lookups: chat.lookups,
      getMessages: this.#getMessages,
      getSentMessages: () => chat.sendOptions?.messages ?? [],
      hasLaterSend: () => chat.sendRequest !== sendRequest,
      acceptResponse: (...parameters) => acceptResponse(chat, ...parameters),
      isReplaySupported: () => this.#isReplaySupported,
    });
  }
}
