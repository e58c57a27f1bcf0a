/** An append, and its two wire forms: a request of its own, and an item of `POST /v1/batch`. */

import type { Connection } from "./connection.js";
import { type Content, countBytes, encodeContents } from "./encoding.js";
import { buildResponseError, type Problem, type ResponseError } from "./errors.js";
import { buildCloseHeaders, buildStreamPath, type CloseReason, type ResultHeaders } from "./protocol.js";
import type { RetryState } from "./retry.js";
import type { RoutedStream } from "./routes.js";
import { Abortable, type Deferred } from "./signals.js";
import type { HttpRequest } from "./transport.js";

/** A node holds an append with this sequence number for 1 s, and then refuses it. */
export const UNREACHABLE_SEQUENCE = Number.MAX_SAFE_INTEGER;

/** A larger append is a request of its own. */
export const MAX_ITEM_BYTES = 256 * 1024;
/** An upper bound of an item's line without its `linePrefix`. */
const MAX_LINE_SUFFIX_BYTES = 128;

const SUCCESS_PATTERN = /^\{"index":\d+,"status":20[04],"stream-next-offset":"\w+"/;
const INDEX_START = '{"index":'.length;
const OFFSET_DISTANCE = ',"status":200,"stream-next-offset":"'.length;

export interface ProducerIdentity {
  id: string;
  epoch: number;
}

/** What the appends of one producer have in common. It is aborted when the producer fails. */
export class AppendSource extends Abortable implements RoutedStream {
  groupIndex: number | undefined;
  /** The number of its appends without a final result. */
  pendingCount = 0;
  /** The approximate time at which the last finished append was sent. */
  activityTime = 0;
  /** Called after each result. */
  onActivity: (() => void) | undefined;
  /** The start of an item's line, or `undefined` if a header would encode or trim a value differently. */
  readonly linePrefix: string | undefined;
  readonly maxLineBytes: number;
  readonly name: string;
  readonly headers: Record<string, string>;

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
      "Content-Type": contentType,
      "Producer-Id": `${identity.id}`,
      "Producer-Epoch": `${identity.epoch}`,
    };
    const entries = Object.entries(this.headers);
    if (entries.every(([, value]) => /^[!-~]([ -~]*[!-~])?$/.test(value))) {
      const fields = entries.map(([name, value]) => `"${name.toLowerCase()}":${JSON.stringify(value)}`);
      this.linePrefix = [`{"stream":${JSON.stringify(this.name)}`, ...fields, '"producer-seq":'].join();
    }
    this.maxLineBytes = countBytes(this.linePrefix ?? "") + MAX_LINE_SUFFIX_BYTES;
  }
}

/** Every attempt repeats `sequence` and `content` unchanged. */
export class Append {
  retryState: RetryState | undefined;
  /** The `stream-next-offset` of a success. */
  offset: string | undefined;
  failure: { error: unknown } | undefined;
  /** Whether a predecessor was unacknowledged when it was submitted. */
  mayOvertake = false;
  /** The producer's following append. */
  next: Append | undefined;
  /** Until its submission, all of its values if it has several. */
  mergedValues: Content[] | undefined;
  /** Present if a caller waits for `offset`. */
  acknowledgement: Deferred<string> | undefined;

  constructor(
    readonly source: AppendSource,
    /** Absent in a renewal of the writer timeout, which has no content. */
    readonly sequence: number | undefined,
    public content: Content,
    /** The size of `content`, or of `mergedValues` once they are joined. */
    public byteCount: number,
    readonly closeReason: CloseReason | undefined,
    /** Called after `offset` or `failure` is set, with the headers of a success. */
    readonly listener: { handleResult(headers?: ResultHeaders): void },
  ) {}

  isBatchable(): boolean {
    const hasValidReason = this.closeReason === undefined || /^[a-z]{1,16}$/.test(this.closeReason);
    return this.source.linePrefix !== undefined && this.byteCount <= MAX_ITEM_BYTES && hasValidReason;
  }

  getMaxItemBytes(): number {
    return this.source.maxLineBytes + this.byteCount;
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
      ? { "Stream-Keep-Alive": "true" }
      : { ...source.headers, "Producer-Seq": `${sequence}`, ...closeHeaders };
  return {
    method: "POST",
    path: buildStreamPath(source.name),
    headers,
    body: encodeContents([content], byteCount),
  };
}

export function buildBatchRequest(appends: Append[]): HttpRequest {
  const parts: Content[] = [];
  let maxByteCount = 0;
  for (const append of appends) {
    const { source, sequence, content, byteCount, closeReason } = append;
    maxByteCount += append.getMaxItemBytes();
    if (sequence === undefined)
      parts.push(`{"stream":${JSON.stringify(source.name)},"stream-keep-alive":true`);
    else parts.push(source.linePrefix ?? "", `${sequence}`);
    if (closeReason) parts.push(`,"stream-closed":true,"stream-close-reason":"${closeReason}"`);
    parts.push(',"length":', `${byteCount}`, "}\n", content);
  }
  return { method: "POST", path: "/v1/batch", body: encodeContents(parts, maxByteCount) };
}

interface ResultLine {
  index: number;
  status: number;
  problem?: Problem;
  [headerName: string]: unknown;
}

/** The result of one item of a batch. Most need only their offset, so the line is parsed on demand. */
export class BatchResult implements ResultHeaders {
  readonly index: number;
  readonly isSuccess: boolean;
  readonly #offset: string | undefined;
  #line: ResultLine | undefined;

  constructor(private readonly text: string) {
    if (SUCCESS_PATTERN.test(text)) {
      // Capture groups would allocate an array for each result.
      const indexEnd = text.indexOf(",");
      const offsetStart = indexEnd + OFFSET_DISTANCE;
      this.index = Number(text.slice(INDEX_START, indexEnd));
      this.isSuccess = true;
      // A slice would keep the whole response alive for as long as the application keeps the offset.
      this.#offset = JSON.parse(text.slice(offsetStart - 1, text.indexOf('"', offsetStart) + 1));
    } else {
      this.index = this.#parseLine().index;
      this.isSuccess = this.#parseLine().status < 300;
    }
  }

  get(headerName: string): string | null {
    if (headerName === "stream-next-offset" && this.#offset) return this.#offset;
    const value = this.#parseLine()[headerName];
    return value === undefined ? null : `${value}`;
  }

  buildError(): ResponseError {
    const { index: _, status, problem, ...fields } = this.#parseLine();
    return buildResponseError(status, new Headers(fields as Record<string, string>), problem ?? {});
  }

  #parseLine(): ResultLine {
    this.#line ??= JSON.parse(this.text) as ResultLine;
    return this.#line;
  }
}
