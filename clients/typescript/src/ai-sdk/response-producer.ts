/** The producer of a claimed response. */

import type { UIMessageChunk } from "ai";
import { getAsyncIterator } from "../pipe.js";
import { Producer } from "../producer.js";
import type { CloseReason, Closure } from "../protocol.js";
import { Abortable, sleep } from "../signals.js";
import { encodeChunk } from "./fragments.js";
import { ResponseOutcome } from "./outcome.js";

/** The time that an aborted source has to end by itself. One that ignores `signal` is cancelled after it. */
const SOURCE_END_TIMEOUT_MS = 5000;

/** Discards the remaining chunks. The SDK calls its callbacks, with `isAborted`, only while its stream is read. */
async function drainSource(iterator: AsyncIterator<unknown>): Promise<void> {
  const end = new Abortable();
  const discardChunks = async () => {
    while (!end.isAborted() && !(await iterator.next()).done);
  };
  await Promise.race([discardChunks(), sleep(SOURCE_END_TIMEOUT_MS, end.signal)]).catch(() => {});
  end.abort(null);
  iterator.return?.().catch(() => {});
}

/** Splits large chunks, closes with the reason that the chunks show, and ends the model request as the SDK expects. */
export class ResponseProducer extends Producer<UIMessageChunk> {
  readonly #outcome = new ResponseOutcome();
  readonly #modelRequest = new Abortable();
  #isSignalLinked = false;

  override get signal(): AbortSignal {
    const producerSignal = super.signal;
    const forwardAbort = () => this.#abortModelRequest(producerSignal.reason);
    if (producerSignal.aborted) forwardAbort();
    else if (!this.#isSignalLinked) producerSignal.addEventListener("abort", forwardAbort);
    this.#isSignalLinked = true;
    return this.#modelRequest.signal;
  }

  override async submit(chunk: UIMessageChunk): Promise<void> {
    await Promise.all(this.#encodeChunk(chunk).map((message) => super.submit(message)));
  }

  override async append(chunk: UIMessageChunk): Promise<string | undefined> {
    return (await Promise.all(this.#encodeChunk(chunk).map((message) => super.append(message)))).at(-1);
  }

  override close(reason: CloseReason = this.#outcome.closeReason): Promise<Closure> {
    return super.close(reason);
  }

  /** After a failure, this rejects only when `source` has ended, so that `waitUntil` covers the SDK's callbacks. */
  override async pipeFrom(
    source: AsyncIterable<UIMessageChunk> | Iterable<UIMessageChunk>,
  ): Promise<Closure> {
    const iterator = getAsyncIterator(source);
    try {
      return await super.pipeFrom(this.#encodeChunks(iterator));
    } catch (error) {
      this.#abortModelRequest(error);
      await drainSource(iterator);
      throw error;
    }
  }

  /** Unlike a `for await` loop, this does not cancel `iterator`. */
  async *#encodeChunks(iterator: AsyncIterator<UIMessageChunk>): AsyncGenerator<UIMessageChunk> {
    for (;;) {
      const next = await iterator.next();
      if (next.done) return next.value;
      for (const message of this.#encodeChunk(next.value)) yield message;
    }
  }

  #encodeChunk(chunk: UIMessageChunk): UIMessageChunk[] {
    this.#outcome.recordChunk(chunk);
    return encodeChunk(chunk);
  }

  /** The SDK treats any other reason than an `AbortError` as a failure of the model, and then omits `onAbort`. */
  #abortModelRequest(cause: unknown): void {
    const error = new Error(`the response's producer has stopped: ${cause}`, { cause });
    this.#modelRequest.abort(Object.assign(error, { name: "AbortError" }));
  }
}
