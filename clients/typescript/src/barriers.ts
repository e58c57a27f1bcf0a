/**
 * Barriers, which exclude the unacknowledged attempts of failed producers. A node may store such an attempt at any
 * later time, so each read completes the stream's pending barriers first. All clients of the process share them,
 * because an application may replace its client after a failure.
 */

import type { Connection } from "./connection.js";
import { isAbsentStream, ResponseError } from "./errors.js";
import { fetchNameState, type Incarnation } from "./incarnation.js";
import { buildStreamPath, getAddressableName, getStoredName, parseOffset } from "./protocol.js";
import { parseRetryAfterMs, RetryState } from "./retry.js";
import { SetMap } from "./set-map.js";
import { MAX_TIMER_DELAY_MS, startBackgroundTimer } from "./signals.js";
import type { HttpRequest, Transport } from "./transport.js";

const BACKGROUND_RETRY_INTERVAL_MS = 1000;

interface PendingBarrier {
  /** The failed producer's connection. */
  readonly connection: Connection;
  /** Has the highest barrier index of the producer's attempts. */
  readonly incarnation: Incarnation;
}

const barriersByName = new SetMap<string, PendingBarrier>();
/** The barriers that each client sends in the background, one at a time. */
const backgroundQueues = new SetMap<Transport, PendingBarrier>();

/** Returns the request that excludes the attempts with the barrier index of `incarnation` or a lower one. */
export function buildBarrierRequest(name: string, { id, barrierIndex }: Incarnation): HttpRequest {
  const headers = { "Stream-Incarnation": id, "Stream-Barrier": `${barrierIndex + 1}` };
  return { method: "POST", path: buildStreamPath(name), headers };
}

export function startBarrier(connection: Connection, incarnation: Incarnation): void {
  const { name, transport } = connection;
  const barrier = { connection, incarnation };
  barriersByName.addValue(getStoredName(name), barrier);
  backgroundQueues.addValue(transport, barrier);
  if (backgroundQueues.getValues(transport).size === 1) void sendBackgroundBarriers(transport);
}

export function hasPendingBarriers(name: string): boolean {
  return barriersByName.getValues(getStoredName(name)).size > 0;
}

/** Resolves when no failed producer of this process can append to the stream `name`. */
export async function completeBarriers(
  connection: Connection,
  signal?: AbortSignal,
  name = connection.name,
): Promise<void> {
  // The caller may be a listener of a producer's signal, which runs before the listener that starts the barrier.
  await undefined;
  for (const barrier of barriersByName.getValues(getStoredName(name))) {
    if (!(await isSameCluster(barrier, connection, signal))) continue;
    const isComplete =
      (await trySendBarrier(barrier, connection, signal)) ||
      (await isRedundant(barrier, connection, signal)) ||
      (barrier.connection !== connection && (await trySendBarrier(barrier, barrier.connection, signal)));
    // A node may have authenticated an attempt before its token expired.
    const detail = "a failed producer of this stream must be fenced first, with a token that allows writing";
    if (!isComplete) throw new ResponseError("fence_unauthorized", detail, 401, new Headers());
    barriersByName.deleteValue(getStoredName(name), barrier);
  }
}

/** Like `completeBarriers`, for every stream whose stored name starts with `prefix`. */
export async function completePrefixBarriers(connection: Connection, prefix: string, signal?: AbortSignal) {
  await undefined;
  for (const name of barriersByName.getKeys()) {
    if (name.startsWith(prefix)) await completeBarriers(connection, signal, getAddressableName(name));
  }
}

/** Returns `false` if the token of `sender` does not allow the barrier. */
async function trySendBarrier(
  { connection, incarnation }: PendingBarrier,
  sender: Connection,
  signal?: AbortSignal,
  retryState?: RetryState,
): Promise<boolean> {
  try {
    await sender.sendRequest(
      { ...buildBarrierRequest(connection.name, incarnation), signal },
      parseOffset,
      retryState,
    );
  } catch (error) {
    if (error instanceof ResponseError && error.status === 401) return false;
    if (!isAbsentStream(error)) throw error;
  }
  return true;
}

/** Whether the failed producer's incarnation has had another barrier, or is closed, deleted or replaced. */
async function isRedundant(
  barrier: PendingBarrier,
  reader: Connection,
  signal?: AbortSignal,
): Promise<boolean> {
  const { name } = barrier.connection;
  const { incarnation } = await fetchNameState(reader, name, signal);
  if (
    incarnation?.id !== barrier.incarnation.id ||
    incarnation.barrierIndex > barrier.incarnation.barrierIndex
  )
    return true;
  try {
    const request = { method: "HEAD", path: buildStreamPath(name), signal };
    return await reader.sendRequest(request, (headers) => Boolean(headers.get("stream-closed")));
  } catch (error) {
    if (isAbsentStream(error)) return true;
    throw error;
  }
}

/** Another cluster can have a stream with the same name and incarnation. */
async function isSameCluster(
  barrier: PendingBarrier,
  reader: Connection,
  signal?: AbortSignal,
): Promise<boolean> {
  const { endpoints, clusterId } = barrier.connection.transport;
  const { transport } = reader;
  if (transport.endpoints.sharesUrl(endpoints)) return true;
  if (!transport.clusterId) await fetchNameState(reader, barrier.connection.name, signal);
  return clusterId !== undefined && transport.clusterId === clusterId;
}

function getRetryDelayMs(error: unknown): number {
  const refusal = error instanceof Error ? error.cause : undefined;
  const retryAfterMs = refusal instanceof ResponseError ? parseRetryAfterMs(refusal.headers) : 0;
  return Math.min(Math.max(BACKGROUND_RETRY_INTERVAL_MS, retryAfterMs), MAX_TIMER_DELAY_MS);
}

async function sendBackgroundBarriers(transport: Transport): Promise<void> {
  for (const barrier of backgroundQueues.getValues(transport)) {
    const { connection } = barrier;
    const storedName = getStoredName(connection.name);
    // A single attempt, because the timers of retries would keep the process running.
    const retryState = new RetryState(connection, undefined, -1);
    try {
      if (
        barriersByName.getValues(storedName).has(barrier) &&
        (await trySendBarrier(barrier, connection, undefined, retryState))
      )
        barriersByName.deleteValue(storedName, barrier);
    } catch (error) {
      if (!(error instanceof ResponseError))
        return startBackgroundTimer(() => sendBackgroundBarriers(transport), getRetryDelayMs(error));
    }
    backgroundQueues.deleteValue(transport, barrier);
  }
}
