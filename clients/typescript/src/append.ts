/** An append, and its two wire forms: a request of its own, and an item of `POST /v1/batch`. */

import type { Connection } from "./connection.js";
import { type Content, encodeContents } from "./encoding.js";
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

const textEncoder = new TextEncoder();
/** The length is known only after the content is encoded, so spaces reserve its digits. */
const LENGTH_FIELD = [',"length":', " ".repeat(`${MAX_ITEM_BYTES}`.length), "}\n"].join("");
const SUCCESS_PATTERN = /^\{"index":(\d+),"status":20[04],"stream-next-offset":"(\w+)"/;
/** Reused for every batch, which is encoded without interruption. */
let batchBuffer = new Uint8Array();

export interface ProducerIdentity {
  id: string;
  epoch: number;
}

/** Returns JSON that consists of ASCII characters. */
function quoteText(text: string): string {
  const escapeCodeUnit = (unit: string) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return JSON.stringify(text).replace(/[\u0080-\uffff]/g, escapeCodeUnit);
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
  /** The start of an item's line in ASCII, or `undefined` if a header would encode or trim a value differently. */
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
      this.linePrefix = [`{"stream":${quoteText(this.name)}`, ...fields, '"producer-seq":'].join();
    }
    this.maxLineBytes = (this.linePrefix?.length ?? 0) + MAX_LINE_SUFFIX_BYTES;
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
    /** An upper bound of the size of `content`. */
    public maxByteCount: number,
    readonly closeReason: CloseReason | undefined,
    /** Called after `offset` or `failure` is set, with the headers of a success. */
    readonly listener: { handleResult(headers?: ResultHeaders): void },
  ) {}

  isBatchable(): boolean {
    const hasValidReason = this.closeReason === undefined || /^[a-z]{1,16}$/.test(this.closeReason);
    return this.source.linePrefix !== undefined && this.maxByteCount <= MAX_ITEM_BYTES && hasValidReason;
  }

  getMaxItemBytes(): number {
    return this.source.maxLineBytes + this.maxByteCount;
  }
}

export function buildSingleRequest({ source, sequence, content, closeReason }: Append): HttpRequest {
  const closeHeaders = closeReason && buildCloseHeaders(closeReason);
  const headers: Record<string, string> =
    sequence === undefined
      ? { "Stream-Keep-Alive": "true" }
      : { ...source.headers, "Producer-Seq": `${sequence}`, ...closeHeaders };
  return { method: "POST", path: buildStreamPath(source.name), headers, body: encodeContents([content]) };
}

/** Returns the position after `content` in `batchBuffer`. */
function writeContent(position: number, content: Content): number {
  if (typeof content === "string")
    return position + textEncoder.encodeInto(content, batchBuffer.subarray(position)).written;
  batchBuffer.set(content, position);
  return position + content.length;
}

/** Like `writeContent`, without the cost of a call to the encoder. */
function writeAscii(position: number, text: string): number {
  const buffer = batchBuffer;
  for (let index = 0; index < text.length; index++) buffer[position + index] = text.charCodeAt(index);
  return position + text.length;
}

export function buildBatchRequest(appends: Append[]): HttpRequest {
  const maxByteCount = appends.reduce((byteCount, append) => byteCount + append.getMaxItemBytes(), 0);
  if (batchBuffer.length < maxByteCount) batchBuffer = new Uint8Array(2 * maxByteCount);
  let position = 0;
  for (const { source, sequence, content, closeReason } of appends) {
    if (sequence === undefined) {
      position = writeContent(position, `{"stream":${JSON.stringify(source.name)},"stream-keep-alive":true`);
    } else {
      position = writeAscii(writeAscii(position, source.linePrefix ?? ""), `${sequence}`);
    }
    if (closeReason)
      position = writeContent(position, `,"stream-closed":true,"stream-close-reason":"${closeReason}"`);
    const contentStart = writeAscii(position, LENGTH_FIELD);
    const contentEnd = writeContent(contentStart, content);
    writeAscii(position + ',"length":'.length, `${contentEnd - contentStart}`);
    position = contentEnd;
  }
  return { method: "POST", path: "/v1/batch", body: batchBuffer.slice(0, position) };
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
    const match = SUCCESS_PATTERN.exec(text);
    this.index = match ? Number(match[1]) : this.#parseLine().index;
    this.isSuccess = match !== null || this.#parseLine().status < 300;
    this.#offset = match?.[2];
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
