/** An append, and its form as a request of its own. */

import type { Connection } from "./connection.js";
import { type Content, countBytes, encodeContents } from "./encoding.js";
import { hasErrorCode, TailwaterError } from "./errors.js";
import { completeFences, hasPendingFences, rejectStaleRead } from "./fences.js";
import { normalizeHeaderValue } from "./http.js";
import { buildCondition, fetchIncarnation } from "./incarnation.js";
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

/** A node holds an append with this sequence number for 1 s, and then refuses it. */
export const UNREACHABLE_SEQUENCE = Number.MAX_SAFE_INTEGER;

/** A larger append is a request of its own. */
export const MAX_ITEM_BYTES = 256 * 1024;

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
  /** Called after each result. */
  onActivity: (() => void) | undefined;
  /** The start of an item's line, or `undefined` if a header would encode or trim a value differently. */
  linePrefix: string | undefined;
  linePrefixBytes = 0;
  /** The incarnation that every request names. It is set before the first request, and never changes. */
  incarnation: string | undefined;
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
    if (createdIncarnation && createdIncarnation === connection.incarnation && !hasPendingFences(this.name))
      this.setIncarnation(createdIncarnation);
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
    const incarnation = await fetchIncarnation(this.connection, this.name, signal);
    await completeFences(this.connection, signal);
    await rejectStaleRead(this.connection, signal).catch((error) => {
      // A later binding would succeed after any read.
      if (error instanceof TailwaterError && error.code === "stale_read") this.abort(error);
      throw error;
    });
    this.setIncarnation(incarnation);
  }

  /** Resolves when `incarnation` is set. */
  async completeBinding(): Promise<void> {
    await this.#binding?.catch((error) => {
      // The stream may have been created after that request was answered.
      if (!hasErrorCode(error, "stream_not_found")) throw error;
    });
    if (this.incarnation === undefined) await this.startBinding();
    // A producer that was aborted before it had an incarnation has no fence, so it must send nothing.
    this.throwIfAborted();
  }

  /** Has no effect once the producer is bound. */
  setIncarnation(incarnation: string): void {
    if (this.incarnation !== undefined) return;
    this.incarnation = incarnation;
    Object.assign(this.headers, buildCondition("Stream-Incarnation", incarnation));
    const entries = Object.entries(this.headers);
    if (entries.every(([, value]) => /^[!-~]([ -~]*[!-~])?$/.test(value))) {
      const fields = entries.map(([name, value]) => `"${name.toLowerCase()}":${JSON.stringify(value)}`);
      const nameField = `{"stream":${JSON.stringify(getStoredName(this.name))}`;
      this.linePrefix = [nameField, ...fields, '"producer-seq":'].join();
    }
    this.linePrefixBytes = countBytes(this.linePrefix ?? "");
  }

  buildFenceRequest(): HttpRequest {
    const headers = { ...this.headers, "Producer-Fence": "true" };
    return { method: "POST", path: buildStreamPath(this.name), headers };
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

  constructor(
    readonly source: AppendSource,
    /** Absent in a renewal of the writer timeout, which has no content. */
    readonly sequence: number | undefined,
    readonly content: Content,
    readonly byteCount: number,
    readonly closeReason: CloseReason | undefined,
    /** Called after `result` or `failure` is set. */
    readonly listener: { handleResult(append: Append): void },
  ) {}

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
      ? { "Stream-Keep-Alive": "true", ...buildCondition("Stream-Incarnation", source.incarnation) }
      : { ...source.headers, "Producer-Seq": `${sequence}`, ...closeHeaders };
  return {
    method: "POST",
    path: buildStreamPath(source.name),
    headers,
    body: encodeContents([content], byteCount),
  };
}
