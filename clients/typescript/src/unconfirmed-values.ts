/** `submit` returns before its value is stored. This logs the losses that no call of the application has reported. */

import type { AppendSource } from "./append.js";
import { process } from "./node-modules.js";
import { CAN_SHARE_WORK } from "./runtime.js";
import { startBackgroundTimer } from "./signals.js";

/** The time that the application has to learn of a failure from its next call. */
const REPORT_DELAY_MS = 10_000;

/** The running producers with unacknowledged values. Cloudflare's runtime ends one without notice, so it has none. */
export const unconfirmedSources = new Set<AppendSource>();
const unreportedFailures = new Set<() => void>();
let hasExitListener = false;

function reportAtExit(): void {
  for (const reportFailure of unreportedFailures) reportFailure();
  const [source] = unconfirmedSources;
  if (!source) return;
  console.error(
    `tailwater: the process exits while ${unconfirmedSources.size} producer(s), such as that of stream ` +
      `${JSON.stringify(source.name)}, have unacknowledged values; await their flush() or close() first`,
  );
}

export function addUnconfirmedSource(source: AppendSource): void {
  if (CAN_SHARE_WORK) unconfirmedSources.add(source);
  if (hasExitListener) return;
  hasExitListener = true;
  process?.on?.("exit", reportAtExit);
}

/** Logs the failure of a producer with unacknowledged values, unless the returned function is called in time. */
export function scheduleFailureReport(streamName: string, error: unknown): () => void {
  const reportFailure = () => {
    if (!unreportedFailures.delete(reportFailure)) return;
    const name = JSON.stringify(streamName);
    console.error(`tailwater: values that were submitted to stream ${name} may be lost: ${error}`);
  };
  unreportedFailures.add(reportFailure);
  startBackgroundTimer(reportFailure, REPORT_DELAY_MS);
  return () => unreportedFailures.delete(reportFailure);
}
