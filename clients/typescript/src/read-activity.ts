/** When a node fails, all its readers reconnect. Idle readers wait, so that the active ones reconnect first. */

import { ResponseError } from "./errors.js";

const MIN_IDLE_TIME_MS = 10_000;
const MAX_RECONNECTION_DELAY_MS = 3000;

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
    const idleStartTime = performance.now() - MIN_IDLE_TIME_MS;
    const isIdle = (activity: ReadActivity) => activity.#dataTime <= idleStartTime;
    const hasDelay = !(error instanceof ResponseError) && connected.every(isIdle);
    const delayMs = hasDelay ? Math.random() * MAX_RECONNECTION_DELAY_MS : 0;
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
