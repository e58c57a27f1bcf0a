/** When a node fails, all its readers reconnect. Idle readers wait, so that the active ones reconnect first. */

import { ResponseError } from "./errors.js";

const MIN_IDLE_TIME_MS = 10_000;
/**
 * The longer a stream has been idle, the less likely it is to wake during a delay. The greatest delay is therefore the
 * idle time divided by this, within the two limits below.
 */
const IDLE_TIME_DIVISOR = 5;
const LOWEST_DELAY_LIMIT_MS = 3000;
const HIGHEST_DELAY_LIMIT_MS = 10_000;

/** The connection state of one live reader. */
export class ReadActivity {
  /** Set by an event or a page, and cleared by a failure or by the orderly end of an event stream. */
  isConnected = false;
  /** The time of the last stream bytes, or else of the reader's start. */
  #dataTime = performance.now();
  #reconnectionDelayMs = 0;

  /** Readers that share a connection get one delay, and none if any of them is active. */
  static recordFailure(activities: ReadActivity[], error: unknown): void {
    const connected = activities.filter(({ isConnected }) => isConnected);
    const dataTime = connected.reduce((time, activity) => Math.max(time, activity.#dataTime), -Infinity);
    const idleTimeMs = performance.now() - dataTime;
    const hasDelay = !(error instanceof ResponseError) && idleTimeMs >= MIN_IDLE_TIME_MS;
    const limitMs = Math.max(LOWEST_DELAY_LIMIT_MS, idleTimeMs / IDLE_TIME_DIVISOR);
    const delayMs = hasDelay ? Math.random() * Math.min(HIGHEST_DELAY_LIMIT_MS, limitMs) : 0;
    for (const activity of connected)
      [activity.isConnected, activity.#reconnectionDelayMs] = [false, delayMs];
  }

  recordEvent(hasData: boolean): void {
    this.isConnected = true;
    if (hasData) this.#dataTime = performance.now();
  }

  takeReconnectionDelayMs(): number {
    const delayMs = this.#reconnectionDelayMs;
    this.#reconnectionDelayMs = 0;
    return delayMs;
  }
}
