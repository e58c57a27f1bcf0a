/** The destinations of requests, with their health and their limits of concurrent requests. */

import { IdleTimeoutError } from "./attempt.js";
import { CAN_SHARE_WORK } from "./runtime.js";
import { getAbortReason, throwIfAborted } from "./signals.js";

/** The limits are separate, so that a burst of creations does not delay appends. */
const MAX_APPEND_REQUEST_COUNT = CAN_SHARE_WORK ? 32 : Number.POSITIVE_INFINITY;
const MAX_OTHER_REQUEST_COUNT = CAN_SHARE_WORK ? 64 : Number.POSITIVE_INFINITY;
/** Time for which failover prefers other endpoints to one that has failed. */
const FAILURE_PENALTY_MS = 10_000;
/** A group elects another leader after about this much silence. */
const MAX_BUSY_SILENCE_MS = 1000;

/**
 * Requests other than appends wait only behind those of their own class.
 *
 * - `producer`: what a running producer needs, and closures. A delay would let the writer timeout close the stream.
 * - `write`: other writes, with their lookups.
 * - `read`: pages and metadata, which can wait for the object store.
 * - `long-running`: a healthy node answers these slowly, so they have the longest idle timeout.
 */
export type RequestClass = "producer" | "write" | "read" | "long-running";

/** Grants permits in the order of the requests. */
export class Semaphore {
  readonly #waiters = new Set<() => void>();

  constructor(private availableCount: number) {}

  acquirePermit(signal?: AbortSignal): Promise<void> {
    return new Promise((resolve, reject) => {
      throwIfAborted(signal);
      if (this.availableCount > 0) {
        this.availableCount--;
        return resolve();
      }
      const cancelWait = () => {
        this.#waiters.delete(grantPermit);
        reject(getAbortReason(signal));
      };
      const grantPermit = () => {
        signal?.removeEventListener("abort", cancelWait);
        resolve();
      };
      signal?.addEventListener("abort", cancelWait);
      this.#waiters.add(grantPermit);
    });
  }

  releasePermit(): void {
    const [grantPermit] = this.#waiters;
    if (grantPermit) {
      this.#waiters.delete(grantPermit);
      grantPermit();
    } else {
      this.availableCount++;
    }
  }
}

/** A node, a load balancer, or the node that a load balancer selects for `routeKey`. */
export class Endpoint {
  readonly appendPermits = new Semaphore(MAX_APPEND_REQUEST_COUNT);
  readonly requestPermits: Record<RequestClass, Semaphore> = {
    producer: new Semaphore(MAX_OTHER_REQUEST_COUNT),
    write: new Semaphore(MAX_OTHER_REQUEST_COUNT),
    read: new Semaphore(MAX_OTHER_REQUEST_COUNT),
    "long-running": new Semaphore(MAX_OTHER_REQUEST_COUNT),
  };
  /** The last time at which it has acknowledged an append. */
  acknowledgementTime = Number.NEGATIVE_INFINITY;
  /** Whether the route map shows that its node is about to stop. It then gets every request but new live reads. */
  isDraining = false;
  /** The last failure of the endpoint as a whole. A successful response clears it. */
  failure: { time: number; error: unknown } | undefined;

  constructor(
    readonly url: string,
    readonly routeKey?: string,
  ) {}

  buildUrl(path: string, query: Record<string, string> | undefined): string {
    const parameters = this.routeKey ? { ...query, route: this.routeKey } : query;
    return `${this.url}${path}${parameters ? `?${new URLSearchParams(parameters)}` : ""}`;
  }

  /**
   * Whether `error` is a timeout at an endpoint that still commits appends. Other nodes would only forward the requests
   * to it. Other responses prove less, because a node without a quorum sends them too.
   */
  isBusy(error: unknown): boolean {
    return (
      error instanceof IdleTimeoutError && performance.now() - this.acknowledgementTime < MAX_BUSY_SILENCE_MS
    );
  }

  recordFailure(error: unknown): void {
    // The requests that were queued during a failure repeat its error.
    if (error !== this.failure?.error) this.failure = { time: performance.now(), error };
  }
}

export function normalizeUrl(endpoint: string): string {
  const url = new URL(endpoint);
  if (!/^https?:$/.test(url.protocol)) throw new TypeError(`endpoint ${endpoint} is not an HTTP URL`);
  return url.href.replace(/\/+$/, "");
}

/** The configured endpoints. Requests without a route use the current one until it fails. */
export class EndpointList {
  readonly all: Endpoint[];
  current: Endpoint;

  constructor(urls: readonly string[]) {
    this.all = urls.map((url) => new Endpoint(normalizeUrl(url)));
    const current = this.all[Math.floor(Math.random() * urls.length)];
    if (!current) throw new TypeError("endpoints must contain at least one URL");
    this.current = current;
  }

  sharesUrl(other: EndpointList): boolean {
    return this.all.some(({ url }) => other.all.some((endpoint) => endpoint.url === url));
  }

  /** Selects the next endpoint without a recent failure. Concurrent failures advance the list only once. */
  advanceFrom(endpoint: Endpoint): void {
    if (endpoint !== this.current) return;
    const index = this.all.indexOf(endpoint);
    const oldestTime = performance.now() - FAILURE_PENALTY_MS;
    const getFailureTime = ({ failure }: Endpoint) => Math.max(failure?.time ?? oldestTime, oldestTime);
    const others = [...this.all.slice(index + 1), ...this.all.slice(0, index)];
    this.current = others.sort((left, right) => getFailureTime(left) - getFailureTime(right))[0] ?? endpoint;
  }
}
