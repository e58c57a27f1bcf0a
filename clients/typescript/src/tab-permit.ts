/**
 * All tabs of a site share six HTTP/1.1 connections to a host. Only a request with one of four Web Locks keeps its
 * response open, which leaves two connections for other requests. The others poll. A tab needs a lock for each of its
 * tokens, and it has two while a renewed token replaces an older one.
 */

import { IS_BROWSER } from "./runtime.js";
import { createDeferred } from "./signals.js";

const LOCK_NAMES = [0, 1, 2, 3].map((index) => `tailwater-live-read/${index}`);
/** A tab that has lost a lock takes none by force for this long. Under automation, all tabs can have the focus. */
const STEAL_DELAY_MS = 1000;

export interface TabPermit {
  /** Aborted when another tab takes the permit. */
  readonly signal: AbortSignal;
  release(): void;
}

const ownLockNames = new Set<string>();
let nextStealTime = 0;

/** Where Web Locks are absent or refused, as in a sandboxed frame, every request has a permit. */
function requestLock(name: string, options: LockOptions): Promise<TabPermit | undefined> {
  const [result, release] = [createDeferred<TabPermit | undefined>(), createDeferred<void>()];
  const loss = new AbortController();
  const permit = { signal: loss.signal, release: release.resolve };
  if (!IS_BROWSER || !globalThis.navigator?.locks) return Promise.resolve(permit);
  let isGranted = false;
  navigator.locks
    .request(name, options, (lock) => {
      isGranted = lock !== null;
      if (isGranted) ownLockNames.add(name);
      result.resolve(isGranted ? permit : undefined);
      return isGranted ? release.promise : undefined;
    })
    .finally(() => isGranted && ownLockNames.delete(name))
    .catch(() => {
      if (!isGranted) return result.resolve(permit);
      nextStealTime = performance.now() + STEAL_DELAY_MS;
      loss.abort();
    });
  return result.promise;
}

/** Returns a permit for one response, if one is free or this tab has the focus. */
export async function requestTabPermit(): Promise<TabPermit | undefined> {
  for (const name of LOCK_NAMES) {
    const permit = await requestLock(name, { ifAvailable: true });
    if (permit) return permit;
  }
  const otherNames = LOCK_NAMES.filter((name) => !ownLockNames.has(name));
  const name = otherNames[Math.floor(Math.random() * otherNames.length)];
  if (!name || !globalThis.document?.hasFocus() || performance.now() < nextStealTime) return undefined;
  return requestLock(name, { steal: true });
}
