/** The requests of a producer that has nothing to append, as during a tool call. */

import type { AppendSource } from "./append.js";
import type { Batcher } from "./batcher.js";
import { excludesAllAttempts, ResponseError, StreamClosedError } from "./errors.js";
import { getIncarnationId } from "./incarnation.js";
import {
  buildCloseHeaders,
  buildStreamPath,
  parseClosure,
  parseOffset,
  type ResultHeaders,
} from "./protocol.js";
import { CAN_SHARE_WORK } from "./runtime.js";
import { Abortable, startBackgroundTimer } from "./signals.js";

const MAX_PROBE_INTERVAL_MS = 1000;
const MIN_PROBES_PER_WRITER_TIMEOUT = 4;
/** Applies to the renewals during a slow append, if the handle has not created the stream. */
const ASSUMED_WRITER_TIMEOUT_SECONDS = 10;
/** Without renewals, probes end after this many in a row, so that an abandoned producer is freed. */
const MAX_PROBE_COUNT = 600;
/** The resolution of the checks' times, which are rounded down. */
const TICK_MS = 32;

/** The monitors of each client by the time of their next check. A timer for each would cost more than its check. */
const schedules = new WeakMap<Batcher, Map<number, IdleMonitor[]>>();

function scheduleCheck(batcher: Batcher, monitor: IdleMonitor, time: number): void {
  if (!CAN_SHARE_WORK) {
    startBackgroundTimer(() => monitor.checkActivity(), time - performance.now());
    return;
  }
  const schedule = schedules.get(batcher) ?? new Map<number, IdleMonitor[]>();
  const tickTime = time - (time % TICK_MS);
  if (schedule.get(tickTime)?.push(monitor)) return;
  const monitors = [monitor];
  schedules.set(batcher, schedule.set(tickTime, monitors));
  const runChecks = () => {
    schedule.delete(tickTime);
    for (const dueMonitor of monitors) dueMonitor.checkActivity();
  };
  startBackgroundTimer(runChecks, Math.max(0, Math.ceil(tickTime - performance.now())));
}

function rejectReplacement(source: AppendSource, headers: ResultHeaders): void {
  if (source.incarnation?.id !== getIncarnationId(parseOffset(headers)))
    throw new ResponseError(
      "stream_recreated",
      "the stream was deleted and created again",
      410,
      new Headers(),
    );
}

function rejectClosure(headers: ResultHeaders): void {
  if (!headers.get("stream-closed")) return;
  const { offset, closeReason } = parseClosure(headers);
  const closureHeaders = new Headers({ ...buildCloseHeaders(closeReason), "Stream-Next-Offset": offset });
  throw new StreamClosedError("stream_closed", "the stream is closed", 409, closureHeaders);
}

/** A probe is a renewal or a `HEAD` request. A closure aborts `source`, and so does a fence, which only a renewal reveals. */
export class IdleMonitor {
  readonly #startTime = Math.floor(performance.now());
  #lastProbeTime = this.#startTime;
  /** The time of the last append or probe when the next check was scheduled. */
  #knownActivityTime = 0;
  #probeCount = 0;
  #renewerCount = 0;
  #isClosureWatched = false;
  #isScheduled = false;
  readonly #stop = new Abortable();

  constructor(
    private readonly source: AppendSource,
    private readonly batcher: Batcher,
  ) {}

  /** Starts probes that do not renew the writer timeout. */
  watchClosure(): void {
    this.#isClosureWatched = true;
    this.#scheduleProbe();
  }

  /** Probes with renewals until the returned function is called. */
  startRenewals(): () => void {
    this.#renewerCount++;
    this.#scheduleProbe();
    return () => {
      this.#renewerCount--;
    };
  }

  stopProbes(): void {
    this.#stop.abort(null);
  }

  /** Sends a probe unless an append has been acknowledged since this check was scheduled. */
  checkActivity(): void {
    if (this.source.activityTime <= this.#knownActivityTime) {
      this.#lastProbeTime = Math.floor(performance.now());
      if (this.#needsProbes() && (this.source.pendingCount === 0 || this.#isAppendSlow())) {
        void this.#sendProbe().then(() => this.#scheduleNextProbe());
        return;
      }
    }
    this.#scheduleNextProbe();
  }

  /** Whether the writer timeout needs a renewal before the pending appends, such as a large upload, end. */
  #isAppendSlow(): boolean {
    const { activityTime, connection } = this.source;
    const writerTimeoutMs = 1000 * (connection.writerTimeoutSeconds ?? ASSUMED_WRITER_TIMEOUT_SECONDS);
    const idleTimeMs = performance.now() - Math.max(activityTime, this.#startTime);
    return this.#renewerCount > 0 && idleTimeMs >= writerTimeoutMs / MIN_PROBES_PER_WRITER_TIMEOUT;
  }

  #scheduleNextProbe(): void {
    this.#isScheduled = false;
    this.#scheduleProbe();
  }

  #needsProbes(): boolean {
    const isWatching = this.#isClosureWatched && this.#probeCount < MAX_PROBE_COUNT;
    return (this.#renewerCount > 0 || isWatching) && !this.#stop.isAborted() && !this.source.isAborted();
  }

  #scheduleProbe(): void {
    if (this.#isScheduled || !this.#needsProbes()) return;
    this.#isScheduled = true;
    this.#knownActivityTime = Math.max(this.source.activityTime, this.#lastProbeTime);
    const writerTimeoutMs = 1000 * (this.source.connection.writerTimeoutSeconds || Number.POSITIVE_INFINITY);
    const intervalMs = Math.min(MAX_PROBE_INTERVAL_MS, writerTimeoutMs / MIN_PROBES_PER_WRITER_TIMEOUT);
    scheduleCheck(this.batcher, this, this.#knownActivityTime + intervalMs);
  }

  async #sendProbe(): Promise<void> {
    const { source } = this;
    this.#probeCount++;
    source.onActivity = () => {
      source.onActivity = undefined;
      this.#probeCount = 0;
      this.#scheduleProbe();
    };
    try {
      if (this.#renewerCount > 0) {
        await this.batcher.sendKeepAlive(source);
      } else {
        await source.completeBinding();
        const request = { method: "HEAD", path: buildStreamPath(source.name), signal: this.#stop.signal };
        await source.connection.sendRequest({ ...request, requestClass: "producer" }, (headers) => {
          rejectReplacement(source, headers);
          rejectClosure(headers);
        });
      }
    } catch (error) {
      // An outage does not fail a producer that has nothing to append.
      if (!(error instanceof ResponseError) || this.#stop.isAborted()) return;
      // The stream of a producer without an incarnation may be created later.
      if (source.incarnation && excludesAllAttempts(error)) source.abort(error);
    }
  }
}
