/** Reads whose response has an end: catch-up reads and long-polls. They need no streaming of a response. */

import type { Attempt } from "./attempt.js";
import { completeBarriers } from "./barriers.js";
import type { Connection } from "./connection.js";
import type { HttpResponse } from "./http.js";
import { decodeBytes, decodeMessages, decodeText, type Payload, type RawChunk } from "./payloads.js";
import {
  buildStreamPath,
  type CloseReason,
  isJsonType,
  parseClosure,
  parseFirstOffset,
  parsePosition,
  parseStartOffset,
  rewindOffset,
} from "./protocol.js";

/** At most one of `offset`, `tailBytes` and `tailMessages` is allowed. */
export interface PageOptions {
  /** The start. Default: the first retained byte. */
  offset?: string | number | undefined;
  /** Starts at most this far before the end, at a whole character or message, but at least one. */
  tailBytes?: number | undefined;
  /** Starts this many messages before the end of a JSON stream. */
  tailMessages?: number | undefined;
  /** The end, such as another page's `firstOffset`. Default: the tail. */
  before?: string | number | undefined;
  /** Ends after at most this many bytes, or after one larger message. */
  maxBytes?: number | undefined;
  signal?: AbortSignal | undefined;
}

export interface Page<T> {
  data: T;
  /** The position of `data`. Pass it as `before` for the previous page. */
  firstOffset: string;
  /** The position after `data`. Pass it as `offset` for the next page, or to a reader. */
  offset: string;
  /** Whether `data` is not empty, and the stream retains bytes before it. */
  hasEarlierData: boolean;
  /** Whether the page reaches the tail. */
  isUpToDate: boolean;
  /** Set if the page reaches the end of a closed stream. */
  closeReason: CloseReason | undefined;
}

const MAX_CHARACTER_BYTES = 4;

const QUERY_NAMES: Record<string, string> = {
  offset: "offset",
  tailBytes: "tail_bytes",
  tailMessages: "tail_messages",
  before: "before",
  maxBytes: "max_bytes",
};

/** Reads the response to a request with a bound. A proxy can end an aborted body as if it were complete. */
export async function readRawChunk(response: HttpResponse, attempt: Attempt): Promise<RawChunk> {
  const { headers } = response;
  const { offset, closeReason } = parseClosure(headers);
  const body = await attempt.readBody(response);
  const byteCount =
    response.status === 204 ? 0 : parsePosition(offset) - parsePosition(parseFirstOffset(headers));
  const expectedCount = byteCount + Number(isJsonType(headers.get("content-type") ?? ""));
  if (byteCount > 0 && body.length !== expectedCount)
    throw new Error(`the response has ${body.length} bytes instead of ${expectedCount}`);
  return {
    payloads: byteCount > 0 ? [body] : [],
    offset,
    closeReason: headers.get("stream-closed") ? closeReason : undefined,
    isUpToDate: Boolean(headers.get("stream-up-to-date")),
  };
}

async function readPage<T>(
  connection: Connection,
  { signal, ...options }: PageOptions,
  decodePayloads: (payloads: Payload[], contentType: string) => T,
): Promise<Page<T>> {
  // With `before`, a node reports the first offset also if there is no other bound.
  const query: Record<string, string> = { before: "now" };
  for (const [optionName, value] of Object.entries(options)) {
    const queryName = QUERY_NAMES[optionName];
    // A misspelled bound would read the whole stream.
    if (!queryName) throw new TypeError(`a page has no option ${optionName}`);
    if (value !== undefined) query[queryName] = `${value}`;
  }
  await completeBarriers(connection, signal);
  const request = { method: "GET", path: buildStreamPath(connection.name), query, signal };
  return connection.runRequest(request, async (response, attempt) => {
    const { payloads, ...end } = await readRawChunk(response, attempt);
    const firstOffset = parseFirstOffset(response.headers);
    if (!end.closeReason) connection.recordFiniteRead(end.isUpToDate ? end.offset : undefined);
    const hasEarlierData = payloads.length > 0 && firstOffset !== parseStartOffset(response.headers);
    const data = decodePayloads(payloads, response.headers.get("content-type") ?? "");
    return { ...end, data, firstOffset, hasEarlierData };
  });
}

export function readBytePage(connection: Connection, options: PageOptions): Promise<Page<Uint8Array>> {
  return readPage(connection, options, decodeBytes);
}

const isContinuationByte = (byte: number) => (byte & 0xc0) === 0x80;

/** Returns the number of bytes at the start of `bytes` that can belong to an earlier character. */
function countContinuationBytes(bytes: Uint8Array): number {
  const prefix = bytes.subarray(0, MAX_CHARACTER_BYTES - 1);
  const index = prefix.findIndex((byte) => !isContinuationByte(byte));
  return index < 0 ? prefix.length : index;
}

/**
 * Leaves an incomplete last character to the next page, unless no later byte can continue it. A node aligns
 * `tailBytes` and `maxBytes` with characters only in `text/*` streams, so this does that for the other types.
 */
export async function readTextPage(connection: Connection, options: PageOptions): Promise<Page<string>> {
  const { tailBytes, maxBytes, before, signal } = options;
  const page = await readPage(connection, options, (payloads, contentType) => ({
    bytes: decodeBytes(payloads),
    isAligned: /^text\//i.test(contentType),
  }));
  const { isAligned, bytes: allBytes } = page.data;
  const skippedCount = !isAligned && tailBytes && page.hasEarlierData ? countContinuationBytes(allBytes) : 0;
  const bytes = allBytes.subarray(skippedCount);
  if (tailBytes && tailBytes < MAX_CHARACTER_BYTES && skippedCount > 0 && bytes.length === 0)
    return readTextPage(connection, { ...options, tailBytes: tailBytes + 1 });
  const firstOffset = rewindOffset(page.firstOffset, -skippedCount);
  let [data, remainder] = decodeText([bytes], page.closeReason !== undefined);
  if (remainder.length > 0 && !page.isUpToDate) {
    const [nextByte] = (await readBytePage(connection, { offset: page.offset, maxBytes: 1, signal })).data;
    if (!isContinuationByte(nextByte ?? 0x80)) [data, remainder] = decodeText([bytes], true);
    else if (!isAligned && !data && allBytes.length === maxBytes)
      return readTextPage(connection, { offset: firstOffset, maxBytes: bytes.length + 1, before, signal });
  }
  return { ...page, data, firstOffset, offset: rewindOffset(page.offset, remainder.length) };
}

export function readMessagePage<T>(connection: Connection, options: PageOptions): Promise<Page<T[]>> {
  return readPage(connection, options, decodeMessages<T>);
}
