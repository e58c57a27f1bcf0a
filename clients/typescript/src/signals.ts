/** Waits that an `AbortSignal` can end. */

/** `setTimeout` replaces a longer delay with 1 ms. */
export const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

/** The signals of React Native have neither `reason` nor `throwIfAborted`. */
export function getAbortReason(signal: AbortSignal | undefined): unknown {
  if (signal && "reason" in (signal as object)) return signal.reason;
  return Object.assign(new Error("the operation was aborted"), { name: "AbortError" });
}

export function throwIfAborted(signal: AbortSignal | undefined): void {
  if (signal?.aborted) throw getAbortReason(signal);
}

export function raceWithSignal<T>(operation: T | Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  return new Promise((resolve, reject) => {
    const rejectAborted = () => reject(getAbortReason(signal));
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

/** Starts a timer that does not keep a Node.js process running. */
export function startBackgroundTimer(callback: () => void, delayMs: number): void {
  const timer: unknown = setTimeout(callback, delayMs);
  (timer as { unref?: () => void }).unref?.();
}

export interface Deferred<T> {
  promise: Promise<T>;
  resolve(value: T): void;
  reject(reason: unknown): void;
}

/** `Promise.withResolvers`, which Node.js 20 lacks. */
export function createDeferred<T>(): Deferred<T> {
  let resolve!: Deferred<T>["resolve"];
  let reject!: Deferred<T>["reject"];
  const promise = new Promise<T>((resolvePromise, rejectPromise) => {
    resolve = resolvePromise;
    reject = rejectPromise;
  });
  return { promise, resolve, reject };
}

/**
 * Like an `AbortController` that follows `callerSignal`, but creates its `signal` only on demand. In Node.js 20,
 * creating a signal and listening to it cost as much as dozens of appends.
 */
export class Abortable {
  #abortion: { reason: unknown } | undefined;
  #handlers: Set<(reason: unknown) => void> | undefined;
  #signal: AbortSignal | undefined;

  constructor(protected readonly callerSignal?: AbortSignal | undefined) {}

  get signal(): AbortSignal {
    if (!this.#signal) {
      const controller = new AbortController();
      const { callerSignal } = this;
      const abortSignal = (reason: unknown) => {
        if (!("reason" in controller.signal)) Object.assign(controller.signal, { reason });
        controller.abort(reason);
      };
      if (callerSignal && !AbortSignal.any) {
        const forwardAbort = () => abortSignal(getAbortReason(callerSignal));
        if (callerSignal.aborted) forwardAbort();
        callerSignal.addEventListener("abort", forwardAbort);
        this.addAbortHandler(() => callerSignal.removeEventListener("abort", forwardAbort));
      }
      this.addAbortHandler(abortSignal);
      this.#signal =
        (callerSignal && AbortSignal.any?.([controller.signal, callerSignal])) ?? controller.signal;
    }
    return this.#signal;
  }

  isAborted(): boolean {
    return this.#abortion !== undefined || this.callerSignal?.aborted === true;
  }

  throwIfAborted(): void {
    if (this.isAborted()) throw this.signal.reason;
  }

  /** Only the first reason counts. */
  abort(reason: unknown): void {
    if (this.#abortion) return;
    this.#abortion = { reason: this.callerSignal?.aborted ? getAbortReason(this.callerSignal) : reason };
    for (const handler of this.#handlers ?? []) handler(this.#abortion.reason);
  }

  /** `handler` runs when `abort` is or has been called. It does not observe `callerSignal`. */
  addAbortHandler(handler: (reason: unknown) => void): void {
    this.#handlers ??= new Set();
    if (this.#abortion) handler(this.#abortion.reason);
    else this.#handlers.add(handler);
  }

  raceWithAbort<T>(operation: T | Promise<T>): Promise<T> {
    if (this.callerSignal) return raceWithSignal(operation, this.signal);
    const { promise, resolve, reject } = createDeferred<T>();
    this.addAbortHandler(reject);
    Promise.resolve(operation)
      .then(resolve, reject)
      .then(() => this.#handlers?.delete(reject));
    return promise;
  }
}
