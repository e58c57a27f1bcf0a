/** The choice among the kinds of live read. See journal/typescript-readers.md. */

import type { ClientOptions, LiveReadMode } from "./options.js";
import { CAN_SHARE_WORK, IS_BROWSER, isFetchBuffered } from "./runtime.js";

/** After this time the client tries events again, because the device may have changed its network. */
const LONG_POLL_PERIOD_MS = 300_000;
/** A single blocked event stream may have met an outage, which has ended before the next request. */
const MIN_BLOCKED_COUNT = 2;

export class LiveModeSelector {
  readonly #preferredMode: LiveReadMode;
  /** Set while the last finding is that event streams are blocked. */
  #longPollEndTime: number | undefined;

  constructor({ liveReadMode, fetch }: ClientOptions) {
    if (liveReadMode && !["sse", "shared", "long-poll"].includes(liveReadMode))
      throw new TypeError(`liveReadMode must be "sse", "shared" or "long-poll", but is ${liveReadMode}`);
    const canStream = fetch !== undefined || !isFetchBuffered();
    const mode = liveReadMode ?? (!canStream ? "long-poll" : IS_BROWSER ? "shared" : "sse");
    this.#preferredMode = mode === "shared" && !CAN_SHARE_WORK ? "sse" : mode;
  }

  selectMode(): LiveReadMode {
    return performance.now() < (this.#longPollEndTime ?? 0) ? "long-poll" : this.#preferredMode;
  }

  reportEvent(): void {
    this.#longPollEndTime = undefined;
  }

  /** For the `blockedCount`th time in a row, a reader has had no event, but an answer to its next catch-up read. */
  reportBlockedEvents(blockedCount: number): void {
    if (blockedCount >= MIN_BLOCKED_COUNT || this.#longPollEndTime !== undefined)
      this.#longPollEndTime = performance.now() + LONG_POLL_PERIOD_MS;
  }
}
