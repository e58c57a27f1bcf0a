/**
 * The unacknowledged appends of one producer. Values are merged only while they are unsent: an append has its
 * final body when the batcher receives it, and every retry repeats that. Results are applied in sequence order,
 * and the first failure is permanent.
 *
 * With thousands of producers, each object that a value touches costs a cache miss, and each pointer to a new
 * object costs a write barrier. This one therefore holds all state that a value needs, and only counts the appends
 * in flight. See journal/typescript-batching.md.
 */

import { Append, AppendSource, MAX_ITEM_BYTES, type ProducerIdentity } from "./append.js";
import { IdleTimeoutError } from "./attempt.js";
import { startBarrier } from "./barriers.js";
import { BatchResult } from "./batch.js";
import type { Batcher } from "./batcher.js";
import type { Connection } from "./connection.js";
import { fenceAfterRead } from "./continuations.js";
import { type Content, countBytes, type Encoding, type EncodingState } from "./encoding.js";
import { excludesAllAttempts, ResponseError, TailwaterError } from "./errors.js";
import {
  type CloseReason,
  formatOffset,
  MAX_APPEND_BYTES,
  parseOffset,
  type ResultHeaders,
} from "./protocol.js";
import { createDeferred, type Deferred } from "./signals.js";
import {
  addUnconfirmedSource,
  addUnreportedFailure,
  unconfirmedSources,
  unreportedFailures,
} from "./unconfirmed-values.js";

/** Browsers open six HTTP/1.1 connections to a host, and readers need some. */
const MAX_IN_FLIGHT_COUNT = 4;
const MAX_MERGED_BYTES = 1024 * 1024;

function isSequenceGap(error: unknown): error is ResponseError {
  return (
    error instanceof ResponseError && ["producer_seq_gap", "epoch_must_start_at_zero"].includes(error.code)
  );
}

/** The values of an append that cannot be sent yet. */
interface UnsentValues {
  readonly values: Content[];
  /** The size of `values` once they are joined. */
  byteCount: number;
  next: UnsentValues | undefined;
}

/** Waits until `appendCount` appends are acknowledged. */
interface Waiter {
  readonly appendCount: number;
  readonly acknowledgement: Deferred<string | undefined>;
  next: Waiter | undefined;
}

export class AppendSequence<T> extends AppendSource implements EncodingState {
  highSurrogate = "";
  /** Invariant: `acknowledgedCount <= #sentCount <= appendCount`. */
  #sentCount = 0;
  #isClosing = false;
  /** The acknowledged offset is either these two parts, or `#offsetToken` while `#position` is -1. */
  #incarnation = 0;
  #position = -1;
  #offsetToken: string | undefined;
  #firstUnsent: UnsentValues | undefined;
  #lastUnsent: UnsentValues | undefined;
  /** A list in ascending order of `appendCount`. */
  #firstWaiter: Waiter | undefined;
  /** The appends that have finished before a predecessor, by sequence number. */
  #earlyAppends: Map<number | undefined, Append> | undefined;
  /** Whether a node may yet execute an unacknowledged request, so that a failure needs a barrier. */
  #needsBarrier = false;
  /** The error of a refused value, until the handlers of its promise can run. */
  #unobservedRefusal: { error: unknown } | undefined;
  #handleCallerAbort: (() => void) | undefined;
  /** If set, the first append waits for its result. */
  checkEpoch: (() => Promise<void>) | undefined;

  constructor(
    connection: Connection,
    private readonly batcher: Batcher,
    private readonly encoding: Encoding<T>,
    contentType: string,
    identity: ProducerIdentity,
    callerSignal: AbortSignal | undefined,
  ) {
    super(connection, callerSignal, contentType, identity);
  }

  addValue(value: T, mayBeIncomplete: boolean): void {
    this.#throwIfFailed();
    if (this.#isClosing)
      throw new TailwaterError("producer_closed", "close has been called on this producer");
    try {
      this.#addContent(this.encoding.encodeValue(value, mayBeIncomplete, this));
    } catch (error) {
      this.#unobservedRefusal = { error };
      queueMicrotask(() => {
        this.#unobservedRefusal = undefined;
      });
      throw error;
    }
  }

  /** A caller that continues before it can know of a refusal does not intend the gap that this would leave. */
  #throwIfFailed(): void {
    if (this.#unobservedRefusal) this.abort(this.#unobservedRefusal.error);
    this.markFailureReported();
    this.throwIfAborted();
  }

  /** Call it when the application receives this producer's error, if there is one. */
  markFailureReported(): void {
    if (this.isAborted()) unreportedFailures.delete(this);
  }

  /** Adds U+FFFD for a retained high surrogate, and refuses further values. */
  endValues(): void {
    this.#isClosing = true;
    this.#throwIfFailed();
    if (this.highSurrogate) this.#addContent("\ufffd");
  }

  getAcknowledgedOffset(): string | undefined {
    return this.#position < 0 ? this.#offsetToken : formatOffset(this.#incarnation, this.#position);
  }

  hasValues(): boolean {
    return this.appendCount > 0;
  }

  /** Whether at most one append is unsent. */
  hasCapacity(): boolean {
    return this.appendCount - this.#sentCount <= 1;
  }

  async waitForCapacity(): Promise<void> {
    while (!this.hasCapacity()) await this.#waitForAppends(this.acknowledgedCount + 1);
  }

  waitForAcknowledgements(): Promise<string | undefined> {
    return this.#waitForAppends(this.appendCount);
  }

  /** Closes the stream. All appends must be acknowledged. */
  sendClosure(reason: CloseReason): Promise<ResultHeaders> {
    this.throwIfAborted();
    const { promise, resolve } = createDeferred<ResultHeaders>();
    const handleResult = (append: Append) => {
      if (!append.result) return this.#applyFailure(append);
      this.#setNeedsBarrier(false);
      resolve(append.result);
    };
    this.#submitAppend(new Append(this, this.acknowledgedCount, "", 0, reason, { handleResult }));
    return this.raceWithAbort(promise);
  }

  handleResult(finishedAppend: Append): void {
    let append: Append | undefined = finishedAppend;
    if (append.sequence !== this.acknowledgedCount) {
      this.#earlyAppends ??= new Map();
      this.#earlyAppends.set(append.sequence, append);
      append = undefined;
    }
    while (append?.result) {
      this.#applyAcknowledgement(append.result);
      append = this.#earlyAppends?.get(this.acknowledgedCount);
      this.#earlyAppends?.delete(this.acknowledgedCount);
    }
    if (this.acknowledgedCount === this.#sentCount) this.#setNeedsBarrier(false);
    if (append?.failure) {
      const { error } = append.failure;
      if (append.mayOvertake && (isSequenceGap(error) || error instanceof IdleTimeoutError)) {
        append.mayOvertake = false;
        append.failure = undefined;
        this.batcher.submitAppend(append);
      } else {
        this.#applyFailure(append);
      }
    }
    if (this.#firstUnsent && !this.isAborted()) this.#sendUnsentValues();
  }

  override abort(reason: unknown): void {
    if (this.#needsBarrier && this.incarnation) startBarrier(this.connection, this.incarnation);
    this.#setNeedsBarrier(false);
    if (unconfirmedSources.delete(this) && !this.#firstWaiter && !this.callerSignal?.aborted)
      addUnreportedFailure(this, reason);
    super.abort(reason);
    for (let waiter = this.#firstWaiter; waiter; waiter = waiter.next)
      waiter.acknowledgement.reject(this.signal.reason);
  }

  #setNeedsBarrier(needsBarrier: boolean): void {
    if (needsBarrier === this.#needsBarrier) return;
    this.#needsBarrier = needsBarrier;
    if (!this.callerSignal) return;
    // A permanent listener would keep this producer in memory for as long as the caller's signal.
    this.#handleCallerAbort ??= () => this.abort(this.signal.reason);
    if (needsBarrier) this.signal.addEventListener("abort", this.#handleCallerAbort);
    else this.signal.removeEventListener("abort", this.#handleCallerAbort);
  }

  /** `append` is the first unacknowledged one. If it can never be stored, neither can its successors. */
  #applyFailure(append: Append): void {
    const { retryState, failure } = append;
    const mayBeStored = this.isAborted() || retryState?.isOutcomeUnknown || retryState?.mayHaveAcceptedCopy;
    if (!mayBeStored || excludesAllAttempts(failure?.error)) this.#setNeedsBarrier(false);
    this.abort(failure?.error);
  }

  #submitAppend(append: Append): void {
    if (this.isAborted()) return;
    this.#setNeedsBarrier(true);
    this.batcher.submitAppend(append);
  }

  #applyAcknowledgement(result: ResultHeaders): void {
    if (result instanceof BatchResult && result.hasOffsetParts()) {
      this.#incarnation = result.incarnation;
      this.#position = result.position;
    } else {
      this.#position = -1;
      this.#offsetToken = parseOffset(result);
    }
    const waiter = this.#firstWaiter;
    if (++this.acknowledgedCount === this.appendCount) unconfirmedSources.delete(this);
    if (this.acknowledgedCount !== waiter?.appendCount) return;
    this.#firstWaiter = waiter.next;
    waiter.acknowledgement.resolve(this.getAcknowledgedOffset());
  }

  #addContent(content: Content): void {
    const byteCount = countBytes(content);
    if (byteCount >= MAX_APPEND_BYTES) {
      throw new RangeError(`value has ${byteCount} bytes, but must have fewer than ${MAX_APPEND_BYTES}`);
    }
    if (byteCount === 0) return;
    const last = this.#lastUnsent;
    if (last && last.byteCount + byteCount <= MAX_MERGED_BYTES) {
      last.values.push(content);
      last.byteCount += byteCount - this.encoding.overlapBytes;
    } else {
      if (this.appendCount++ === this.acknowledgedCount) addUnconfirmedSource(this);
      if (!last && this.#canSend(byteCount)) {
        this.#sendAppend(content, byteCount);
        return;
      }
      this.#lastUnsent = { values: [content], byteCount, next: undefined };
      if (last) last.next = this.#lastUnsent;
      else this.#firstUnsent = this.#lastUnsent;
    }
    this.#sendUnsentValues();
  }

  #waitForAppends(appendCount: number): Promise<string | undefined> {
    this.markFailureReported();
    if (appendCount === this.acknowledgedCount) return Promise.resolve(this.getAcknowledgedOffset());
    if (this.isAborted()) return Promise.reject(this.signal.reason);
    let previous: Waiter | undefined;
    let waiter = this.#firstWaiter;
    for (; waiter && waiter.appendCount < appendCount; waiter = waiter.next) previous = waiter;
    if (waiter?.appendCount !== appendCount) {
      waiter = { appendCount, acknowledgement: createDeferred(), next: waiter };
      if (previous) previous.next = waiter;
      else this.#firstWaiter = waiter;
    }
    const { promise } = waiter.acknowledgement;
    // The caller's signal does not abort a batch, which other producers share.
    return this.callerSignal ? this.raceWithAbort(promise) : promise;
  }

  #sendUnsentValues(): void {
    for (
      let unsent = this.#firstUnsent;
      unsent && this.#canSend(unsent.byteCount);
      unsent = this.#firstUnsent
    ) {
      const { values, byteCount, next } = unsent;
      this.#firstUnsent = next;
      if (!next) this.#lastUnsent = undefined;
      this.#sendAppend(
        values.length === 1 ? (values[0] as Content) : this.encoding.joinValues(values),
        byteCount,
      );
    }
  }

  #sendAppend(content: Content, byteCount: number): void {
    const sequence = this.#sentCount++;
    const append = new Append(this, sequence, content, byteCount, undefined, this);
    append.mayOvertake = sequence > this.acknowledgedCount;
    const sendFence = sequence === 0 ? fenceAfterRead(append) : undefined;
    if (sequence === 0 && (this.checkEpoch || sendFence)) void this.#sendFirstAppend(append, sendFence);
    else this.#submitAppend(append);
  }

  /** The claim of the epoch is first, because it stops a predecessor that a barrier would only delay. */
  async #sendFirstAppend(append: Append, sendFence: (() => Promise<void>) | undefined): Promise<void> {
    try {
      await this.checkEpoch?.();
      await sendFence?.();
      this.#submitAppend(append);
    } catch (error) {
      this.abort(error);
    }
  }

  /** Whether the next append can be sent now, if it has `byteCount` bytes. */
  #canSend(byteCount: number): boolean {
    const inFlightCount = this.#sentCount - this.acknowledgedCount;
    if (inFlightCount === 0) return true;
    // Sequence number 0 establishes the epoch, so it is sent alone.
    if (this.acknowledgedCount === 0 || inFlightCount === MAX_IN_FLIGHT_COUNT) return false;
    if (this.uploadTimeoutCount > 0) return false;
    // Beside other producers, small values merge until the acknowledgement, so a backlog needs fewer appends.
    return byteCount > MAX_ITEM_BYTES || !this.batcher.hasOtherProducers(this);
  }
}
