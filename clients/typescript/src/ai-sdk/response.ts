/** One response of a chat, and the conversion of its stream to the chunks that the SDK receives. */

import type { UIMessageChunk } from "ai";
import type { Chunk } from "../reader.js";
import { throwIfAborted } from "../signals.js";
import type { Stream } from "../stream.js";
import { decodeChunks } from "./fragments.js";
import { canDetermineHeader, type Header, isHeaderChunk } from "./header.js";
import { getChunkOutcome } from "./outcome.js";
import { ToolResults } from "./tool-results.js";

/** A response outlasts any outage, also one that begins between two of its requests. */
const RETRY_OPTIONS = { retryTimeoutMs: Number.POSITIVE_INFINITY };

/** Consecutive chunks of a response. */
export interface Page extends Chunk<UIMessageChunk[]> {
  /** The fragments between `data` and `offset`, of a chunk that a later page completes. */
  pieces: string[];
}
type ToolCallChunk = Extract<UIMessageChunk, { type: "tool-input-available" }>;

export function parseIncarnation(offset: string): number {
  return Number.parseInt(offset, 10);
}

/** Returns all chunks that `stream` has now, or as soon as they determine its header. */
export async function readStoredPage(stream: Stream, signal: AbortSignal): Promise<Page> {
  const stored: Page = { data: [], offset: "-1", closeReason: undefined, pieces: [] };
  for (const live of [false, true]) {
    const isSufficient = () => stored.closeReason || canDetermineHeader(stored.data);
    if (isSufficient()) break;
    const pages = stream.readMessages<UIMessageChunk>({
      offset: stored.offset,
      live,
      signal,
      ...RETRY_OPTIONS,
    });
    for await (const { data, ...position } of pages) {
      for (const chunk of decodeChunks(data, stored.pieces)) stored.data.push(chunk);
      Object.assign(stored, position);
      if (live && isSufficient()) break;
    }
  }
  return stored;
}

/** The stream has no queue, so `chunks` continues only after the SDK has processed the last chunk. */
export function createChunkStream(chunks: AsyncGenerator<UIMessageChunk>): ReadableStream<UIMessageChunk> {
  const source: UnderlyingDefaultSource<UIMessageChunk> = {
    async pull(controller) {
      const next = await chunks.next();
      if (next.done) controller.close();
      else controller.enqueue(next.value);
    },
    cancel: () => void chunks.return(undefined),
  };
  return new ReadableStream(source, { highWaterMark: 0 });
}

/** Returns chunks that give the call's part its input, but for which the SDK does not call `onToolCall`. */
function buildInputChunks({ input, ...fields }: ToolCallChunk): UIMessageChunk[] {
  return [
    { ...fields, type: "tool-input-start" },
    { type: "tool-input-delta", toolCallId: fields.toolCallId, inputTextDelta: JSON.stringify(input) ?? "" },
  ];
}

/** What a read needs of a chat's controller. */
export interface ReadObserver {
  /** Precedes the call with `toolCallId`, which is chunk `chunkIndex` of the stream. */
  announceCall(toolCallId: string, chunkIndex: number): void;
  renameMessage(oldId: string, newId: string): void;
}

export class ChatResponse {
  /** The incarnation in the offsets of `stream`, once a read has had one. */
  incarnation: number | undefined;
  /** Whether a read has seen the closure. */
  isClosed = false;
  /** Set by `cancelStream`, after which the response may still complete, and by a closure as `cancelled`. */
  isCancelled = false;
  /** The chunk index of the last call that `onToolCall` has received. */
  deliveredCallIndex = -1;
  /** The request that has followed this response, unless it has failed. */
  nextRequest: { header: Header; answer: Promise<ChatResponse> } | undefined;
  /** The IDs that the response's message has had. */
  readonly messageIds = new Set<string>();
  readonly toolResults = new ToolResults();
  #recordedChunkCount = 0;

  constructor(
    readonly stream: Stream,
    readonly header: Header,
  ) {}

  /** Returns whether this is the first cancellation, and the stream is closed as `cancelled`. */
  async cancelStream(): Promise<boolean> {
    const { stream, incarnation, isCancelled } = this;
    this.isCancelled = true;
    if (this.isClosed) return false;
    const closure = await (incarnation === undefined
      ? stream.close("cancelled")
      : stream.closeIncarnation("cancelled", incarnation));
    return !isCancelled && closure?.closeReason === "cancelled";
  }

  /** Returns the ID of the response's message, if that starts in `page`. It is the same on every device. */
  recordPage({ data, offset, closeReason }: Page, firstChunkIndex = 0): string {
    for (const chunk of data.slice(this.#recordedChunkCount - firstChunkIndex)) {
      this.toolResults.recordChunk(chunk);
      this.#recordedChunkCount++;
    }
    this.incarnation = parseIncarnation(offset);
    this.isClosed ||= closeReason !== undefined;
    this.isCancelled ||= closeReason === "cancelled";
    const ids = data.flatMap((chunk) => (chunk.type === "start" && chunk.messageId) || []);
    const fallbackId = this.header.data?.id ?? this.#getDefaultMessageId();
    for (const id of [...ids, fallbackId]) this.messageIds.add(id);
    return ids[0] ?? fallbackId;
  }

  /** Yields the response from its start. `storedPage` replaces the first part of the read. */
  async *readChunks(
    signal: AbortSignal | undefined,
    observer?: ReadObserver,
    storedPage?: Page,
  ): AsyncGenerator<UIMessageChunk> {
    let messageId: string | undefined;
    let [chunkIndex, hasStartedCall, hasFailedFinish] = [-1, false, false];
    for await (const page of this.#readPages(signal, storedPage)) {
      const firstMessageId = this.recordPage(page, chunkIndex + 1);
      for (const chunk of page.data) {
        throwIfAborted(signal);
        chunkIndex++;
        if (isHeaderChunk(chunk)) continue;
        if (messageId === undefined && changesMessage(chunk)) {
          messageId = firstMessageId;
          yield { type: "start", messageId };
        }
        // The route sets the ID after the first part. Under another ID, the SDK would add a second message.
        if (chunk.type === "start" && chunk.messageId && messageId === this.#getDefaultMessageId()) {
          observer?.renameMessage(messageId, chunk.messageId);
          if (observer) messageId = chunk.messageId;
          chunk.messageId = messageId;
        }
        if (chunk.type === "tool-input-available" && !chunk.providerExecuted) {
          const isNewCall = chunkIndex > this.deliveredCallIndex;
          // The chunk may have waited behind an earlier `onToolCall`.
          if (hasStartedCall && !page.closeReason) await this.#detectCancellation(signal);
          hasStartedCall = isNewCall;
          if (isNewCall && this.isCancelled) {
            yield* buildInputChunks(chunk);
            continue;
          }
          observer?.announceCall(chunk.toolCallId, chunkIndex);
        }
        if (chunk.type === "finish") hasFailedFinish = getChunkOutcome(chunk) === "failed";
        yield chunk;
      }
      throwIfAborted(signal);
      // As with `DefaultChatTransport`, the application learns of a content filter from `finishReason`.
      if (page.closeReason === "failed" && !hasFailedFinish)
        yield { type: "error", errorText: "The response failed." };
    }
    // Only an error of this name gives `onFinish` its `isAbort`.
    if (this.isCancelled)
      throw Object.assign(new Error("The response was cancelled."), { name: "AbortError" });
  }

  #getDefaultMessageId(): string {
    return `${this.stream.name}@${this.incarnation}`;
  }

  async *#readPages(signal: AbortSignal | undefined, storedPage: Page | undefined): AsyncGenerator<Page> {
    if (storedPage) yield storedPage;
    if (storedPage?.closeReason) return;
    const pieces = [...(storedPage?.pieces ?? [])];
    const options = { offset: storedPage?.offset, signal, ...RETRY_OPTIONS };
    for await (const page of this.stream.readMessages<UIMessageChunk>(options))
      yield { ...page, data: decodeChunks(page.data, pieces), pieces };
  }

  async #detectCancellation(signal: AbortSignal | undefined): Promise<void> {
    if (this.isCancelled) return;
    const metadata = await this.stream.getMetadata({ signal, ...RETRY_OPTIONS });
    this.isCancelled ||=
      metadata?.closeReason === "cancelled" && parseIncarnation(metadata.nextOffset) === this.incarnation;
  }
}

/** Whether the SDK writes the response's message to the chat after `chunk`. */
function changesMessage(chunk: UIMessageChunk): boolean {
  if (chunk.type === "start" && chunk.messageId != null) return true;
  if (chunk.type === "start" || chunk.type === "finish" || chunk.type === "message-metadata")
    return chunk.messageMetadata != null;
  if ("transient" in chunk && chunk.transient) return false;
  return !["start-step", "finish-step", "abort", "error"].includes(chunk.type);
}
