/** An append, and its two wire forms: a request of its own, and an item of `POST /v1/batch`. */

import type { Connection } from "./connection.js";
import { type Content, encodeContents } from "./encoding.js";
import { buildResponseError, type Problem, type ResponseError } from "./errors.js";
import { buildCloseHeaders, buildStreamPath, type CloseReason, type ResultHeaders } from "./protocol.js";
import type { RetryState } from "./retry.js";
import type { RoutedStream } from "./routes.js";
import type { HttpRequest } from "./transport.js";

/** A node holds an append with this sequence number for 1 s, and then refuses it. */
export const UNREACHABLE_SEQUENCE = Number.MAX_SAFE_INTEGER;

/** A larger append is a request of its own. */
export const MAX_ITEM_BYTES = 256 * 1024;
/** An upper bound of an item's line without its `linePrefix`. */
const MAX_LINE_SUFFIX_BYTES = 128;

const textEncoder = new TextEncoder();
/** The length is known only after the content is encoded, so spaces reserve its digits. */
const LENGTH_FIELD = textEncoder.encode(`,"length":${" ".repeat(`${MAX_ITEM_BYTES}`.length)}}\n`);
const SUCCESS_PATTERN = /^\{"index":(\d+),"status":20[04],"stream-next-offset":"(\w+)"/;
/** Reused for every batch, which is encoded without interruption. */
let batchBuffer = new Uint8Array();

export interface ProducerIdentity {
  id: string;
  epoch: number;
}

/** What the appends of one producer have in common. */
export class AppendSource implements RoutedStream {
  readonly name: string;
  groupIndex: number | undefined;
  /** The number of its appends without a final result. */
  pendingCount = 0;
  readonly headers: Record<string, string>;
  /** The start of an item's line, or `undefined` if a header would encode or trim a value differently. */
  readonly linePrefix: Uint8Array | undefined;
  readonly maxLineBytes: number;

  constructor(
    readonly connection: Connection,
    readonly signal: AbortSignal,
    contentType: string,
    { id, epoch }: ProducerIdentity,
  ) {
    this.name = connection.name;
    this.groupIndex = connection.groupIndex;
    this.headers = { "Content-Type": contentType, "Producer-Id": `${id}`, "Producer-Epoch": `${epoch}` };
    const entries = Object.entries(this.headers);
    if (entries.every(([, value]) => /^[!-~]([ -~]*[!-~])?$/.test(value))) {
      const fields = Object.fromEntries(entries.map(([name, value]) => [name.toLowerCase(), value]));
      this.linePrefix = textEncoder.encode(
        `${JSON.stringify({ stream: this.name, ...fields }).slice(0, -1)},"producer-seq":`,
      );
    }
    this.maxLineBytes = (this.linePrefix?.length ?? 0) + MAX_LINE_SUFFIX_BYTES;
  }
}

/** Every attempt repeats `sequence` and `content` unchanged. */
export class Append {
  readonly startTime = performance.now();
  retryState: RetryState | undefined;
  /** The headers of a success, which include `stream-next-offset`. */
  headers: ResultHeaders | undefined;
  failure: { error: unknown } | undefined;
  /** Whether a predecessor was unacknowledged when it was submitted. */
  mayOvertake = false;

  constructor(
    readonly source: AppendSource,
    /** Absent in a renewal of the writer timeout, which has no content. */
    readonly sequence: number | undefined,
    readonly content: Content,
    /** An upper bound of the size of `content`. */
    readonly maxByteCount: number,
    readonly closeReason: CloseReason | undefined,
    /** Called after `headers` or `failure` is set. */
    readonly onResult: (append: Append) => void,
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
function writeInteger(position: number, value: number): number {
  const digits = `${value}`;
  for (let index = 0; index < digits.length; index++)
    batchBuffer[position + index] = digits.charCodeAt(index);
  return position + digits.length;
}

export function buildBatchRequest(appends: Append[]): HttpRequest {
  const maxByteCount = appends.reduce((byteCount, append) => byteCount + append.getMaxItemBytes(), 0);
  if (batchBuffer.length < maxByteCount) batchBuffer = new Uint8Array(2 * maxByteCount);
  let position = 0;
  for (const { source, sequence, content, closeReason } of appends) {
    if (sequence === undefined) {
      position = writeContent(position, `{"stream":${JSON.stringify(source.name)},"stream-keep-alive":true`);
    } else {
      position = writeInteger(writeContent(position, source.linePrefix ?? ""), sequence);
    }
    if (closeReason)
      position = writeContent(position, `,"stream-closed":true,"stream-close-reason":"${closeReason}"`);
    const contentStart = writeContent(position, LENGTH_FIELD);
    const contentEnd = writeContent(contentStart, content);
    writeInteger(position + ',"length":'.length, contentEnd - contentStart);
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
