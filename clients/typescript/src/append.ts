/** An append, and its form as a request of its own. */

import { completeBarriers, hasPendingBarriers } from "./barriers.js";
import type { Connection } from "./connection.js";
import { type Content, countBytes, encodeContents } from "./encoding.js";
import { hasErrorCode, ResponseError } from "./errors.js";
import { normalizeHeaderValue } from "./http.js";
import { fetchIncarnation, type Incarnation, parseBarrierIndex } from "./incarnation.js";
import {
  buildCloseHeaders,
  buildStreamPath,
  type CloseReason,
  getStoredName,
  type ResultHeaders,
} from "./protocol.js";
import type { RetryState } from "./retry.js";
import type { RoutedStream } from "./routes.js";
import { Abortable } from "./signals.js";
import type { HttpRequest } from "./transport.js";

/** A larger append is a request of its own. */
export const MAX_ITEM_BYTES = 256 * 1024;

/** From this size, a timeout of an append suggests a slow link. */
export const MIN_UPLOAD_BYTES = 64 * 1024;

export interface ProducerIdentity {
  id: string;
  epoch: number;
}

/** What the appends of one producer have in common. It is aborted when the producer fails. */
export class AppendSource extends Abortable implements RoutedStream {
  groupIndex: number | undefined;
  /** The number of its appends without a final result. */
  pendingCount = 0;
  /** The approximate time at which the last acknowledged append was sent. */
  activityTime = 0;
  /** The number of its appends, sent or not. */
  appendCount = 0;
  /** The number of its appends that are acknowledged in order. */
  acknowledgedCount = 0;
  /**
   * Positive from the timeout of a large append until a fast one. Appends are then sent one at a time, because they
   * would share the link and all time out. Each large one starts with the timeout for this count.
   */
  uploadTimeoutCount = 0;
  /** Called after each result. */
  onActivity: (() => void) | undefined;
  /** The start of an item's line, or `undefined` if a header would encode or trim a value differently. */
  linePrefix: string | undefined;
  linePrefixBytes = 0;
  /** The incarnation that every request names. It is set before the first request, and keeps its ID. */
  incarnation: Incarnation | undefined;
  readonly name: string;
  readonly headers: Record<string, string>;
  #binding: Promise<void> | undefined;

  constructor(
    readonly connection: Connection,
    callerSignal: AbortSignal | undefined,
    contentType: string,
    readonly identity: ProducerIdentity,
  ) {
    super(callerSignal);
    this.name = connection.name;
    this.groupIndex = connection.groupIndex;
    this.headers = {
      "Content-Type": normalizeHeaderValue("contentType", contentType),
      "Producer-Id": normalizeHeaderValue("identity.id", `${identity.id}`),
      "Producer-Epoch": `${identity.epoch}`,
    };
    const { createdIncarnation } = connection;
    connection.createdIncarnation = undefined;
    if (createdIncarnation && !hasPendingBarriers(this.name)) this.#setIncarnation(createdIncarnation);
  }

  /**
   * Binds this producer to the current incarnation. The producer calls it on construction, because the stream
   * may be replaced before its first value. It rejects with `stream_not_found` if the name is free.
   */
  startBinding(): Promise<void> {
    if (this.#binding) return this.#binding;
    const { pendingBindings } = this.connection.transport;
    const storedName = getStoredName(this.name);
    const binding = this.#selectIncarnation().finally(() => {
      pendingBindings.deleteValue(storedName, binding);
      this.#binding = undefined;
    });
    pendingBindings.addValue(storedName, binding);
    this.#binding = binding;
    return binding;
  }

  async #selectIncarnation(): Promise<void> {
    const signal = this.callerSignal && this.signal;
    const incarnation = await fetchIncarnation(this.connection, this.name, signal, "producer");
    await completeBarriers(this.connection, signal);
    this.#setIncarnation(incarnation);
  }

  /** Resolves when `incarnation` is set. */
  async completeBinding(): Promise<void> {
    await this.#binding?.catch((error) => {
      // The stream may have been created after that request was answered.
      if (!hasErrorCode(error, "stream_not_found")) throw error;
    });
    if (this.incarnation === undefined) await this.startBinding();
    // A producer that was aborted before it had an incarnation has no barrier, so it must send nothing.
    this.throwIfAborted();
  }

  /** Returns `false`, without any effect, if the producer has failed: its barrier must exclude all its attempts. */
  adoptBarrierIndex(barrierIndex: number): boolean {
    if (this.isAborted() || !this.incarnation) return false;
    if (barrierIndex > this.incarnation.barrierIndex)
      this.#setIncarnation({ id: this.incarnation.id, barrierIndex });
    return true;
  }

  #setIncarnation(incarnation: Incarnation): void {
    this.incarnation = incarnation;
    this.headers["Stream-Incarnation"] = incarnation.id;
    this.headers["Stream-Barrier-Index"] = `${incarnation.barrierIndex}`;
    const entries = Object.entries(this.headers);
    if (entries.every(([, value]) => /^[!-~]([ -~]*[!-~])?$/.test(value))) {
      const fields = entries.map(([name, value]) => `"${name.toLowerCase()}":${JSON.stringify(value)}`);
      const nameField = `{"stream":${JSON.stringify(getStoredName(this.name))}`;
      this.linePrefix = [nameField, ...fields].join();
    }
    this.linePrefixBytes = countBytes(this.linePrefix ?? "");
  }

  recordActivity(sendTime: number): void {
    // An integer needs no allocation.
    if (sendTime > this.activityTime) this.activityTime = Math.floor(sendTime);
  }
}

/** Every attempt repeats `sequence` and `content` unchanged. */
export class Append {
  retryState: RetryState | undefined;
  /** The headers of a success. They contain an offset. */
  result: ResultHeaders | undefined;
  failure: { error: unknown } | undefined;
  /** Whether a predecessor was unacknowledged when it was submitted. */
  mayOvertake = false;
  /** The barrier index in the last refusal of this append. */
  #reportedBarrierIndex = 0;

  constructor(
    readonly source: AppendSource,
    /** Absent in a keep-alive, which has no content. */
    readonly sequence: number | undefined,
    readonly content: Content,
    readonly byteCount: number,
    readonly closeReason: CloseReason | undefined,
    /** Called after `result` or `failure` is set. */
    readonly listener: { handleResult(append: Append): void },
  ) {}

  /** Returns whether `error` reports a new barrier, and the producer has adopted its index for the next attempt. */
  tryAdoptBarrier(error: unknown): boolean {
    if (!(error instanceof ResponseError && error.code === "stale_barrier_index")) return false;
    const previousIndex = this.#reportedBarrierIndex;
    this.#reportedBarrierIndex = parseBarrierIndex(error.headers) ?? 0;
    return (
      this.#reportedBarrierIndex > previousIndex && this.source.adoptBarrierIndex(this.#reportedBarrierIndex)
    );
  }

  /** Returns the count from which its next attempt gets its timeout. */
  getTimeoutCount(): number {
    const minCount = this.byteCount >= MIN_UPLOAD_BYTES ? this.source.uploadTimeoutCount : 0;
    return Math.max(this.retryState?.timeoutCount ?? 0, minCount);
  }

  isBatchable(): boolean {
    const hasValidReason = this.closeReason === undefined || /^[a-z]{1,16}$/.test(this.closeReason);
    return this.source.linePrefix !== undefined && this.byteCount <= MAX_ITEM_BYTES && hasValidReason;
  }
}

export function buildSingleRequest({
  source,
  sequence,
  content,
  byteCount,
  closeReason,
}: Append): HttpRequest {
  const closeHeaders = closeReason && buildCloseHeaders(closeReason);
  const headers: Record<string, string> =
    sequence === undefined
      ? { ...source.headers, "Stream-Keep-Alive": "true" }
      : { ...source.headers, "Producer-Seq": `${sequence}`, ...closeHeaders };
  return {
    method: "POST",
    path: buildStreamPath(source.name),
    headers,
    body: encodeContents([content], byteCount),
  };
}
