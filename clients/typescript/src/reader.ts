/**
 * Reads over SSE. A data event is delivered only with its control event, which gives the offset after it,
 * so a connection can end at any byte without a loss or a repetition.
 */

import type { Attempt } from "./attempt.js";
import { completeBarriers } from "./barriers.js";
import type { Connection } from "./connection.js";
import { encodeContents } from "./encoding.js";
import { TailwaterError } from "./errors.js";
import type { HttpResponse } from "./http.js";
import { buildStreamPath, type CloseReason, type ResultHeaders, rewindOffset } from "./protocol.js";
import { RetryState } from "./retry.js";

const HEARTBEAT_INTERVAL_SECONDS = 2;

export interface ReadOptions {
  /** A saved `Chunk.offset`, a byte position, `"-1"` for the start (default) or `"now"` for the tail. */
  offset?: string | number | undefined;
  /** Whether to follow appends until the stream is closed (default), or to end at the current tail. */
  live?: boolean;
  signal?: AbortSignal | undefined;
}

export interface Chunk<T> {
  /** May be empty, in a chunk that only reports an offset or the closure. */
  data: T;
  /** The position after `data`. Save both together, and pass it as `offset` to continue. */
  offset: string;
  /** Set in the last chunk of a closed stream. */
  closeReason: CloseReason | undefined;
}

interface ControlEvent {
  streamNextOffset: string;
  upToDate?: boolean;
  streamClosed?: boolean;
  closeReason?: CloseReason;
}

/** Yields the payloads of the data events before each control event, with that event. */
async function* parseEvents(
  response: HttpResponse,
  attempt: Attempt,
): AsyncGenerator<[string[], ControlEvent]> {
  if (!response.headers.get("Content-Type")?.startsWith("text/event-stream")) {
    throw new Error("the response is not an event stream");
  }
  const readLines = attempt.createLineReader(response);
  let eventType = "";
  let dataLines: string[] = [];
  const payloads: string[] = [];
  for (let lines = await readLines(); lines; lines = await readLines()) {
    for (const line of lines) {
      if (line.startsWith("event:")) eventType = line.slice("event:".length).trim();
      if (line.startsWith("data:")) dataLines.push(line.slice("data:".length));
      if (line !== "") continue;
      if (eventType === "data") payloads.push(dataLines.join("\n"));
      if (eventType === "control") yield [payloads.splice(0), JSON.parse(dataLines.join("\n"))];
      eventType = "";
      dataLines = [];
    }
  }
}

/** Yields undecoded event payloads, and reconnects until the read is complete. */
async function* readPayloads(
  connection: Connection,
  { offset = "-1", live = true, signal }: ReadOptions,
  encodingQuery: Record<string, string>,
): AsyncGenerator<Chunk<string[]>> {
  const { transport } = connection;
  const query = {
    live: "sse",
    offset: `${offset}`,
    heartbeat: `${HEARTBEAT_INTERVAL_SECONDS}`,
    ...encodingQuery,
  };
  const request = { method: "GET", path: buildStreamPath(connection.name), query };
  await completeBarriers(connection, signal);
  let retryState = new RetryState(connection, signal);
  // A tail that has connected once outlasts any outage.
  const resetRetryState = () => {
    retryState = new RetryState(connection, signal, undefined, live ? Number.POSITIVE_INFINITY : undefined);
  };
  for (;;) {
    const endpoint = retryState.selectEndpoint();
    let attempt: Attempt | undefined;
    let hasProgress = false;
    try {
      await connection.loadToken(signal);
      attempt = transport.startAttempt(retryState.timeoutCount, 0, signal);
      const response = await transport.fetchResponse(endpoint, request, connection.token, attempt);
      const heartbeatTimeoutMs = Math.max(attempt.idleTimeoutMs, getHeartbeatTimeoutMs(response.headers));
      attempt.idleTimeoutMs = Math.min(heartbeatTimeoutMs, transport.maxIdleTimeoutMs);
      for await (const [data, control] of parseEvents(response, attempt)) {
        if (!hasProgress) retryState.reportSuccess();
        hasProgress = true;
        query.offset = control.streamNextOffset;
        const closeReason = control.streamClosed ? (control.closeReason ?? "completed") : undefined;
        signal?.throwIfAborted();
        yield { data, offset: query.offset, closeReason };
        if (closeReason || (!live && control.upToDate)) return;
      }
      if (!hasProgress) throw new Error("the event stream ended before its first control event");
      resetRetryState();
    } catch (error) {
      if (attempt) transport.recordError(endpoint, error, signal);
      attempt?.release();
      if (hasProgress) resetRetryState();
      await retryState.prepareRetry(error, endpoint);
    } finally {
      attempt?.release();
    }
  }
}

/** Allows for one lost heartbeat. A server that does not confirm the interval uses a longer one. */
function getHeartbeatTimeoutMs(headers: ResultHeaders): number {
  const intervalSeconds = Number(headers.get("Stream-Heartbeat-Interval")) || Number.POSITIVE_INFINITY;
  return (2 * intervalSeconds + 1) * 1000;
}

function decodeBase64(payload: string): Uint8Array {
  const characters = atob(payload);
  const bytes = new Uint8Array(characters.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = characters.charCodeAt(index);
  return bytes;
}

export async function* readBytes(
  connection: Connection,
  options: ReadOptions,
): AsyncGenerator<Chunk<Uint8Array>> {
  // Text events would turn CR into LF.
  for await (const chunk of readPayloads(connection, options, { encoding: "base64" })) {
    yield { ...chunk, data: encodeContents(chunk.data.map(decodeBase64)) };
  }
}

/** Returns the number of bytes at the end of `bytes` that start a UTF-8 character without completing it. */
function countIncompleteBytes(bytes: Uint8Array): number {
  for (let byteCount = 1; byteCount <= 3; byteCount++) {
    const byte = bytes.at(-byteCount) ?? 0;
    const leadingOneCount = Math.clz32(~(byte << 24));
    if (leadingOneCount !== 1) return leadingOneCount > byteCount ? byteCount : 0;
  }
  return 0;
}

export async function* readText(connection: Connection, options: ReadOptions): AsyncGenerator<Chunk<string>> {
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  let incompleteBytes = new Uint8Array();
  for await (const { data, offset, closeReason } of readBytes(connection, options)) {
    const bytes = encodeContents([incompleteBytes, data]);
    const endIndex = bytes.length - (closeReason ? 0 : countIncompleteBytes(bytes));
    incompleteBytes = bytes.slice(endIndex);
    const text = decoder.decode(bytes.subarray(0, endIndex));
    yield { data: text, offset: rewindOffset(offset, incompleteBytes.length), closeReason };
  }
}

function parseMessages<T>(payload: string): T[] {
  try {
    const messages: unknown = JSON.parse(payload);
    if (Array.isArray(messages)) return messages;
  } catch {
    // Reported below.
  }
  throw new TailwaterError("not_json_stream", "readMessages requires an application/json stream");
}

export async function* readMessages<T>(
  connection: Connection,
  options: ReadOptions,
): AsyncGenerator<Chunk<T[]>> {
  for await (const chunk of readPayloads(connection, options, {})) {
    yield { ...chunk, data: chunk.data.flatMap((payload) => parseMessages<T>(payload)) };
  }
}
