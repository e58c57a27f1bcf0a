/**
 * The unacknowledged appends of one producer. Values are merged only while they are unsent: an append has its
 * final body when the batcher receives it, and every retry repeats that. Results are applied in sequence order,
 * and the first failure is permanent.
 *
 * With thousands of producers, each object that a value touches costs a cache miss. This one therefore holds all
 * state that a value needs, and its appends form a linked list. See journal/typescript-batching.md.
 */

import { Append, AppendSource, MAX_ITEM_BYTES, type ProducerIdentity } from "./append.js";
import type { Batcher } from "./batcher.js";
import type { Connection } from "./connection.js";
import { type Content, countBytes, type Encoding, type EncodingState } from "./encoding.js";
import { ResponseError, TailwaterError } from "./errors.js";
import { MAX_APPEND_BYTES } from "./protocol.js";
import { createDeferred } from "./signals.js";

/** Browsers open six HTTP/1.1 connections to a host, and readers need some. */
const MAX_IN_FLIGHT_COUNT = 4;
const MAX_MERGED_BYTES = 1024 * 1024;

export function isSequenceGap(error: unknown): error is ResponseError {
  return (
    error instanceof ResponseError && ["producer_seq_gap", "epoch_must_start_at_zero"].includes(error.code)
  );
}

export class AppendSequence<T> extends AppendSource implements EncodingState {
  highSurrogate = "";
  acknowledgedOffset: string | undefined;
  acknowledgedCount = 0;
  /** If set, the first append waits for its result. */
  checkEpoch: ((content: Content) => Promise<void>) | undefined;
  #firstAppend: Append | undefined;
  #firstUnsentAppend: Append | undefined;
  #lastAppend: Append | undefined;
  #isClosing = false;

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
    this.throwIfAborted();
    if (this.#isClosing)
      throw new TailwaterError("producer_closed", "close has been called on this producer");
    this.#addContent(this.encoding.encodeValue(value, mayBeIncomplete, this));
  }

  /** Adds U+FFFD for a retained high surrogate, and refuses further values. */
  endValues(): void {
    this.#isClosing = true;
    this.throwIfAborted();
    if (this.highSurrogate) this.#addContent("\ufffd");
  }

  /** Whether at most one append is unsent. */
  hasCapacity(): boolean {
    return this.#firstUnsentAppend?.next === undefined;
  }

  async waitForCapacity(): Promise<void> {
    while (!this.hasCapacity()) await this.#waitForAppend(this.#firstAppend);
  }

  waitForAcknowledgements(): Promise<string | undefined> {
    return this.#waitForAppend(this.#lastAppend);
  }

  handleResult(): void {
    let first = this.#firstAppend;
    for (; first?.offset !== undefined; first = this.#firstAppend) {
      this.#firstAppend = first.next;
      // A dead append in the old generation would keep its content and its successors alive.
      first.content = "";
      first.next = undefined;
      this.acknowledgedOffset = first.offset;
      this.acknowledgedCount++;
      first.acknowledgement?.resolve(first.offset);
    }
    if (!first) {
      this.#lastAppend = undefined;
      return;
    }
    if (first.failure) {
      // A gap after acknowledged predecessors means that the stream was deleted and created again.
      if (first.mayOvertake && isSequenceGap(first.failure.error)) {
        first.mayOvertake = false;
        first.failure = undefined;
        this.batcher.submitAppend(first);
      } else {
        this.abort(first.failure.error);
      }
    }
    if (!this.isAborted()) this.#sendAppends();
  }

  override abort(reason: unknown): void {
    super.abort(reason);
    for (let append = this.#firstAppend; append; append = append.next)
      append.acknowledgement?.reject(this.signal.reason);
  }

  #addContent(content: Content): void {
    const byteCount = countBytes(content);
    if (byteCount >= MAX_APPEND_BYTES) {
      throw new RangeError(`value has ${byteCount} bytes, but must have fewer than ${MAX_APPEND_BYTES}`);
    }
    if (byteCount === 0) return;
    const last = this.#lastAppend;
    if (last && this.#firstUnsentAppend && last.byteCount + byteCount <= MAX_MERGED_BYTES) {
      if (last.mergedValues) last.mergedValues.push(content);
      else last.mergedValues = [last.content, content];
      last.byteCount += byteCount - this.encoding.overlapBytes;
    } else {
      const sequence = last?.sequence === undefined ? this.acknowledgedCount : last.sequence + 1;
      const append = new Append(this, sequence, content, byteCount, undefined, this);
      if (last) last.next = append;
      else this.#firstAppend = append;
      this.#firstUnsentAppend ??= append;
      this.#lastAppend = append;
    }
    this.#sendAppends();
  }

  #waitForAppend(append: Append | undefined): Promise<string | undefined> {
    if (!append) return Promise.resolve(this.acknowledgedOffset);
    if (this.isAborted()) return Promise.reject(this.signal.reason);
    append.acknowledgement ??= createDeferred();
    // The caller's signal does not abort a batch, which other producers share.
    return this.callerSignal
      ? this.raceWithAbort(append.acknowledgement.promise)
      : append.acknowledgement.promise;
  }

  #sendAppends(): void {
    for (
      let append = this.#firstUnsentAppend;
      append && this.#canSend(append);
      append = this.#firstUnsentAppend
    ) {
      this.#firstUnsentAppend = append.next;
      if (append.mergedValues) append.content = this.encoding.joinValues(append.mergedValues);
      append.mergedValues = undefined;
      append.mayOvertake = append !== this.#firstAppend;
      if (append.sequence === 0 && this.checkEpoch) this.#sendAfter(this.checkEpoch(append.content), append);
      else this.batcher.submitAppend(append);
    }
  }

  #sendAfter(precondition: Promise<void>, append: Append): void {
    precondition.then(
      () => this.batcher.submitAppend(append),
      (error) => this.abort(error),
    );
  }

  #canSend(append: Append): boolean {
    if (append === this.#firstAppend) return true;
    // Sequence number 0 establishes the epoch, so it is sent alone.
    if (this.acknowledgedCount === 0 || append.sequence === this.acknowledgedCount + MAX_IN_FLIGHT_COUNT)
      return false;
    // Beside other producers, small values merge until the acknowledgement, so a backlog needs fewer appends.
    return append.byteCount > MAX_ITEM_BYTES || !this.batcher.hasOtherProducers(this);
  }
}
