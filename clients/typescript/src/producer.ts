/**
 * The exactly-once producer. Values are merged only while they are unsent: an append receives its sequence
 * number and its final body together, and every retry repeats both. Results are applied in sequence order,
 * and the first failure is permanent.
 */

import {
  Append,
  AppendSource,
  MAX_ITEM_BYTES,
  type ProducerIdentity,
  UNREACHABLE_SEQUENCE,
} from "./append.js";
import type { Batcher } from "./batcher.js";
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
/** Text up to this length counts as three bytes for each code unit, because an exact count is slow. */
const MAX_UNCOUNTED_LENGTH = 4096;

interface FlushWaiter {
  readonly appendCount: number;
  resolve(offset: string | undefined): void;
  reject(error: unknown): void;
}

/**
 * A producer's lists usually have at most one element, and all empty ones are this array. With thousands of
 * producers, a long-lived array would cost two cache misses and a reallocation for each value.
 */
const EMPTY_LIST: never[] = [];

function addElement<E>(list: E[], element: E): E[] {
  if (list.length === 0) return [element];
  list.push(element);
  return list;
}

function removeFirstElement<E>(list: E[]): E[] {
  return list.length === 1 ? EMPTY_LIST : list.slice(1);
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
  #unsentAppends: { values: Content[]; byteCount: number }[] = EMPTY_LIST;
  /** In sequence order, starting at `#acknowledgedCount`. */
  #sentAppends: Append[] = EMPTY_LIST;
  #acknowledgedCount = 0;
  #waiters: FlushWaiter[] = EMPTY_LIST;
  readonly #onResult = () => this.#applyResults();
  /** Whether the producer has failed, or has a signal from its caller. */
  #mayBeAborted: boolean;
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
    this.#mayBeAborted = signal !== undefined;
    this.#needsEpochCheck = identity !== undefined;
    const failureSignal = signal ? AbortSignal.any([signal, this.#failure.signal]) : this.#failure.signal;
    this.#source = new AppendSource(connection, failureSignal, encoding.contentType, this.#identity);
    this.#idleMonitor = new IdleMonitor(this.#source, batcher, (error) => this.#failProducer(error));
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
    if (this.#unsentAppends.length > 1) await this.#waitForCapacity();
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
   * Renews the stream's writer timeout until `operation`, such as a tool call, settles. Rejects as soon as the
   * producer fails.
   */
  keepAlive<R>(operation: Promise<R>): Promise<R> {
    return raceWithSignal(operation, this.#source.signal).finally(this.#idleMonitor.startRenewals());
  }

  /**
   * Appends all values of `source` and closes the stream: as `failed` if `source` throws, and otherwise as
   * `completed`. It renews the writer timeout while it waits for `source`. If the producer fails, for example
   * after a reader has closed the stream, it rejects at once, and ends `source` at its next value.
   */
  async pipeFrom(source: AsyncIterable<T> | Iterable<T>): Promise<Closure> {
    const submitValues = async () => {
      for await (const value of source) {
        this.#enqueueValue(value, true);
        if (this.#unsentAppends.length > 1) await this.#waitForCapacity();
      }
    };
    try {
      await this.keepAlive(submitValues());
    } catch (error) {
      this.#source.signal.throwIfAborted();
      // The source's error is the cause, so it takes precedence over an error of `close`.
      await this.close("failed").catch(() => {});
      throw error;
    }
    return this.close();
  }

  /** In Node.js 20, each access to an `AbortSignal` is slow. */
  #throwIfFailed(): void {
    if (this.#mayBeAborted) this.#source.signal.throwIfAborted();
  }

  #enqueueValue(value: T, mayBeIncomplete: boolean): void {
    this.#throwIfFailed();
    if (this.#closure) throw new TailwaterError("producer_closed", "close has been called on this producer");
    this.#enqueueContent(this.encoding.encodeValue(value, mayBeIncomplete));
  }

  #enqueueContent(content: Content): void {
    const isShortText = typeof content === "string" && content.length <= MAX_UNCOUNTED_LENGTH;
    const byteCount = isShortText ? 3 * content.length : countBytes(content);
    if (byteCount >= MAX_APPEND_BYTES) {
      throw new RangeError(`value has ${byteCount} bytes, but must have fewer than ${MAX_APPEND_BYTES}`);
    }
    if (byteCount === 0) return;
    if (this.#sentAppends.length === 0) {
      this.#startAppend([content], byteCount);
      return;
    }
    const lastAppend = this.#unsentAppends.at(-1);
    if (lastAppend && lastAppend.byteCount + byteCount <= MAX_MERGED_BYTES) {
      lastAppend.values.push(content);
      lastAppend.byteCount += byteCount;
    } else {
      this.#unsentAppends = addElement(this.#unsentAppends, { values: [content], byteCount });
    }
    this.#startAppends();
  }

  async #waitForCapacity(): Promise<void> {
    while (this.#unsentAppends.length > 1) await this.#waitForAcknowledgements(this.#acknowledgedCount + 1);
  }

  #waitForAcknowledgements(appendCount: number): Promise<string | undefined> {
    if (this.#acknowledgedCount >= appendCount) return Promise.resolve(this.acknowledgedOffset);
    const acknowledgement = new Promise<string | undefined>((resolve, reject) => {
      this.#throwIfFailed();
      this.#waiters = addElement(this.#waiters, { appendCount, resolve, reject });
    });
    // The caller's signal does not abort a batch, which other producers share.
    return this.#mayBeAborted ? raceWithSignal(acknowledgement, this.#source.signal) : acknowledgement;
  }

  #startAppends(): void {
    for (;;) {
      const next = this.#unsentAppends[0];
      if (!next || !this.#canSend(next.byteCount)) return;
      this.#unsentAppends = removeFirstElement(this.#unsentAppends);
      // The upper bound would exclude a backlog from batches too early.
      const countExactly = () => next.values.reduce((byteCount, value) => byteCount + countBytes(value), 0);
      const mayFitItem = next.byteCount >= MAX_ITEM_BYTES && next.byteCount < 3 * MAX_ITEM_BYTES;
      this.#startAppend(next.values, mayFitItem ? countExactly() : next.byteCount);
    }
  }

  #startAppend(values: Content[], maxByteCount: number): void {
    const sequence = this.#acknowledgedCount + this.#sentAppends.length;
    // Joining adds at most one byte.
    const append = new Append(
      this.#source,
      sequence,
      this.encoding.joinValues(values),
      maxByteCount + 1,
      undefined,
      this.#onResult,
    );
    append.mayOvertake = this.#sentAppends.length > 0;
    this.#sentAppends = addElement(this.#sentAppends, append);
    this.#idleMonitor.recordActivity(append.startTime);
    if (this.#needsEpochCheck) void this.#sendAfterEpochCheck(append);
    else this.batcher.submitAppend(append);
  }

  #canSend(byteCount: number): boolean {
    if (this.#sentAppends.length === 0) return true;
    // Sequence number 0 establishes the epoch, so it is sent alone.
    if (this.#acknowledgedCount === 0 || this.#sentAppends.length === MAX_IN_FLIGHT_COUNT) return false;
    // Beside other producers, small values merge until the acknowledgement, so a backlog needs fewer appends.
    return byteCount > MAX_ITEM_BYTES || !this.batcher.hasOtherProducers(this.#source);
  }

  #applyResults(): void {
    for (let headers = this.#sentAppends[0]?.headers; headers; headers = this.#sentAppends[0]?.headers) {
      this.#sentAppends = removeFirstElement(this.#sentAppends);
      this.acknowledgedOffset = parseOffset(headers);
      this.#acknowledgedCount++;
    }
    const waiters = this.#waiters;
    this.#waiters = EMPTY_LIST;
    for (const waiter of waiters) {
      if (waiter.appendCount <= this.#acknowledgedCount) waiter.resolve(this.acknowledgedOffset);
      else this.#waiters = addElement(this.#waiters, waiter);
    }
    const first = this.#sentAppends[0];
    if (first?.failure) {
      // A gap after acknowledged predecessors means that the stream was deleted and created again.
      if (first.mayOvertake && isSequenceGap(first.failure.error)) {
        first.mayOvertake = false;
        first.failure = undefined;
        this.batcher.submitAppend(first);
      } else {
        this.#failProducer(first.failure.error);
      }
    }
    if (!this.#mayBeAborted || !this.#source.signal.aborted) this.#startAppends();
  }

  #failProducer(error: unknown): void {
    this.#mayBeAborted = true;
    this.#failure.abort(error);
    for (const { reject } of this.#waiters) reject(this.#source.signal.reason);
    this.#waiters = EMPTY_LIST;
  }

  /**
   * In an epoch that an earlier producer has used, the server would acknowledge new bytes as duplicates. An
   * unreachable sequence number stores nothing, and its refusal reveals the expected one.
   */
  async #sendAfterEpochCheck(append: Append): Promise<void> {
    this.#needsEpochCheck = false;
    try {
      await this.#sendRequest(UNREACHABLE_SEQUENCE, append.content, undefined);
    } catch (error) {
      if (!isSequenceGap(error)) return this.#failProducer(error);
      if (Number(error.headers.get("Producer-Expected-Seq")) > 0)
        return this.#failProducer(this.#buildEpochError());
    }
    this.batcher.submitAppend(append);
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
    const result = this.batcher.sendAppend(this.#source, sequence, content, closeReason);
    return raceWithSignal(result, this.#source.signal);
  }
}
