/** The wire format of `POST /v1/batch`. */

import type { Append } from "./append.js";
import { type Content, encodeContents } from "./encoding.js";
import { buildResponseError, type Problem, type ResponseError } from "./errors.js";
import { formatOffset, OFFSET_DIGIT_COUNT, type ResultHeaders } from "./protocol.js";
import type { HttpRequest } from "./transport.js";

/** The server's limit. */
const MAX_ITEM_COUNT = 1000;
/** A node delays a larger batch as bulk work, so that a backlog would never end. */
const MAX_BATCH_BYTES = 512 * 1024;
/** From this size, a batch is worth a packet of its own. */
const EFFICIENT_BATCH_BYTES = 8 * 1024;
/** An upper bound of an item's line without its `linePrefix`. */
const MAX_LINE_SUFFIX_BYTES = 144;
/** V8 maps new pages for each string above 128 KiB, and unmaps them afterwards. */
const MAX_JOINED_BYTES = 32 * 1024;

/** The appends of one request. Each is encoded on arrival, while its producer is still in the CPU's cache. */
export class Batch {
  readonly appends: Append[] = [];
  /** The largest `timeoutCount` of its appends. */
  timeoutCount = 0;
  #maxByteCount = 0;
  readonly #contents: Content[] = [];
  #textParts: (string | number)[] = [];
  #joinedByteCount = 0;

  /** Returns `false`, without any effect, if the batch has no capacity for `append`. */
  addAppend(append: Append): boolean {
    const { source, sequence, content, byteCount, closeReason } = append;
    const maxByteCount = this.#maxByteCount + source.linePrefixBytes + MAX_LINE_SUFFIX_BYTES + byteCount;
    const itemCount = this.appends.length;
    if (itemCount === MAX_ITEM_COUNT || (itemCount > 0 && maxByteCount > MAX_BATCH_BYTES)) return false;
    this.appends.push(append);
    this.#maxByteCount = maxByteCount;
    this.timeoutCount = Math.max(this.timeoutCount, append.getTimeoutCount());
    const parts = this.#textParts;
    if (sequence === undefined) parts.push(source.linePrefix ?? "", ',"stream-keep-alive":true');
    else parts.push(source.linePrefix ?? "", ',"producer-seq":', sequence);
    if (closeReason) parts.push(`,"stream-closed":true,"stream-close-reason":"${closeReason}"`);
    parts.push(',"length":', byteCount, "}\n");
    if (typeof content === "string") {
      parts.push(content);
      if (maxByteCount - this.#joinedByteCount > MAX_JOINED_BYTES) this.#joinTextParts();
    } else {
      this.#joinTextParts();
      this.#contents.push(content);
    }
    return true;
  }

  isSmall(): boolean {
    return this.#maxByteCount < EFFICIENT_BATCH_BYTES;
  }

  buildRequest(): HttpRequest {
    this.#joinTextParts();
    const body = encodeContents(this.#contents.splice(0), this.#maxByteCount);
    return { method: "POST", path: "/v1/batch", body };
  }

  #joinTextParts(): void {
    this.#contents.push(this.#textParts.join(""));
    this.#textParts = [];
    this.#joinedByteCount = this.#maxByteCount;
  }
}

const NEWLINE = 0x0a;
const DIGIT_ZERO = 0x30;
const textDecoder = new TextDecoder();
const encodeText = (text: string) => new TextEncoder().encode(text);
const INDEX_PREFIX = encodeText('{"index":');
const OFFSET_PREFIX = encodeText(',"status":200,"stream-next-offset":"');
const OFFSET_SEPARATOR = encodeText("_");
const OFFSET_SUFFIX = encodeText('"');
const ROUTE_PREFIX = encodeText('"stream-route":');

function matchesBytes(bytes: Uint8Array, start: number, expectedBytes: Uint8Array): boolean {
  for (let index = 0; index < expectedBytes.length; index++) {
    if (bytes[start + index] !== expectedBytes[index]) return false;
  }
  return true;
}

/** Returns -1 unless the bytes from `start` to `end` are the decimal digits of a safe integer. */
function parseDigits(bytes: Uint8Array, start: number, end: number): number {
  let value = 0;
  for (let index = start; index < end; index++) {
    const digit = (bytes[index] ?? 0) - DIGIT_ZERO;
    if (digit < 0 || digit > 9) return -1;
    value = value * 10 + digit;
  }
  return start < end && value <= Number.MAX_SAFE_INTEGER ? value : -1;
}

/** Returns `bytes.length` if `byte` is absent. For short distances, this is faster than `indexOf`. */
function findByte(bytes: Uint8Array, start: number, byte: number): number {
  let index = start;
  while (index < bytes.length && bytes[index] !== byte) index++;
  return index;
}

interface ResultLine {
  index: number;
  status: number;
  problem?: Problem;
  [headerName: string]: unknown;
}

/**
 * The result of one item. Most need only their index and offset, which a node writes first, so the rest of the
 * line is parsed on demand.
 */
export class BatchResult implements ResultHeaders {
  /** The index of the line's terminator in `bytes`, or `bytes.length` if the line is incomplete. */
  readonly end: number;
  /** The parts of the offset. `position` is -1 unless the line starts like a node's result with status 200. */
  readonly incarnation: number = -1;
  readonly position: number = -1;
  readonly #index: number = -1;
  #line: ResultLine | undefined;

  constructor(
    private readonly bytes: Uint8Array,
    private readonly start: number,
  ) {
    const indexStart = start + INDEX_PREFIX.length;
    const indexEnd = findByte(bytes, indexStart, OFFSET_PREFIX[0] as number);
    const incarnationStart = indexEnd + OFFSET_PREFIX.length;
    const positionStart = incarnationStart + OFFSET_DIGIT_COUNT + 1;
    const positionEnd = positionStart + OFFSET_DIGIT_COUNT;
    if (
      positionEnd < bytes.length &&
      matchesBytes(bytes, start, INDEX_PREFIX) &&
      matchesBytes(bytes, indexEnd, OFFSET_PREFIX) &&
      matchesBytes(bytes, positionStart - 1, OFFSET_SEPARATOR) &&
      matchesBytes(bytes, positionEnd, OFFSET_SUFFIX)
    ) {
      this.#index = parseDigits(bytes, indexStart, indexEnd);
      this.incarnation = parseDigits(bytes, incarnationStart, positionStart - 1);
      if (this.#index >= 0 && this.incarnation >= 0)
        this.position = parseDigits(bytes, positionStart, positionEnd);
    }
    this.end = findByte(bytes, this.hasOffsetParts() ? positionEnd : start, NEWLINE);
  }

  hasOffsetParts(): boolean {
    return this.position >= 0;
  }

  getIndex(): number {
    return this.hasOffsetParts() ? this.#index : this.#parseLine().index;
  }

  isSuccess(): boolean {
    return this.hasOffsetParts() || this.#parseLine().status < 300;
  }

  get(headerName: string): string | null {
    if (headerName === "stream-next-offset" && this.hasOffsetParts())
      return formatOffset(this.incarnation, this.position);
    if (headerName === "stream-route" && this.hasOffsetParts() && !this.#endsWithRoute()) return null;
    const value = this.#parseLine()[headerName];
    return value === undefined ? null : `${value}`;
  }

  buildError(): ResponseError {
    const { index: _, status, problem, ...fields } = this.#parseLine();
    return buildResponseError(status, new Headers(fields as Record<string, string>), problem ?? {});
  }

  /** A node writes `stream-route` only if it has forwarded the item, and last unless the stream is closed. */
  #endsWithRoute(): boolean {
    const valueStart = this.bytes.lastIndexOf(OFFSET_SUFFIX[0] as number, this.end - '"}\n'.length);
    return matchesBytes(this.bytes, valueStart - ROUTE_PREFIX.length, ROUTE_PREFIX);
  }

  #parseLine(): ResultLine {
    this.#line ??= JSON.parse(textDecoder.decode(this.bytes.subarray(this.start, this.end))) as ResultLine;
    return this.#line;
  }
}

/** Splits the body of a batch's response into results. */
export class BatchResultParser {
  #partialLine: Uint8Array | undefined;

  parseChunk(chunk: Uint8Array): BatchResult[] {
    const bytes = this.#partialLine ? encodeContents([this.#partialLine, chunk]) : chunk;
    const results: BatchResult[] = [];
    let start = 0;
    while (start < bytes.length) {
      const result = new BatchResult(bytes, start);
      if (result.end === bytes.length) break;
      results.push(result);
      start = result.end + 1;
    }
    this.#partialLine = start < bytes.length ? bytes.subarray(start) : undefined;
    return results;
  }
}
