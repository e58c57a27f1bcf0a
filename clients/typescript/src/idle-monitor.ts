/** The requests of a producer that has nothing to append, as during a tool call. */

import type { AppendSource } from "./append.js";
import { ResponseError, StreamClosedError } from "./errors.js";
import { buildStreamPath } from "./protocol.js";

const PROBE_INTERVAL_MS = 1000;
/** Probes end after this many idle intervals, so that an abandoned producer is freed. */
const MAX_IDLE_INTERVAL_COUNT = 600;

function rejectClosure(headers: Headers): void {
  if (headers.has("Stream-Closed"))
    throw new StreamClosedError("stream_closed", "the stream is closed", 409, headers);
}

export class IdleMonitor {
  #idleIntervalCount = 0;
  #isClosureWatched = false;
  #isScheduled = false;
  readonly #stop = new AbortController();

  constructor(
    private readonly source: AppendSource,
    private readonly onFailure: (error: unknown) => void,
  ) {}

  recordActivity(): void {
    this.#idleIntervalCount = 0;
    this.#scheduleProbe();
  }

  /** Reports the stream's closure to `onFailure`, without renewing the writer timeout. */
  watchClosure(): void {
    this.#isClosureWatched = true;
    this.#scheduleProbe();
  }

  #needsProbes(): boolean {
    const isWatching = this.#isClosureWatched && this.#idleIntervalCount < MAX_IDLE_INTERVAL_COUNT;
    return isWatching && !this.#stop.signal.aborted && !this.source.signal.aborted;
  }

  stopProbes(): void {
    this.#stop.abort(null);
  }

  #scheduleProbe(): void {
    if (this.#isScheduled || !this.#needsProbes()) return;
    this.#isScheduled = true;
    const timer: unknown = setTimeout(async () => {
      const isIdle = this.#idleIntervalCount++ > 0 && this.source.pendingCount === 0;
      if (isIdle && this.#needsProbes()) await this.#sendProbe();
      this.#isScheduled = false;
      this.#scheduleProbe();
    }, PROBE_INTERVAL_MS);
    // In Node.js, probes alone must not keep the process running.
    (timer as { unref?: () => void }).unref?.();
  }

  async #sendProbe(): Promise<void> {
    const { connection, name } = this.source;
    try {
      const request = { method: "HEAD", path: buildStreamPath(name), signal: this.#stop.signal };
      await connection.sendRequest(request, rejectClosure);
    } catch (error) {
      // An outage does not fail a producer that has nothing to append.
      const isFinal = error instanceof ResponseError && [404, 409, 410].includes(error.status);
      if (isFinal && !this.#stop.signal.aborted) this.onFailure(error);
    }
  }
}
