/** `submit` returns before its value is stored. This reports the losses that no call of a producer has reported. */

import type { AppendSource } from "./append.js";
import { TailwaterError } from "./errors.js";
import { process } from "./node-modules.js";
import { CAN_SHARE_WORK } from "./runtime.js";
import { sleep, startBackgroundTimer } from "./signals.js";
import type { Transport } from "./transport.js";

/** The time that the application has to learn of a failure from its next call. */
const REPORT_DELAY_MS = 10_000;
const POLL_INTERVAL_MS = 10;

/** The running producers with unacknowledged values. Cloudflare's runtime ends one without notice, so it has none. */
export const unconfirmedSources = new Set<AppendSource>();
/** The producers that have failed with unacknowledged values, and their errors. */
export const unreportedFailures = new Map<AppendSource, unknown>();
let hasExitListener = false;

function describeFailure(source: AppendSource): string {
  const name = JSON.stringify(source.name);
  return `values that were submitted to stream ${name} may be lost: ${unreportedFailures.get(source)}`;
}

function logFailure(source: AppendSource): void {
  if (unreportedFailures.has(source)) console.error(`tailwater: ${describeFailure(source)}`);
  unreportedFailures.delete(source);
}

function logAtExit(): void {
  for (const source of unreportedFailures.keys()) logFailure(source);
  const [source] = unconfirmedSources;
  if (!source) return;
  console.error(
    `tailwater: the process exits while ${unconfirmedSources.size} producer(s), such as that of stream ` +
      `${JSON.stringify(source.name)}, have unacknowledged values; await the client's flush() first`,
  );
}

export function addUnconfirmedSource(source: AppendSource): void {
  if (CAN_SHARE_WORK) unconfirmedSources.add(source);
  if (hasExitListener) return;
  hasExitListener = true;
  process?.on?.("exit", logAtExit);
}

/** Logs `error` unless `source` is removed from `unreportedFailures` in time. */
export function addUnreportedFailure(source: AppendSource, error: unknown): void {
  unreportedFailures.set(source, error);
  startBackgroundTimer(() => logFailure(source), REPORT_DELAY_MS);
}

/** Returns a function that waits until each producer has stored its present values, has failed, or is not selected. */
export function watchSources(
  isSelected: (source: AppendSource) => boolean,
): (signal?: AbortSignal) => Promise<void> {
  const targets = [...unconfirmedSources]
    .filter(isSelected)
    .map((source) => [source, source.appendCount] as const);
  return async (signal) => {
    for (const [source, appendCount] of targets)
      while (isSelected(source) && !source.isAborted() && source.acknowledgedCount < appendCount)
        await sleep(POLL_INTERVAL_MS, signal);
  };
}

export async function flushProducers(transport: Transport, signal: AbortSignal | undefined): Promise<void> {
  if (!CAN_SHARE_WORK)
    throw new TypeError("in Cloudflare's runtime, each request must flush its own producers");
  const isOwn = (source: AppendSource) => source.connection.transport === transport;
  await watchSources(isOwn)(signal);
  const sources = [...unreportedFailures.keys()].filter(isOwn);
  if (!sources[0]) return;
  const options = { cause: unreportedFailures.get(sources[0]) };
  const error = new TailwaterError("values_not_stored", sources.map(describeFailure).join("; "), options);
  for (const source of sources) unreportedFailures.delete(source);
  throw error;
}
