/** Requests with failover, retries, idle timeouts and token refresh. */

import {
  FencedError,
  ResponseError,
  RetryTimeoutError,
  StreamClosedError,
  TailwaterError,
} from "./errors.js";
import { buildStreamPath } from "./protocol.js";

/**
 * Returns a new token for a stream. It is called before the stream's first request, and after each 401.
 * An error is retried like a network error, unless it is a `TailwaterError`.
 */
export type TokenProvider = (streamName: string, signal: AbortSignal) => string | Promise<string>;

export interface ClientOptions {
  /** Base URLs of nodes or load balancers, such as `http://127.0.0.1:4437`. */
  endpoints: readonly string[];
  token?: string | TokenProvider;
  /** Time after which a failing request is no longer retried. Default: 60 s. */
  retryTimeoutMs?: number;
  /** Time without received bytes after which a connection is replaced. Default: 30 s, or two SSE heartbeats. */
  idleTimeoutMs?: number;
  /** Called after each failed attempt that will be retried. */
  onRetry?: (error: unknown) => void;
  fetch?: typeof fetch;
}

export interface StreamRequest {
  method: string;
  query?: Record<string, string>;
  headers?: Record<string, string>;
  body?: Uint8Array<ArrayBuffer>;
  signal?: AbortSignal | undefined;
  retryTimeoutMs?: number | undefined;
}

const RETRYABLE_STATUSES = [408, 429, 502, 503, 504];
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1000;

/** The endpoints of a client. Requests use the current one until it fails. */
export class EndpointList {
  readonly urls: string[];
  currentIndex: number;

  constructor(endpoints: readonly string[]) {
    if (endpoints.length === 0) throw new TypeError("endpoints must contain at least one URL");
    this.urls = endpoints.map((endpoint) => {
      const url = new URL(endpoint);
      if (!/^https?:$/.test(url.protocol)) throw new TypeError(`endpoint ${endpoint} is not an HTTP URL`);
      return url.href.replace(/\/+$/, "");
    });
    this.currentIndex = Math.floor(Math.random() * endpoints.length);
  }

  /** Concurrent failures of one endpoint advance the list only once. */
  reportFailure(index: number): void {
    if (index === this.currentIndex) this.currentIndex = (index + 1) % this.urls.length;
  }
}

/** One HTTP exchange. It is aborted if a single wait exceeds `idleTimeoutMs`. */
export class Attempt {
  readonly #controller = new AbortController();
  readonly signal = this.#controller.signal;
  readonly #forwardAbort = () => this.#controller.abort(this.callerSignal?.reason);

  constructor(
    readonly endpointIndex: number,
    private readonly idleTimeoutMs: number,
    private readonly callerSignal: AbortSignal | undefined,
  ) {
    callerSignal?.throwIfAborted();
    callerSignal?.addEventListener("abort", this.#forwardAbort);
  }

  /** The timer runs only during this call, so a slow consumer does not cause a timeout. */
  async waitFor<T>(operation: T | Promise<T>): Promise<T> {
    const abortIdle = () => this.#controller.abort(new Error(`no data for ${this.idleTimeoutMs} ms`));
    const timer = setTimeout(abortIdle, this.idleTimeoutMs);
    try {
      return await raceWithSignal(operation, this.signal);
    } finally {
      clearTimeout(timer);
    }
  }

  release(): void {
    this.callerSignal?.removeEventListener("abort", this.#forwardAbort);
    this.#controller.abort();
  }
}

/** Consecutive failures of one operation. */
export class RetryState {
  failureCount = 0;
  retryAfterMs = 0;
  hasRefreshedToken = false;
  readonly startTime = performance.now();
}

/** Sends the requests of one stream, and caches its token. */
export class Connection {
  readonly #path: string;
  #token: string | undefined;

  constructor(
    private readonly name: string,
    private readonly endpoints: EndpointList,
    private readonly options: ClientOptions,
  ) {
    this.#path = buildStreamPath(name);
  }

  /** Repeats an idempotent `request` until it succeeds, and returns the result of `parseHeaders`. */
  async sendRequest<T>(request: StreamRequest, parseHeaders: (headers: Headers) => T): Promise<T> {
    const retryState = new RetryState();
    for (;;) {
      const attempt = this.startAttempt(request);
      try {
        const response = await this.fetchResponse(request, attempt);
        // Reading the empty body lets the connection be reused.
        await attempt.waitFor(response.arrayBuffer());
        return parseHeaders(response.headers);
      } catch (error) {
        await this.prepareRetry(error, request, attempt, retryState);
      } finally {
        attempt.release();
      }
    }
  }

  startAttempt({ signal }: StreamRequest): Attempt {
    return new Attempt(this.endpoints.currentIndex, this.options.idleTimeoutMs ?? 30_000, signal);
  }

  /** Returns a 2xx response, and throws otherwise. */
  async fetchResponse(request: StreamRequest, attempt: Attempt): Promise<Response> {
    const { token, fetch: sendFetch = fetch } = this.options;
    this.#token ??=
      typeof token === "function" ? await attempt.waitFor(token(this.name, attempt.signal)) : token;
    const query = request.query ? `?${new URLSearchParams(request.query)}` : "";
    const response = await attempt.waitFor(
      sendFetch(`${this.endpoints.urls[attempt.endpointIndex]}${this.#path}${query}`, {
        method: request.method,
        headers: { ...request.headers, ...(this.#token && { Authorization: `Bearer ${this.#token}` }) },
        body: request.body ?? null,
        signal: attempt.signal,
        // A followed redirect can turn an append into a successful GET.
        redirect: "error",
      }),
    );
    if (!response.ok) throw buildResponseError(response, await attempt.waitFor(response.text()));
    return response;
  }

  /** Throws if `error` is permanent. Otherwise selects the next endpoint or token, and waits if necessary. */
  async prepareRetry(error: unknown, request: StreamRequest, attempt: Attempt, state: RetryState) {
    attempt.release();
    request.signal?.throwIfAborted();
    if (error instanceof ResponseError && error.status === 401 && typeof this.options.token === "function") {
      this.#token = undefined;
      if (state.hasRefreshedToken) throw error;
      state.hasRefreshedToken = true;
      return;
    }
    if (error instanceof ResponseError && RETRYABLE_STATUSES.includes(error.status)) {
      state.retryAfterMs = Math.max(state.retryAfterMs, parseRetryAfterMs(error.headers));
    } else if (error instanceof TailwaterError) {
      throw error;
    }
    // A refreshed token can expire during an outage.
    state.hasRefreshedToken = false;
    this.endpoints.reportFailure(attempt.endpointIndex);
    const isOverload = error instanceof ResponseError && error.code === "overloaded";
    const delayMs = this.#takeRetryDelayMs(state, isOverload);
    const timeoutMs = request.retryTimeoutMs ?? this.options.retryTimeoutMs ?? 60_000;
    if (performance.now() + delayMs - state.startTime > timeoutMs)
      throw new RetryTimeoutError(timeoutMs, error);
    this.options.onRetry?.(error);
    if (delayMs > 0) await sleep(delayMs, request.signal);
  }

  /** There is no delay until every endpoint has failed, or one reports that the cluster is overloaded. */
  #takeRetryDelayMs(state: RetryState, isOverload: boolean): number {
    const roundCount = ++state.failureCount / this.endpoints.urls.length;
    if (!Number.isInteger(roundCount) && !isOverload) return 0;
    const backoffMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** (roundCount - 1));
    const delayMs = state.retryAfterMs * (1 + Math.random() / 2) + backoffMs * (0.5 + Math.random() / 2);
    state.retryAfterMs = 0;
    return delayMs;
  }
}

function parseRetryAfterMs(headers: Headers): number {
  const value = headers.get("Retry-After") ?? "";
  return (/^\d+$/.test(value) ? Number(value) * 1000 : Date.parse(value) - Date.now()) || 0;
}

function buildResponseError({ status, headers }: Response, body: string): ResponseError {
  const isProblem = headers.get("Content-Type") === "application/problem+json";
  const { code = "http_error", detail = `status ${status}` } = isProblem ? JSON.parse(body) : {};
  if (code === "stream_closed") return new StreamClosedError(code, detail, status, headers);
  if (code === "stale_epoch") return new FencedError(code, detail, status, headers);
  return new ResponseError(code, detail, status, headers);
}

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

async function sleep(delayMs: number, signal: AbortSignal | undefined): Promise<void> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const expiry = new Promise((resolve) => {
    timer = setTimeout(resolve, delayMs);
  });
  await raceWithSignal(expiry, signal).finally(() => clearTimeout(timer));
}
