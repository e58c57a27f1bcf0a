/**
 * The exactly-once producer. A batch receives its sequence number and its final body together, and every
 * retry repeats both. Results are applied in sequence order, and the first failure is permanent.
 */

import { type Connection, raceWithSignal } from "./connection.js";
import { ResponseError, TailwaterError } from "./errors.js";
import {
  buildCloseHeaders,
  type CloseReason,
  type Closure,
  concatenateBytes,
  MAX_APPEND_BYTES,
  parseClosure,
  parseOffset,
} from "./protocol.js";

export interface ProducerOptions {
  /** For fencing: a higher `epoch` stops earlier producers with this `id`. Default: a random ID. */
  identity?: { id: string; epoch: number };
  /** Stops the producer. Its unacknowledged appends may or may not be stored. */
  signal?: AbortSignal;
}

/** How the values of a producer become request bodies. */
export interface Encoding<T> {
  contentType: string;
  encodeValue(value: T): Uint8Array;
  joinValues(values: Uint8Array[]): Uint8Array<ArrayBuffer>;
}

const textEncoder = new TextEncoder();

export function createByteEncoding(contentType: string): Encoding<string | Uint8Array> {
  return {
    contentType,
    encodeValue(value) {
      // The copy lets the caller reuse its buffer.
      if (value instanceof Uint8Array) return new Uint8Array(value);
      if (typeof value !== "string") throw new TypeError("value must be a string or a Uint8Array");
      if (/\p{Surrogate}/u.test(value)) throw new TypeError("value has an unpaired surrogate");
      return textEncoder.encode(value);
    },
    joinValues: concatenateBytes,
  };
}

export const JSON_ENCODING: Encoding<unknown> = {
  contentType: "application/json",
  encodeValue(value) {
    const text: string | undefined = JSON.stringify(value);
    if (text === undefined) throw new TypeError(`a message of type ${typeof value} has no JSON form`);
    return textEncoder.encode(`,${text}`);
  },
  joinValues(values) {
    const body = concatenateBytes([...values, textEncoder.encode("]")]);
    body.set(textEncoder.encode("["));
    return body;
  },
};

/** Browsers open six HTTP/1.1 connections to a host, and readers need some. */
const MAX_IN_FLIGHT_COUNT = 4;
const MAX_BATCH_BYTES = 1024 * 1024;

function isSequenceGap(error: unknown): error is ResponseError {
  return (
    error instanceof ResponseError && ["producer_seq_gap", "epoch_must_start_at_zero"].includes(error.code)
  );
}

/** Appends values in the order of the calls, each atomically and exactly once. */
export class Producer<T> {
  /** The position after the last acknowledged append. */
  acknowledgedOffset: string | undefined;
  /** Aborted when the producer fails. Pass it to the source of the values, such as a model request. */
  readonly signal: AbortSignal;

  readonly #failure = new AbortController();
  readonly #identity: { id: string; epoch: number };
  readonly #batches: { values: Uint8Array[]; byteCount: number }[] = [];
  #needsEpochCheck: boolean;
  #sentCount = 0;
  #acknowledgedCount = 0;
  /** Settles when all sent batches have a result. */
  #lastResult: Promise<void> = Promise.resolve();
  #waiters: (() => void)[] = [];
  #closure: Promise<Closure> | undefined;

  /** @internal */
  constructor(
    private readonly connection: Connection,
    private readonly encoding: Encoding<T>,
    { identity, signal }: ProducerOptions,
  ) {
    // `randomUUID` is absent from pages that are served without TLS.
    this.#identity = identity ?? { id: crypto.getRandomValues(new Uint32Array(4)).join("-"), epoch: 0 };
    this.#needsEpochCheck = identity !== undefined;
    this.signal = signal ? AbortSignal.any([signal, this.#failure.signal]) : this.#failure.signal;
  }

  /** Resolves when `value` and all earlier values are durable, with an offset at or after its end. */
  async append(value: T): Promise<string | undefined> {
    this.#enqueueValue(value);
    return this.flush();
  }

  /**
   * Queues `value`, and resolves when the queue has capacity for more. This is no acknowledgement: call
   * `flush` or `close` for that.
   */
  async submit(value: T): Promise<void> {
    this.#enqueueValue(value);
    await this.#waitUntil(() => this.#batches.length <= 1);
  }

  /** Resolves with `acknowledgedOffset` when all earlier values are durable. */
  async flush(): Promise<string | undefined> {
    const batchCount = this.#sentCount + this.#batches.length;
    await this.#waitUntil(() => this.#acknowledgedCount >= batchCount);
    return this.acknowledgedOffset;
  }

  /** Flushes, and then closes the stream. */
  close(reason: CloseReason = "completed"): Promise<Closure> {
    this.#closure ??= this.flush().then(() =>
      this.#sendRequest(this.#sentCount, buildCloseHeaders(reason), new Uint8Array(), (headers) => {
        // A duplicate of another producer's append succeeds without closing the stream.
        if (headers.has("Producer-Seq") && !headers.has("Stream-Closed")) throw this.#buildEpochError();
        return parseClosure(headers);
      }),
    );
    return this.#closure;
  }

  /**
   * Appends all values of `source` and closes the stream: as `failed` if `source` throws, and otherwise as
   * `completed`. If an append fails, for example after a reader has closed the stream, it ends `source`.
   */
  async pipeFrom(source: AsyncIterable<T> | Iterable<T>): Promise<Closure> {
    try {
      for await (const value of source) await this.submit(value);
    } catch (error) {
      this.signal.throwIfAborted();
      // The source's error is the cause, so it takes precedence over an error of `close`.
      await this.close("failed").catch(() => {});
      throw error;
    }
    return this.close();
  }

  #enqueueValue(value: T): void {
    this.signal.throwIfAborted();
    if (this.#closure) throw new TailwaterError("producer_closed", "close has been called on this producer");
    const bytes = this.encoding.encodeValue(value);
    if (bytes.length >= MAX_APPEND_BYTES) {
      throw new RangeError(`value has ${bytes.length} bytes, but must have fewer than ${MAX_APPEND_BYTES}`);
    }
    if (bytes.length === 0) return;
    const batch = this.#batches.at(-1);
    if (batch && batch.byteCount + bytes.length <= MAX_BATCH_BYTES) {
      batch.values.push(bytes);
      batch.byteCount += bytes.length;
    } else {
      this.#batches.push({ values: [bytes], byteCount: bytes.length });
    }
    this.#startBatches();
  }

  async #waitUntil(isSatisfied: () => boolean): Promise<void> {
    while (!isSatisfied()) {
      await raceWithSignal(new Promise<void>((resolve) => this.#waiters.push(resolve)), this.signal);
    }
  }

  #startBatches(): void {
    // Sequence number 0 establishes the epoch, so it is sent alone.
    const maxInFlightCount = this.#acknowledgedCount === 0 ? 1 : MAX_IN_FLIGHT_COUNT;
    while (this.#sentCount - this.#acknowledgedCount < maxInFlightCount) {
      const batch = this.#batches.shift();
      if (!batch) return;
      const body = this.encoding.joinValues(batch.values);
      this.#lastResult = this.#sendBatch(this.#sentCount++, body, this.#lastResult);
      this.#lastResult.catch((error) => this.#failure.abort(error));
    }
  }

  async #sendBatch(sequence: number, body: Uint8Array<ArrayBuffer>, previousResult: Promise<void>) {
    if (this.#needsEpochCheck) await this.#checkEpochIsUnused(body);
    const mayOvertake = this.#acknowledgedCount < sequence;
    const offset = await this.#sendRequest(sequence, {}, body, parseOffset).catch(async (error) => {
      await previousResult;
      // A gap after acknowledged predecessors means that the stream was deleted and created again.
      if (!mayOvertake || !isSequenceGap(error)) throw error;
      return this.#sendRequest(sequence, {}, body, parseOffset);
    });
    await previousResult;
    this.acknowledgedOffset = offset;
    this.#acknowledgedCount++;
    this.#startBatches();
    for (const resumeWaiter of this.#waiters.splice(0)) resumeWaiter();
  }

  /**
   * In an epoch that an earlier producer has used, the server would acknowledge new bytes as duplicates. An
   * unreachable sequence number stores nothing, and its refusal reveals the expected one.
   */
  async #checkEpochIsUnused(body: Uint8Array<ArrayBuffer>): Promise<void> {
    await this.#sendRequest(Number.MAX_SAFE_INTEGER, {}, body, parseOffset).catch((error) => {
      if (!isSequenceGap(error)) throw error;
      if (Number(error.headers.get("Producer-Expected-Seq")) > 0) throw this.#buildEpochError();
    });
    this.#needsEpochCheck = false;
  }

  #buildEpochError(): TailwaterError {
    const { id, epoch } = this.#identity;
    return new TailwaterError("epoch_in_use", `producer ${id} has used epoch ${epoch}; use a higher epoch`);
  }

  #sendRequest<R>(
    sequence: number,
    extraHeaders: Record<string, string>,
    body: Uint8Array<ArrayBuffer>,
    parseHeaders: (headers: Headers) => R,
  ): Promise<R> {
    const headers = {
      "Content-Type": this.encoding.contentType,
      "Producer-Id": this.#identity.id,
      "Producer-Epoch": `${this.#identity.epoch}`,
      "Producer-Seq": `${sequence}`,
      ...extraHeaders,
    };
    return this.connection.sendRequest({ method: "POST", headers, body, signal: this.signal }, parseHeaders);
  }
}
