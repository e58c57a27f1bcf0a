/**
 * All tabs of a site share six HTTP/1.1 connections to a host. Only a tab with one of four Web Locks keeps a response
 * open, which leaves two connections for other requests. The other tabs poll.
 */

import { IS_BROWSER } from "./runtime.js";
import { createDeferred } from "./signals.js";

const LOCK_NAMES = [0, 1, 2, 3].map((index) => `tailwater-live-read/${index}`);

export interface TabPermit {
  /** Aborted when another tab takes the permit. */
  readonly signal: AbortSignal;
  release(): void;
}

const users = new Set<object>();
let currentPermit: Promise<TabPermit | undefined> = Promise.resolve(undefined);

/** Where Web Locks are absent or refused, as in a sandboxed frame, every tab has a permit. */
function requestLock(name: string, options: LockOptions): Promise<TabPermit | undefined> {
  const [result, release] = [createDeferred<TabPermit | undefined>(), createDeferred<void>()];
  const loss = new AbortController();
  const permit = { signal: loss.signal, release: release.resolve };
  if (!IS_BROWSER || !globalThis.navigator?.locks) return Promise.resolve(permit);
  let isGranted = false;
  navigator.locks
    .request(name, options, (lock) => {
      isGranted = lock !== null;
      result.resolve(isGranted ? permit : undefined);
      return isGranted ? release.promise : undefined;
    })
    .catch(() => (isGranted ? loss.abort() : result.resolve(permit)));
  return result.promise;
}

async function requestPermit(): Promise<TabPermit | undefined> {
  for (const name of LOCK_NAMES) {
    const permit = await requestLock(name, { ifAvailable: true });
    if (permit) return permit;
  }
  const name = LOCK_NAMES[Math.floor(Math.random() * LOCK_NAMES.length)] ?? "";
  return globalThis.document?.hasFocus() ? requestLock(name, { steal: true }) : undefined;
}

/** Returns the tab's permit, if it has one or can get one. It keeps that until each `user` has released it. */
export function acquireTabPermit(user: object): Promise<TabPermit | undefined> {
  users.add(user);
  currentPermit = currentPermit.then((permit) =>
    permit?.signal.aborted === false ? permit : requestPermit(),
  );
  return currentPermit;
}

export function releaseTabPermit(user: object): void {
  if (users.delete(user) && users.size === 0)
    currentPermit = currentPermit.then((permit) => void permit?.release());
}
