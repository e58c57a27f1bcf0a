/**
 * The exactly-once producer. Values are merged only while they are unsent: an append receives its sequence
 * number and its final body together, and every retry repeats both. Results are applied in sequence order,
 * and the first failure is permanent.
 */

import { type Append, AppendSource, type ProducerIdentity } from "./append.js";
import { type Batcher, MAX_ITEM_BYTES } from "./batcher.js";
import type { Connection } from "./connection.js";
import { type Content, countBytes, type Encoding } from "./encoding.js";
import { ResponseError, TailwaterError } from "./errors.js";
import { IdleMonitor } from "./idle-monitor.js";
import {
  type CloseReason,
  type Closure,
  MAX_APPEND_BYTES,
  parseClosure,
  parseOffset,
  type ResultHeaders,
} from "./protocol.js";
import { raceWithSignal } from "./signals.js";

export interface ProducerOptions {
  /** For fencing: a higher `epoch` stops earlier producers with this `id`. Default: a random ID. */
  identity?: ProducerIdentity;
  /** Stops the producer. Its unacknowledged appends may or may not be stored. */
  signal?: AbortSignal;
}

/** Browsers open six HTTP/1.1 connections to a host, and readers need some. */
const MAX_IN_FLIGHT_COUNT = 4;
const MAX_MERGED_BYTES = 1024 * 1024;
const UNREACHABLE_SEQUENCE = Number.MAX_SAFE_INTEGER;

interface SentAppend {
  readonly sequence: number;
  readonly content: Content;
  /** Whether a predecessor was unacknowledged when it was sent. */
  mayOvertake: boolean;
  offset: string | undefined;
  failure: { error: unknown } | undefined;
}

interface FlushWaiter {
  readonly appendCount: number;
  resolve(offset: string | undefined): void;
  reject(error: unknown): void;
}

function isSequenceGap(error: unknown): error is ResponseError {
  return (
    error instanceof ResponseError && ["producer_seq_gap", "epoch_must_start_at_zero"].includes(error.code)
  );
}

/** Appends values in the order of the calls, each atomically and exactly once. */
export class Producer<T> {
  /** The position after the last acknowledged append. */
  acknowledgedOffset: string | undefined;

  readonly #failure = new AbortController();
  readonly #identity: ProducerIdentity;
  readonly #source: AppendSource;
  readonly #idleMonitor: IdleMonitor;
  readonly #unsentAppends: { values: Content[]; byteCount: number }[] = [];
  /** In sequence order, starting at `#acknowledgedCount`. */
  readonly #sentAppends: SentAppend[] = [];
  #acknowledgedCount = 0;
  #waiters: FlushWaiter[] = [];
  #needsEpochCheck: boolean;
  #closure: Promise<Closure> | undefined;

  /** @internal */
  constructor(
    connection: Connection,
    private readonly batcher: Batcher,
    private readonly encoding: Encoding<T>,
    { identity, signal }: ProducerOptions,
  ) {
    // `randomUUID` is absent from pages that are served without TLS.
    this.#identity = identity ?? { id: crypto.getRandomValues(new Uint32Array(4)).join("-"), epoch: 0 };
    this.#needsEpochCheck = identity !== undefined;
    const failureSignal = signal ? AbortSignal.any([signal, this.#failure.signal]) : this.#failure.signal;
    this.#source = new AppendSource(connection, failureSignal, encoding.contentType, this.#identity);
    this.#idleMonitor = new IdleMonitor(this.#source, (error) => this.#failProducer(error));
  }

  /**
   * Aborted when the producer fails, or when another client closes the stream. Pass it to the source of the
   * values, such as a model request.
   */
  get signal(): AbortSignal {
    this.#idleMonitor.watchClosure();
    return this.#source.signal;
  }

  /** Resolves when `value` and all earlier values are durable, with an offset at or after its end. */
  append(value: T): Promise<string | undefined> {
    try {
      this.#enqueueValue(value, false);
    } catch (error) {
      return Promise.reject(error);
    }
    return this.flush();
  }

  /**
   * Queues `value`, and resolves when the queue has capacity for more. This is no acknowledgement: call
   * `flush` or `close` for that. A high surrogate at the end of a string is queued with the next value.
   */
  async submit(value: T): Promise<void> {
    this.#enqueueValue(value, true);
    while (this.#unsentAppends.length > 1) await this.#waitForAcknowledgements(this.#acknowledgedCount + 1);
  }

  /** Resolves with `acknowledgedOffset` when all earlier values are durable. */
  flush(): Promise<string | undefined> {
    const pendingCount = this.#sentAppends.length + this.#unsentAppends.length;
    return this.#waitForAcknowledgements(this.#acknowledgedCount + pendingCount);
  }

  /** Flushes, and then closes the stream. */
  close(reason: CloseReason = "completed"): Promise<Closure> {
    this.#closure ??= this.#closeStream(reason);
    return this.#closure;
  }

  /**
   * Appends all values of `source` and closes the stream: as `failed` if `source` throws, and otherwise as
   * `completed`. If the producer fails, for example
   * after a reader has closed the stream, it rejects at once, and ends `source` at its next value.
   */
  async pipeFrom(source: AsyncIterable<T> | Iterable<T>): Promise<Closure> {
    const submitValues = async () => {
      for await (const value of source) await this.submit(value);
    };
    try {
      await raceWithSignal(submitValues(), this.signal);
    } catch (error) {
      this.#source.signal.throwIfAborted();
      // The source's error is the cause, so it takes precedence over an error of `close`.
      await this.close("failed").catch(() => {});
      throw error;
    }
    return this.close();
  }

  #enqueueValue(value: T, mayBeIncomplete: boolean): void {
    this.#source.signal.throwIfAborted();
    if (this.#closure) throw new TailwaterError("producer_closed", "close has been called on this producer");
    this.#enqueueContent(this.encoding.encodeValue(value, mayBeIncomplete));
  }

  #enqueueContent(content: Content): void {
    const byteCount = countBytes(content);
    if (byteCount >= MAX_APPEND_BYTES) {
      throw new RangeError(`value has ${byteCount} bytes, but must have fewer than ${MAX_APPEND_BYTES}`);
    }
    if (byteCount === 0) return;
    this.#idleMonitor.recordActivity();
    const lastAppend = this.#unsentAppends.at(-1);
    if (lastAppend && lastAppend.byteCount + byteCount <= MAX_MERGED_BYTES) {
      lastAppend.values.push(content);
      lastAppend.byteCount += byteCount;
    } else {
      this.#unsentAppends.push({ values: [content], byteCount });
    }
    this.#startAppends();
  }

  #waitForAcknowledgements(appendCount: number): Promise<string | undefined> {
    if (this.#acknowledgedCount >= appendCount) return Promise.resolve(this.acknowledgedOffset);
    const { signal } = this.#source;
    const acknowledgement = new Promise<string | undefined>((resolve, reject) => {
      signal.throwIfAborted();
      this.#waiters.push({ appendCount, resolve, reject });
    });
    // The caller's signal does not abort a batch, which other producers share.
    return signal === this.#failure.signal ? acknowledgement : raceWithSignal(acknowledgement, signal);
  }

  #startAppends(): void {
    for (
      let next = this.#unsentAppends[0];
      next && this.#canSend(next.byteCount);
      next = this.#unsentAppends[0]
    ) {
      this.#unsentAppends.shift();
      const append: SentAppend = {
        sequence: this.#acknowledgedCount + this.#sentAppends.length,
        content: this.encoding.joinValues(next.values),
        mayOvertake: this.#sentAppends.length > 0,
        offset: undefined,
        failure: undefined,
      };
      this.#sentAppends.push(append);
      if (this.#needsEpochCheck) void this.#sendAfterEpochCheck(append);
      else this.#sendAppend(append);
    }
  }

  #canSend(byteCount: number): boolean {
    if (this.#sentAppends.length === 0) return true;
    // Sequence number 0 establishes the epoch, so it is sent alone.
    if (this.#acknowledgedCount === 0 || this.#sentAppends.length === MAX_IN_FLIGHT_COUNT) return false;
    // Beside other producers, small values merge until the acknowledgement, so a backlog needs fewer appends.
    return byteCount > MAX_ITEM_BYTES || !this.batcher.hasOtherProducers(this.#source);
  }

  #sendAppend(append: SentAppend): void {
    const onSuccess = (headers: ResultHeaders) => {
      append.offset = parseOffset(headers);
      this.#applyResults();
    };
    const onFailure = (error: unknown) => {
      append.failure = { error };
      this.#applyResults();
    };
    this.#submitRequest(append.sequence, append.content, undefined, onSuccess, onFailure);
  }

  #applyResults(): void {
    while (this.#sentAppends[0]?.offset !== undefined) {
      this.acknowledgedOffset = this.#sentAppends.shift()?.offset;
      this.#acknowledgedCount++;
    }
    this.#waiters = this.#waiters.filter(({ appendCount, resolve }) => {
      if (appendCount <= this.#acknowledgedCount) resolve(this.acknowledgedOffset);
      return appendCount > this.#acknowledgedCount;
    });
    const first = this.#sentAppends[0];
    if (first?.failure) {
      // A gap after acknowledged predecessors means that the stream was deleted and created again.
      if (first.mayOvertake && isSequenceGap(first.failure.error)) {
        first.mayOvertake = false;
        first.failure = undefined;
        this.#sendAppend(first);
      } else {
        this.#failProducer(first.failure.error);
      }
    }
    if (this.#unsentAppends.length > 0 && !this.#source.signal.aborted) this.#startAppends();
  }

  #failProducer(error: unknown): void {
    this.#failure.abort(error);
    for (const { reject } of this.#waiters.splice(0)) reject(this.#source.signal.reason);
  }

  /**
   * In an epoch that an earlier producer has used, the server would acknowledge new bytes as duplicates. An
   * unreachable sequence number stores nothing, and its refusal reveals the expected one.
   */
  async #sendAfterEpochCheck(append: SentAppend): Promise<void> {
    this.#needsEpochCheck = false;
    try {
      await this.#sendRequest(UNREACHABLE_SEQUENCE, append.content, undefined);
    } catch (error) {
      if (!isSequenceGap(error)) return this.#failProducer(error);
      if (Number(error.headers.get("Producer-Expected-Seq")) > 0)
        return this.#failProducer(this.#buildEpochError());
    }
    this.#sendAppend(append);
  }

  async #closeStream(reason: CloseReason): Promise<Closure> {
    this.#idleMonitor.stopProbes();
    this.#source.signal.throwIfAborted();
    this.#enqueueContent(this.encoding.takeRemainder());
    await this.flush();
    const headers = await this.#sendRequest(this.#acknowledgedCount, "", reason);
    // A duplicate of another producer's append succeeds without closing the stream.
    if (headers.get("producer-seq") && !headers.get("stream-closed")) throw this.#buildEpochError();
    return parseClosure(headers);
  }

  #buildEpochError(): TailwaterError {
    const { id, epoch } = this.#identity;
    return new TailwaterError("epoch_in_use", `producer ${id} has used epoch ${epoch}; use a higher epoch`);
  }

  #sendRequest(
    sequence: number,
    content: Content,
    closeReason: CloseReason | undefined,
  ): Promise<ResultHeaders> {
    const result = new Promise<ResultHeaders>((resolve, reject) =>
      this.#submitRequest(sequence, content, closeReason, resolve, reject),
    );
    return raceWithSignal(result, this.#source.signal);
  }

  #submitRequest(
    sequence: number,
    content: Content,
    closeReason: CloseReason | undefined,
    onSuccess: Append["onSuccess"],
    onFailure: Append["onFailure"],
  ): void {
    this.batcher.submitAppend({
      source: this.#source,
      sequence,
      content,
      byteCount: countBytes(content),
      closeReason,
      startTime: performance.now(),
      mayBeDelayed: sequence === UNREACHABLE_SEQUENCE,
      retryState: undefined,
      onSuccess,
      onFailure,
    });
  }
}
