/**
 * The fences of failed producers. A node may store an unanswered append at any later time, so a read shows what
 * a failed producer has stored only after its epoch is fenced. All clients of the process share the pending
 * fences, because an application may replace its client after a failure.
 */

import type { Connection } from "./connection.js";
import { FencedError, isAbsentStream, ResponseError, StreamClosedError, TailwaterError } from "./errors.js";
import { fetchNameState, parseIncarnation } from "./incarnation.js";
import { buildStreamPath, getAddressableName, getStoredName, parseOffset } from "./protocol.js";
import { parseRetryAfterMs, RetryState } from "./retry.js";
import { SetMap } from "./set-map.js";
import { MAX_TIMER_DELAY_MS, startBackgroundTimer } from "./signals.js";
import type { HttpRequest, Transport } from "./transport.js";

const BACKGROUND_RETRY_INTERVAL_MS = 1000;

interface Fence {
  /** The failed producer's connection. */
  readonly connection: Connection;
  readonly request: HttpRequest;
  /** Set if every attempt of the append with this number was refused. A read then proceeds if no token allows the fence. */
  readonly refusedSequence: number | undefined;
  /** Whether a producer has found a copy of that append in the stream. */
  isCopyStored?: boolean;
}

const fencesByName = new SetMap<string, Fence>();
/** The fences without which a read has proceeded, until a producer finds no copy, or a read follows it. */
const skippedFences = new SetMap<string, Fence>();
/** The fences that each client sends in the background, one at a time. */
const backgroundQueues = new SetMap<Transport, Fence>();

export function startFence(connection: Connection, request: HttpRequest, refusedSequence?: number): void {
  const { name, transport } = connection;
  const fence = { connection, request, refusedSequence };
  fencesByName.addValue(getStoredName(name), fence);
  backgroundQueues.addValue(transport, fence);
  if (backgroundQueues.getValues(transport).size === 1) void sendBackgroundFences(transport);
}

export function hasPendingFences(name: string): boolean {
  return [fencesByName, skippedFences].some((fences) => fences.getValues(getStoredName(name)).size > 0);
}

/** Resolves when no failed producer of this process can append to the stream `name`. */
export async function completeFences(
  connection: Connection,
  signal?: AbortSignal,
  name = connection.name,
): Promise<void> {
  // The caller may be a listener of a producer's signal, which runs before the listener that starts the fence.
  await undefined;
  for (const fence of fencesByName.getValues(getStoredName(name))) {
    if (await isSameCluster(fence, connection, signal)) await completeFence(fence, connection, signal);
  }
}

/** Like `completeFences`, for a read. That includes each copy that has caused a `stale_read`. */
export async function prepareRead(connection: Connection, signal?: AbortSignal): Promise<void> {
  await completeFences(connection, signal);
  const storedName = getStoredName(connection.name);
  for (const fence of skippedFences.getValues(storedName)) {
    if (fence.isCopyStored && (await isSameCluster(fence, connection, signal)))
      skippedFences.deleteValue(storedName, fence);
  }
}

/** Like `completeFences`, for every stream whose stored name starts with `prefix`. */
export async function completePrefixFences(connection: Connection, prefix: string, signal?: AbortSignal) {
  await undefined;
  for (const name of fencesByName.getKeys()) {
    if (name.startsWith(prefix)) await completeFences(connection, signal, getAddressableName(name));
  }
}

async function completeFence(fence: Fence, connection: Connection, signal?: AbortSignal): Promise<void> {
  if (fence.refusedSequence !== undefined) return tryOptionalFence(fence, connection, signal);
  for (const sender of new Set([connection, fence.connection])) {
    try {
      return await sendFence(fence, sender, new RetryState(sender, signal), signal);
    } catch (error) {
      if (!(error instanceof ResponseError && error.status === 401)) throw error;
    }
  }
  // A node may have authenticated an attempt before its token expired.
  if (await hasIncarnationEnded(fence, connection, signal)) return;
  const detail = "a failed producer of this stream must be fenced first, with a token that allows writing";
  throw new ResponseError("fence_unauthorized", detail, 401, new Headers());
}

async function tryOptionalFence(fence: Fence, connection: Connection, signal?: AbortSignal): Promise<void> {
  try {
    await sendFence(fence, connection, new RetryState(connection, signal), signal);
  } catch (error) {
    if (!(error instanceof ResponseError)) throw error;
    // A single attempt, because the producer's endpoints or its token provider may have failed permanently.
    const retryState = new RetryState(fence.connection, signal, undefined, -1);
    await sendFence(fence, fence.connection, retryState, signal).catch(() => {
      signal?.throwIfAborted();
      skippedFences.addValue(getStoredName(fence.connection.name), fence);
    });
  }
}

/**
 * For a new producer, after `completeFences`. Throws `stale_read` if a read has skipped a fence, and a copy of
 * the refused append is stored: the caller may be about to repeat that value.
 */
export async function rejectStaleRead(connection: Connection, signal?: AbortSignal): Promise<void> {
  const storedName = getStoredName(connection.name);
  for (const fence of skippedFences.getValues(storedName)) {
    if (!(await isSameCluster(fence, connection, signal))) continue;
    // Unlike a read, a producer must not proceed without the fence.
    if (fencesByName.getValues(storedName).has(fence))
      await sendFence(fence, connection, new RetryState(connection, signal), signal);
    fence.isCopyStored = await probeFencedAppend(fence, connection, signal);
    const detail =
      "a failed producer's append may have been stored after the last read; read the stream again";
    if (fence.isCopyStored) throw new TailwaterError("stale_read", detail);
    skippedFences.deleteValue(storedName, fence);
  }
}

/** The fenced epoch stores nothing, and its refusal has an offset if the append is stored. */
async function probeFencedAppend(
  fence: Fence,
  connection: Connection,
  signal?: AbortSignal,
): Promise<boolean> {
  const { "Producer-Fence": _, ...producerHeaders } = fence.request.headers ?? {};
  const headers = { ...producerHeaders, "Producer-Seq": `${fence.refusedSequence}` };
  // This body is valid for every content type.
  const body = new TextEncoder().encode("0");
  try {
    await connection.sendRequest({ ...fence.request, headers, body, signal }, parseOffset);
    return true;
  } catch (error) {
    if (error instanceof FencedError) return error.headers.has("Stream-Next-Offset");
    if (error instanceof StreamClosedError || isAbsentStream(error)) return false;
    throw error;
  }
}

/** Whether the failed producer's incarnation is closed, deleted or replaced. */
async function hasIncarnationEnded(
  fence: Fence,
  connection: Connection,
  signal?: AbortSignal,
): Promise<boolean> {
  const incarnation = parseIncarnation(new Headers(fence.request.headers));
  try {
    return await connection.sendRequest(
      { method: "HEAD", path: buildStreamPath(fence.connection.name), signal },
      (headers) => Boolean(headers.get("stream-closed")) || parseIncarnation(headers) !== incarnation,
    );
  } catch (error) {
    if (isAbsentStream(error)) return true;
    throw error;
  }
}

async function sendFence(fence: Fence, sender: Connection, retryState: RetryState, signal?: AbortSignal) {
  try {
    await sender.sendRequest({ ...fence.request, signal, expectedStatus: 204 }, () => {}, retryState);
  } catch (error) {
    if (!isAbsentStream(error)) throw error;
  }
  fencesByName.deleteValue(getStoredName(fence.connection.name), fence);
}

/** In another cluster, `fence` could stop a healthy producer with the same identity. */
async function isSameCluster(fence: Fence, connection: Connection, signal?: AbortSignal): Promise<boolean> {
  const { endpoints, clusterId } = fence.connection.transport;
  const { transport } = connection;
  if (transport.endpoints.sharesUrl(endpoints)) return true;
  if (!transport.clusterId) await fetchNameState(connection, fence.connection.name, signal);
  return clusterId !== undefined && transport.clusterId === clusterId;
}

function getRetryDelayMs(error: unknown): number {
  const refusal = error instanceof Error ? error.cause : undefined;
  const retryAfterMs = refusal instanceof ResponseError ? parseRetryAfterMs(refusal.headers) : 0;
  return Math.min(Math.max(BACKGROUND_RETRY_INTERVAL_MS, retryAfterMs), MAX_TIMER_DELAY_MS);
}

async function sendBackgroundFences(transport: Transport): Promise<void> {
  for (const fence of backgroundQueues.getValues(transport)) {
    const { connection } = fence;
    try {
      // A single attempt, because the timers of retries would keep the process running.
      if (fencesByName.getValues(getStoredName(connection.name)).has(fence))
        await sendFence(fence, connection, new RetryState(connection, undefined, undefined, -1));
    } catch (error) {
      if (!(error instanceof ResponseError))
        return startBackgroundTimer(() => sendBackgroundFences(transport), getRetryDelayMs(error));
    }
    backgroundQueues.deleteValue(transport, fence);
  }
}
