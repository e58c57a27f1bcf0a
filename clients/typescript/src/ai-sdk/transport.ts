import {
  type ChatTransport,
  HttpChatTransport,
  type HttpChatTransportInitOptions,
  type UIMessage,
  type UIMessageChunk,
} from "ai";
import type { Client } from "../client.js";
import { TailwaterError } from "../errors.js";
import { raceWithSignal } from "../signals.js";
import type { Stream } from "../stream.js";
import { adoptCallingChat, installAdapter, redirectResumption } from "./adapter.js";
import type { ChatController, ReconnectOptions } from "./controller.js";
import { RequestHistory } from "./request-history.js";
import { createChunkStream } from "./response.js";

type SendOptions<M extends UIMessage> = Parameters<ChatTransport<M>["sendMessages"]>[0] & {
  /** @internal */
  controller?: ChatController;
};

export type TailwaterChatTransportOptions<M extends UIMessage> = HttpChatTransportInitOptions<M> & {
  client: Client;
  /** @deprecated Has no effect. A project with two copies of `ai` needs `extendChat`. */
  getMessages?: (chatId: string) => readonly M[];
};

/**
 * Sends the same requests to `api` as `DefaultChatTransport`, but expects the answer `{"stream": name}`. The
 * application writes the response's `UIMessageChunk` values to that stream.
 */
export class TailwaterChatTransport<M extends UIMessage = UIMessage> extends HttpChatTransport<M> {
  readonly #client: Client;
  readonly #historiesByChatId = new Map<string, RequestHistory>();

  constructor({ client, ...options }: TailwaterChatTransportOptions<M>) {
    super(options);
    this.#client = client;
    installAdapter();
  }

  override async sendMessages(options: SendOptions<M>): Promise<ReadableStream<UIMessageChunk>> {
    const { abortSignal, controller = this.#findController(options.chatId), ...request } = options;
    const postRequest = () => {
      // `stop` does not abort this request, because `cancelResponse` needs the name in its answer.
      const answer = super.sendMessages({ ...request, abortSignal: undefined });
      const streamPromise = answer.then((body) => this.#parseAnswer(body));
      const history = this.getHistory(request.chatId);
      const response = history.addRequest(request, streamPromise);
      // The request does not wait for this lookup, or a reload could lose it.
      const lookupOptions = { ...history.lastOptions, chatId: request.chatId };
      void history.saveReplacedStream(() => this.findStream(lookupOptions, true));
      return response;
    };
    if (controller)
      return createChunkStream(await controller.answerRequest(request, abortSignal, postRequest));
    return createChunkStream((await raceWithSignal(postRequest(), abortSignal)).readChunks(abortSignal));
  }

  /** Never returns a stream: the chat's controller resumes the response as a send. */
  override async reconnectToStream(
    options: ReconnectOptions,
  ): Promise<ReadableStream<UIMessageChunk> | null> {
    const controller = this.#findController(options.chatId);
    if (controller) {
      redirectResumption(this);
    } else if (await this.findStream(options)) {
      throw new TailwaterError(
        "chat_not_found",
        `the transport cannot check a resumed response against the messages of chat ${options.chatId}, ` +
          'probably because the project has two copies of "ai"; create the chat with extendChat(Chat)',
      );
    }
    return null;
  }

  /**
   * Closes the current response of `chatId`, or else the one that the resume route names, as `cancelled`, and
   * also one that a resumption has found but not shown. That stops its producer and ends it on every device. The
   * SDK's `stop` only disconnects this reader.
   */
  async cancelResponse(chatId: string): Promise<void> {
    const history = this.getHistory(chatId);
    await Promise.all([
      this.#cancelCurrentResponse(chatId, history),
      history.unacceptedResponse?.cancelStream(),
    ]);
  }

  async #cancelCurrentResponse(chatId: string, history: RequestHistory): Promise<void> {
    const { lastAnswer, lastResponse } = history;
    const currentResponse = history.getCurrentResponse() ?? (await lastAnswer);
    const response = currentResponse ?? lastResponse;
    const wasActive = response && !response.isClosed && !response.isCancelled;
    // After `stop`, no read sees the closure, so a reload would still complete the response.
    if (response && !response.isClosed) history.markResponseEnded(response);
    const isCancelled = await response?.cancelStream();
    // The route could name the response to a message that another device sends after this cancellation.
    if (currentResponse && isCancelled) return;
    const stream = await this.findStream({ chatId }).catch((error) => {
      if (!isCancelled) throw error;
    });
    // If `response` was still active, another with its name has started after this call.
    if (!stream || (wasActive && stream.name === response.stream.name)) return;
    const laterAnswer = history.lastAnswer;
    if (!laterAnswer || laterAnswer === lastAnswer) await stream.close("cancelled");
    else if (![response?.stream.name, (await laterAnswer)?.stream.name].includes(stream.name))
      throw new Error(`a later message was sent before ${this.api} named the response to cancel`);
  }

  /** @internal */
  getHistory(chatId: string): RequestHistory {
    const history = this.#historiesByChatId.get(chatId) ?? new RequestHistory(chatId);
    this.#historiesByChatId.set(chatId, history);
    return history;
  }

  /** @internal */
  async findStream(options: ReconnectOptions, includesFinished = false): Promise<Stream | undefined> {
    const sendRequest = this.fetch ?? globalThis.fetch;
    const fetch = (url: string, request: RequestInit) =>
      sendRequest(`${url}${url.includes("?") ? "&" : "?"}finished=true`, request);
    // The base class builds the URL, and passes it only to its member `fetch`.
    const transport = includesFinished ? Object.create(this, { fetch: { value: fetch } }) : this;
    const body = await super.reconnectToStream.call(transport, options);
    return body ? this.#parseAnswer(body) : undefined;
  }

  /** @internal */
  getStream(name: string): Stream {
    return this.#client.getStream(name);
  }

  /** Passes the body through the base class unparsed, for `#parseAnswer`. */
  protected processResponseStream(body: ReadableStream): ReadableStream {
    return body;
  }

  /** A chat keeps its history if each render gives it a new transport. */
  #findController(chatId: string): ChatController | undefined {
    const controller = adoptCallingChat(this.getHistory(chatId));
    if (controller) this.#historiesByChatId.set(chatId, controller.history);
    return controller;
  }

  async #parseAnswer(body: ReadableStream): Promise<Stream> {
    const answer = await new Response(body).json();
    if (typeof answer?.stream !== "string") throw new Error(`the answer of ${this.api} has no "stream" name`);
    return this.#client.getStream(answer.stream);
  }
}
