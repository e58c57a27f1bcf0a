/** Waits that an `AbortSignal` can end. */

export function raceWithSignal<T>(operation: T | Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  return new Promise((resolve, reject) => {
    const rejectAborted = () => reject(signal?.reason);
    if (signal?.aborted) rejectAborted();
    signal?.addEventListener("abort", rejectAborted);
    Promise.resolve(operation)
      .then(resolve, reject)
      .finally(() => signal?.removeEventListener("abort", rejectAborted));
  });
}

export async function sleep(delayMs: number, signal: AbortSignal | undefined): Promise<void> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const expiry = new Promise((resolve) => {
    timer = setTimeout(resolve, delayMs);
  });
  await raceWithSignal(expiry, signal).finally(() => clearTimeout(timer));
}
