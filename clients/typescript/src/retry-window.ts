/**
 * Limits the bytes of the appends that are repeated after a timeout. On a slow link, they would share it and all time
 * out again. The limit follows the recently acknowledged bytes, so on a fast link it doubles in each round trip.
 */

import { type Append, MIN_UPLOAD_BYTES } from "./append.js";
import type { RetryState } from "./retry.js";
import { MAX_TIMER_DELAY_MS } from "./signals.js";

/** The time constant with which acknowledged bytes stop counting. It is below the timeout of any attempt. */
const DECAY_TIME_MS = 2000;
/** The approximate size of an append's headers. */
const APPEND_OVERHEAD_BYTES = 256;
/** Smaller appends are repeated at once. They share few requests, and even thousands have few bytes. */
export const MIN_WAITING_BYTES = 1024;
const MAX_SMALL_APPEND_BYTES = 4096;

const getRequestBytes = (append: Append) => append.byteCount + APPEND_OVERHEAD_BYTES;

class RetryWindow {
  /** The function that admits each waiting append, in the order of arrival. */
  readonly #waiters = new Map<Append, () => void>();
  readonly #admittedAppends = new Set<Append>();
  #admittedBytes = 0;
  /** The decaying sum of the acknowledged bytes, as of `#decayTime`. */
  #acknowledgedBytes = 0;
  #decayTime = 0;
  /** When an admitted append was last acknowledged. */
  #progressTime = 0;

  /**
   * Resolves when `append` may be sent. Its wait counts against the retry timeout of `state` only from the last
   * progress of its predecessors. At the end of that timeout, it gets a last attempt regardless of the limit.
   */
  waitForCapacity(append: Append, state: RetryState): Promise<void> {
    let countedTime = performance.now();
    let timer: ReturnType<typeof setTimeout> | undefined;
    const extendTimeout = () => {
      if (this.#progressTime <= countedTime) return false;
      state.extendTimeout(this.#progressTime - countedTime);
      countedTime = this.#progressTime;
      return true;
    };
    return new Promise((resolve) => {
      const admitAppend = () => {
        clearTimeout(timer);
        extendTimeout();
        this.#waiters.delete(append);
        this.#admittedAppends.add(append);
        this.#admittedBytes += getRequestBytes(append);
        resolve();
      };
      const startTimer = () => {
        const delayMs = Math.min(Math.max(0, state.getRemainingMs()), MAX_TIMER_DELAY_MS);
        timer = setTimeout(() => (extendTimeout() ? startTimer() : admitAppend()), delayMs);
      };
      startTimer();
      this.#waiters.set(append, admitAppend);
      this.#admitWaiters();
    });
  }

  /** Call it after each attempt of any append. */
  finishAttempt(append: Append): void {
    if (this.#admittedBytes === 0) return;
    if (append.result) this.#acknowledgedBytes = this.#decayAcknowledgedBytes() + getRequestBytes(append);
    if (this.#admittedAppends.delete(append)) {
      this.#admittedBytes -= getRequestBytes(append);
      if (append.result) this.#progressTime = performance.now();
    }
    this.#admitWaiters();
  }

  #decayAcknowledgedBytes(): number {
    const now = performance.now();
    this.#acknowledgedBytes *= Math.exp((this.#decayTime - now) / DECAY_TIME_MS);
    this.#decayTime = now;
    return this.#acknowledgedBytes;
  }

  #admitWaiters(): void {
    for (const [append, admitAppend] of this.#waiters) {
      const maxByteCount = MIN_UPLOAD_BYTES + this.#decayAcknowledgedBytes();
      if (this.#admittedBytes > 0 && this.#admittedBytes + getRequestBytes(append) > maxByteCount) return;
      admitAppend();
    }
  }
}

/** Each class of sizes has its own window, so that a small append does not wait for uploads. */
export class RetryWindows {
  readonly #smallWindow = new RetryWindow();
  readonly #mediumWindow = new RetryWindow();
  readonly #largeWindow = new RetryWindow();

  getWindow({ byteCount }: Append): RetryWindow {
    if (byteCount < MAX_SMALL_APPEND_BYTES) return this.#smallWindow;
    return byteCount < MIN_UPLOAD_BYTES ? this.#mediumWindow : this.#largeWindow;
  }
}
