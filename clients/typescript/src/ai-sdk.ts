/** A chat transport for the Vercel AI SDK that reads each response from a JSON stream. */

import {
  type ChatTransport,
  HttpChatTransport,
  type HttpChatTransportInitOptions,
  type UIMessage,
  type UIMessageChunk,
} from "ai";
import type { Client, Stream } from "./client.js";

type SendOptions<M extends UIMessage> = Parameters<ChatTransport<M>["sendMessages"]>[0];
type ReconnectOptions<M extends UIMessage> = Parameters<ChatTransport<M>["reconnectToStream"]>[0];

/**
 * Sends the same requests to `api` as `DefaultChatTransport`, but expects the answer `{"stream": name}`. The
 * application writes the response's `UIMessageChunk` values to that stream.
 */
export class TailwaterChatTransport<M extends UIMessage = UIMessage> extends HttpChatTransport<M> {
  /** A resumed response is read from its first chunk. */
  readonly resumeStreamIsReplay = true;
  readonly #client: Client;
  readonly #activeStreams = new Map<string, Promise<Stream | null>>();

  constructor({ client, ...options }: HttpChatTransportInitOptions<M> & { client: Client }) {
    super(options);
    this.#client = client;
  }

  override async sendMessages(options: SendOptions<M>): Promise<ReadableStream<UIMessageChunk>> {
    const chunks = await this.#openResponse(options, super.sendMessages(options));
    if (!chunks) throw new Error(`${this.api} answered without a body`);
    return chunks;
  }

  override reconnectToStream(options: ReconnectOptions<M>): Promise<ReadableStream<UIMessageChunk> | null> {
    return this.#openResponse(options, super.reconnectToStream(options));
  }

  /**
   * Closes the active response of `chatId` as `cancelled`, which stops its producer and ends it on every
   * device. The SDK's `stop` only disconnects this reader.
   */
  async cancelResponse(chatId: string): Promise<void> {
    const stream = await this.#activeStreams.get(chatId);
    await stream?.close("cancelled");
  }

  /** Passes the body through the base class unparsed, for `#parseAnswer`. */
  protected processResponseStream(body: ReadableStream): ReadableStream {
    return body;
  }

  async #parseAnswer(body: ReadableStream | null): Promise<Stream | null> {
    if (!body) return null;
    const answer = await new Response(body).json();
    if (typeof answer?.stream !== "string") throw new Error(`the answer of ${this.api} has no "stream" name`);
    return this.#client.getStream(answer.stream);
  }

  async #openResponse(
    { chatId, abortSignal }: { chatId: string; abortSignal?: AbortSignal | undefined },
    answer: Promise<ReadableStream | null>,
  ): Promise<ReadableStream<UIMessageChunk> | null> {
    const pendingStream = answer.then((body) => this.#parseAnswer(body));
    this.#activeStreams.set(chatId, pendingStream);
    const removeStream = () => {
      if (this.#activeStreams.get(chatId) === pendingStream) this.#activeStreams.delete(chatId);
    };
    const stream = await pendingStream.catch((error) => {
      removeStream();
      throw error;
    });
    if (stream) return readChunks(stream, abortSignal, removeStream);
    removeStream();
    return null;
  }
}

function readChunks(stream: Stream, abortSignal: AbortSignal | undefined, onClosure: () => void) {
  const cancellation = new AbortController();
  const signal = AbortSignal.any([cancellation.signal, ...(abortSignal ? [abortSignal] : [])]);
  const reader = stream.readMessages<UIMessageChunk>({ signal });
  return new ReadableStream<UIMessageChunk>({
    async pull(controller) {
      // The stream calls `pull` again only after a chunk has been enqueued.
      for (let next = await reader.next(); !next.done; next = await reader.next()) {
        const { data, closeReason } = next.value;
        if (closeReason === "cancelled") data.push({ type: "abort" });
        if (closeReason === "failed") data.push({ type: "error", errorText: "The response failed." });
        for (const chunk of data) controller.enqueue(chunk);
        if (data.length > 0 && !closeReason) return;
      }
      onClosure();
      controller.close();
    },
    async cancel() {
      cancellation.abort();
      await reader.return(undefined);
    },
  });
}
