/** A chat transport for the Vercel AI SDK that reads each response from a JSON stream. */

import {
  type ChatTransport,
  HttpChatTransport,
  type HttpChatTransportInitOptions,
  type UIMessage,
  type UIMessageChunk,
} from "ai";
import { ChatSearch, inferContinuedMessage } from "./ai-sdk-chat.js";
import { CONTINUATION_TYPE, cloneJson, type ResponseHistory, ResponseReplay } from "./ai-sdk-replay.js";
import type { Client } from "./client.js";
import { raceWithSignal } from "./signals.js";
import type { Stream } from "./stream.js";

type SendOptions<M extends UIMessage> = Parameters<ChatTransport<M>["sendMessages"]>[0];
type ReconnectOptions<M extends UIMessage> = Parameters<ChatTransport<M>["reconnectToStream"]>[0];

export type TailwaterChatTransportOptions<M extends UIMessage> = HttpChatTransportInitOptions<M> & {
  client: Client;
  /**
   * Returns the chat's current messages. Without it, a resumption briefly wraps a method of `AbstractChat` to
   * find them, which fails if the chat and this module import different copies of `ai`.
   */
  getMessages?: (chatId: string) => readonly M[];
};

interface ChatResponse extends ResponseHistory {
  readonly stream: Stream;
  isClosed: boolean;
  /** Whether an absent `continuedMessage` means that the response starts a message. */
  isOriginKnown: boolean;
}

interface ChatState {
  /** The last response that a route has named. */
  response?: ChatResponse;
  /** The last request that starts a response. */
  sendRequest?: Promise<unknown>;
  /** Whether the last request to a route is unanswered or has failed, so that `response` may be stale. */
  isResponseUnknown?: boolean;
  /** The options of `sendRequest`. Except in React, the SDK keeps updating their `messages` in place. */
  sendOptions?: { messages: readonly UIMessage[] };
}

/**
 * For the route that writes a response. If the response continues an assistant message, as after a tool
 * approval or a client tool's output, this stores that message before `chunks`, so that any device can resume.
 */
export async function* includeContinuedMessage(
  request: { messages: readonly UIMessage[]; messageId?: string | undefined; trigger?: string },
  chunks: AsyncIterable<UIMessageChunk>,
): AsyncGenerator<UIMessageChunk> {
  const data = findContinuedMessage(request);
  if (data) yield { type: CONTINUATION_TYPE, data, transient: true };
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
  try {
    const key = `tailwater/${chatId}`;
    if (continuedMessage) sessionStorage.setItem(key, JSON.stringify([stream.name, continuedMessage]));
    else sessionStorage.removeItem(key);
  } catch {
    // The storage is absent, disabled or full.
  }
}

function loadContinuedMessage(chatId: string, streamName: string): UIMessage | undefined {
  try {
    const [savedName, message] = JSON.parse(sessionStorage.getItem(`tailwater/${chatId}`) ?? "[]");
    return savedName === streamName ? message : undefined;
  } catch {
    return undefined;
  }
}

/**
 * Sends the same requests to `api` as `DefaultChatTransport`, but expects the answer `{"stream": name}`. The
 * application writes the response's `UIMessageChunk` values to that stream.
 */
export class TailwaterChatTransport<M extends UIMessage = UIMessage> extends HttpChatTransport<M> {
  /** A resumed response is read from its first chunk. */
  readonly resumeStreamIsReplay = true;
  readonly #client: Client;
  readonly #getMessages: TailwaterChatTransportOptions<M>["getMessages"];
  readonly #chats = new Map<string, ChatState>();

  constructor({ client, getMessages, ...options }: TailwaterChatTransportOptions<M>) {
    super(options);
    this.#client = client;
    this.#getMessages = getMessages;
  }

  override async sendMessages(options: SendOptions<M>): Promise<ReadableStream<UIMessageChunk>> {
    const chat = this.#getChat(options.chatId);
    const sendRequest = this.#startResponse(chat, options);
    chat.sendRequest = sendRequest;
    return this.#readResponse(await raceWithSignal(sendRequest, options.abortSignal), options, false);
  }

  override async reconnectToStream(
    options: ReconnectOptions<M>,
  ): Promise<ReadableStream<UIMessageChunk> | null> {
    const response = await this.#findResponse(this.#getChat(options.chatId), options);
    return response ? this.#readResponse(response, options, true) : null;
  }

  /**
   * Closes the active response of `chatId` as `cancelled`, which stops its producer and ends it on every
   * device. The SDK's `stop` only disconnects this reader.
   */
  async cancelResponse(chatId: string): Promise<void> {
    const chat = this.#getChat(chatId);
    await chat.sendRequest?.catch(() => {});
    const knownResponse = chat.response?.isClosed ? undefined : chat.response;
    const closure = await knownResponse?.stream.close("cancelled");
    if (!chat.isResponseUnknown) return;
    const response = await this.#findResponse(chat, { chatId }).catch((error) => {
      if (closure?.closeReason !== "cancelled") throw error;
    });
    if (response && response !== knownResponse) await response.stream.close("cancelled");
  }

  /** Passes the body through the base class unparsed, for `#parseAnswer`. */
  protected processResponseStream(body: ReadableStream): ReadableStream {
    return body;
  }

  #getChat(chatId: string): ChatState {
    const chat = this.#chats.get(chatId) ?? {};
    this.#chats.set(chatId, chat);
    return chat;
  }

  async #parseAnswer(body: ReadableStream): Promise<ChatResponse> {
    const answer = await new Response(body).json();
    if (typeof answer?.stream !== "string") throw new Error(`the answer of ${this.api} has no "stream" name`);
    const stream = this.#client.getStream(answer.stream);
    return {
      stream,
      isClosed: false,
      isOriginKnown: false,
      continuedMessage: undefined,
      deliveredCalls: new Map(),
    };
  }

  async #startResponse(chat: ChatState, options: SendOptions<M>): Promise<ChatResponse> {
    const continuedMessage = findContinuedMessage(options);
    Object.assign(chat, { sendOptions: options, isResponseUnknown: true });
    // `stop` does not abort this request, because `cancelResponse` needs the name in its answer.
    const response = await this.#parseAnswer(
      await super.sendMessages({ ...options, abortSignal: undefined }),
    );
    Object.assign(response, { continuedMessage, isOriginKnown: true });
    // After `stop`, a later message can have its answer first.
    if (chat.sendOptions !== options) return response;
    saveContinuedMessage(options.chatId, response);
    Object.assign(chat, { response, isResponseUnknown: false });
    return response;
  }

  async #findResponse(chat: ChatState, options: ReconnectOptions<M>): Promise<ChatResponse | undefined> {
    await raceWithSignal(
      chat.sendRequest?.catch(() => {}),
      options.abortSignal,
    );
    chat.isResponseUnknown = true;
    const { sendRequest } = chat;
    const body = await super.reconnectToStream(options);
    let response = body ? await this.#parseAnswer(body) : undefined;
    if (response && response.stream.name === chat.response?.stream.name) response = chat.response;
    else if (response) response.continuedMessage = loadContinuedMessage(options.chatId, response.stream.name);
    // The response to a message that was sent meanwhile is newer.
    if (chat.sendRequest === sendRequest)
      Object.assign(chat, { isResponseUnknown: false }, response && { response });
    return response;
  }

  #readResponse(
    response: ChatResponse,
    { chatId, abortSignal }: { chatId: string; abortSignal?: AbortSignal | undefined },
    isResumption: boolean,
  ): ReadableStream<UIMessageChunk> {
    const search = isResumption && !this.#getMessages ? new ChatSearch(chatId) : undefined;
    const getMessages = () =>
      this.#getMessages?.(chatId) ?? (search?.chat ?? this.#getChat(chatId).sendOptions)?.messages ?? [];
    const replay = new ResponseReplay(response, isResumption, getMessages);
    const cancellation = new AbortController();
    const signal = AbortSignal.any([cancellation.signal, ...(abortSignal ? [abortSignal] : [])]);
    const reader = response.stream.readMessages<UIMessageChunk>({ signal });
    return new ReadableStream<UIMessageChunk>({
      async pull(controller) {
        // The chat is known once it has started to read, which precedes any response of a node.
        let next = await reader.next().finally(() => search?.endSearch());
        if (!response.isOriginKnown) {
          response.continuedMessage ??= await inferContinuedMessage(
            getMessages().at(-1),
            response.stream,
            signal,
          );
          response.isOriginKnown = true;
        }
        // The stream calls `pull` again only after a chunk has been enqueued.
        for (; !next.done; next = await reader.next()) {
          const { data, offset, closeReason } = next.value;
          if (closeReason === "cancelled") data.push({ type: "abort" });
          if (closeReason === "failed") data.push({ type: "error", errorText: "The response failed." });
          const incarnation = Number.parseInt(offset, 10);
          const chunks = replay.convertMessages(data, `${response.stream.name}@${incarnation}`);
          for (const chunk of chunks) controller.enqueue(chunk);
          if (chunks.length > 0 && !closeReason) return;
        }
        response.isClosed = true;
        controller.close();
      },
      async cancel() {
        search?.endSearch();
        cancellation.abort();
        await reader.return(undefined);
      },
    });
  }
}
