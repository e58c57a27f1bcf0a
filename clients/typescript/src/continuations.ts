/**
 * A producer that follows a read may continue the work of a process that has ended, whose last append can still arrive.
 * It therefore sends a barrier first, and checks whether the read has missed its first value. See docs/producers.md.
 */

import type { Append, AppendSource } from "./append.js";
import { buildBarrierRequest } from "./barriers.js";
import type { Connection } from "./connection.js";
import { encodeContents } from "./encoding.js";
import { hasErrorCode, TailwaterError } from "./errors.js";
import { fetchNameState, getIncarnationId, parseBarrierIndex } from "./incarnation.js";
import { readRawChunk } from "./pages.js";
import { decodeBytes } from "./payloads.js";
import {
  buildStreamPath,
  getStoredName,
  isJsonType,
  parseOffset,
  parsePosition,
  type ResultHeaders,
} from "./protocol.js";
import { watchSources } from "./unconfirmed-values.js";

const COMMA = ",".charCodeAt(0);
const JSON_FRAMING_BYTES = Array.from("[] \t\r\n", (character) => character.charCodeAt(0));
/** Each barrier costs every running producer a round trip, so an unbounded number would starve a distant one. */
const MAX_AUTOMATIC_BARRIER_INDEX = 32;

/** For each producer whose first value awaits its barrier, the comparison key of that value. */
const unsentKeys = new WeakMap<AppendSource, Uint8Array>();

/** Returns the check that must precede `append`, the first of its producer, or `undefined` if no read has preceded it. */
export function fenceAfterRead(append: Append): (() => Promise<void>) | undefined {
  const { source } = append;
  const read = source.connection.takeFiniteRead();
  if (!read) return undefined;
  const [name, { endpoints }] = [getStoredName(source.name), source.connection.transport];
  const key = buildComparisonKey(append);
  unsentKeys.set(source, key);
  // Their callers may have stopped waiting for them, and a barrier would only make them send their values again.
  const waitForOthers = watchSources(
    (other) =>
      other !== source &&
      getStoredName(other.name) === name &&
      mayShareIncarnation(source, other) &&
      other.connection.transport.endpoints.sharesUrl(endpoints) &&
      mayRepeatValues(key, other),
  );
  return async () => {
    try {
      await source.completeBinding();
      // Only the comparison needs their values.
      if (read.endOffset) await waitForOthers(source.signal);
      await excludeUnreadAppends(append, read.endOffset);
    } catch (error) {
      // The next producer may continue from the same read.
      source.connection.restoreFiniteRead(read.endOffset);
      throw error;
    } finally {
      unsentKeys.delete(source);
    }
  };
}

/** If one body repeats the start of another, then one key is a prefix of the other, in any JSON format. */
function buildComparisonKey({ source, content }: Append): Uint8Array {
  const body = encodeContents([content]);
  const isJson = isJsonType(source.headers["Content-Type"] ?? "");
  return isJson ? body.filter((byte) => !JSON_FRAMING_BYTES.includes(byte)) : body;
}

/**
 * A producer that has sent nothing stores its first value first, so only that can follow the read. Waiting for one with
 * another value would serialize concurrent continuations.
 */
function mayRepeatValues(key: Uint8Array, other: AppendSource): boolean {
  const otherKey = unsentKeys.get(other);
  return !otherKey || sharesStart(key, otherKey, false);
}

function mayShareIncarnation(first: AppendSource, second: AppendSource): boolean {
  return !first.incarnation || !second.incarnation || first.incarnation.id === second.incarnation.id;
}

async function excludeUnreadAppends(append: Append, endOffset: string | undefined): Promise<void> {
  const { source } = append;
  // The barrier index of the binding may be below that of the ended process.
  const { incarnation } = await fetchNameState(source.connection, source.name, source.signal, "producer");
  // The append reports the deletion.
  if (!incarnation || incarnation.id !== source.incarnation?.id) return;
  const adoptBarrier = (headers: ResultHeaders) => {
    const offset = parseOffset(headers);
    source.adoptBarrierIndex(parseBarrierIndex(headers) ?? 0);
    return offset;
  };
  // A repetition of the last barrier returns the tail, and excludes no further append.
  const isRepetition = incarnation.barrierIndex >= MAX_AUTOMATIC_BARRIER_INDEX;
  const barrierIndex = incarnation.barrierIndex - (isRepetition ? 1 : 0);
  const request = buildBarrierRequest(source.name, { ...incarnation, barrierIndex });
  const tailOffset = await source.connection.sendRequest(
    { ...request, signal: source.signal, requestClass: "producer" },
    adoptBarrier,
  );
  if (!endOffset || getIncarnationId(endOffset) !== incarnation.id) return;
  if (parsePosition(endOffset) >= parsePosition(tailOffset)) return;
  const storedBytes = await readBody(source.connection, endOffset, append);
  const isJson = isJsonType(source.headers["Content-Type"] ?? "");
  if (storedBytes.length > 0 && sharesStart(storedBytes, encodeContents([append.content]), isJson))
    throw new TailwaterError(
      "stale_read",
      `the producer's first value was stored after the read that ended at ${endOffset}; read again, and continue from there`,
    );
}

/** Returns about as many bytes after `offset` as `append` has, or none if they are trimmed. */
async function readBody(connection: Connection, offset: string, { source, byteCount }: Append) {
  const query = { offset, max_bytes: `${byteCount}` };
  const request = { method: "GET", path: buildStreamPath(source.name), query, signal: source.signal };
  try {
    return decodeBytes((await connection.runRequest(request, readRawChunk)).payloads);
  } catch (error) {
    if (!hasErrorCode(error, "offset_trimmed")) throw error;
    return new Uint8Array();
  }
}

/** Whether one body is a prefix of the other. JSON bodies are arrays, whose whole messages must be equal. */
function sharesStart(first: Uint8Array, second: Uint8Array, isJson: boolean): boolean {
  const [shorter, longer] = first.length < second.length ? [first, second] : [second, first];
  const isArrayEnd = (index: number) => isJson && index === shorter.length - 1 && longer[index] === COMMA;
  return shorter.every((byte, index) => byte === longer[index] || isArrayEnd(index));
}
