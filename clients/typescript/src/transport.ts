/** Single HTTP exchanges, and the state that all requests of a client share. */

import { Attempt } from "./attempt.js";
import { type Endpoint, EndpointList, type Semaphore } from "./endpoints.js";
import { buildResponseError, isNetworkError, ResponseError } from "./errors.js";
import { type HttpOptions, type HttpResponse, normalizeHeaderValue, sendWithFetch } from "./http.js";
import { LiveModeSelector } from "./live-mode.js";
import { canUseNodeHttp, mustBypassProxy, sendWithNodeHttp } from "./node-http.js";
import { loadNodeModule } from "./node-modules.js";
import { type ClientOptions, type ConnectionState, DEFAULT_IDLE_TIMEOUT_MS } from "./options.js";
import { buildSegmentCountHeader } from "./protocol.js";
import { RecentMap } from "./recent-map.js";
import { ResumeTicket } from "./resume-tickets.js";
import { RouteTable } from "./routes.js";
import { IS_BROWSER, IS_WORKERD, isFetchBuffered } from "./runtime.js";
import { SetMap } from "./set-map.js";
import { SharedReads } from "./shared-reads.js";
import { raceWithSignal } from "./signals.js";

export interface HttpRequest {
  method: string;
  path: string;
  query?: Record<string, string>;
  headers?: Record<string, string>;
  body?: Uint8Array<ArrayBuffer>;
  /** For a read. It belongs to the token of the request. */
  ticket?: ResumeTicket | undefined;
}

/** Above the longest pause of a leader change, and the 1 s for which a node holds an out-of-order append. */
const MIN_IDLE_TIMEOUT_MS = 2500;
/** The first attempt allows for an upload at this rate, because `fetch` reports no upload progress. */
export const UPLOAD_BYTES_PER_MS = 100;
const MAX_UPLOAD_FACTOR = 8;
/** The growth of a buffered download's timeout. The aborted attempts then take less than the successful one may. */
const DOWNLOAD_FACTOR = 4;
const BUSY_REQUEST_COUNT = 8;
/** The number of event streams that open in one iteration of the event loop of Node.js. */
const OPENING_BATCH_SIZE = 128;
const MAX_RECENT_READ_COUNT = 4096;
/** A stream's handle keeps its own ticket, so this only limits which tickets a new handle can find. */
const MAX_RECENT_TOKEN_COUNT = 256;
/** A browser reports every redirect as 0. */
const REDIRECT_STATUSES = [0, 301, 302, 303, 307, 308];
/** Error codes that concern the responding node, and not the stream's group or the cluster. */
const ENDPOINT_ERROR_CODES = ["not_ready", "not_initialized", "shutting_down"];

function isEndpointFailure(error: unknown): boolean {
  if (!(error instanceof ResponseError)) return isNetworkError(error);
  return error.code === "http_error" ? error.status >= 500 : ENDPOINT_ERROR_CODES.includes(error.code);
}

/** Frameworks such as Next.js 14 cache any request without the option `no-store`, whatever its response says. */
function needsCacheOption(query: HttpRequest["query"]): boolean {
  // Cloudflare's runtime refuses the option before the compatibility date 2024-11-11.
  if (IS_WORKERD) return "cache" in Request.prototype;
  // A browser obeys `Cache-Control`, and with the option Chromium repeats each preflight. But Firefox would queue a
  // read behind an unfinished one with the same URL, to share its cache entry.
  return !IS_BROWSER || Boolean(query?.live || query?.max_bytes || query?.incarnation);
}

export class Transport {
  readonly endpoints: EndpointList;
  readonly routes: RouteTable = new RouteTable(this);
  readonly sharedReads: SharedReads = new SharedReads(this);
  /** The stored names of the streams whose next producer sends a barrier first. */
  readonly recentReads = new RecentMap<string, true>(MAX_RECENT_READ_COUNT);
  readonly liveModes: LiveModeSelector;
  /** The unanswered requests of producers for their incarnation, by stored name. */
  readonly pendingBindings = new SetMap<string, Promise<void>>();
  readonly maxIdleTimeoutMs: number;
  connectionState: ConnectionState = "connecting";
  /** From the last `HEAD` response. A producer's incarnation always follows one. */
  clusterId: string | undefined;
  /** Set by the first batch or burst of requests. Until then, the cost of `fetch` does not matter. */
  isBusy = false;
  /** Set by the first burst of hundreds of appends. Until then, a thread would not be worth its memory. */
  prefersWorker = false;
  #requestCount = 0;
  #openingCount = 0;
  /** Resolves when the last batch of event streams may open. */
  #openingTurn: Promise<void> = Promise.resolve();
  readonly #ticketsByToken = new RecentMap<string, ResumeTicket>(MAX_RECENT_TOKEN_COUNT);
  readonly #retriedOperations = new Set<object>();
  #lastResponseTimeMs = 0;

  constructor(readonly options: ClientOptions) {
    this.endpoints = new EndpointList(options.endpoints);
    this.liveModes = new LiveModeSelector(options);
    this.maxIdleTimeoutMs = options.idleTimeoutMs ?? DEFAULT_IDLE_TIMEOUT_MS;
  }

  getResumeTicket(token: string): ResumeTicket {
    return this.#ticketsByToken.setValue(token, this.#ticketsByToken.get(token) ?? new ResumeTicket(token));
  }

  /**
   * The idle timeout doubles after every second of the operation's `timeoutCount` timeouts, so that a silent
   * connection is replaced early and a slow one still completes the request.
   */
  startAttempt(timeoutCount: number, byteCount: number, signal?: AbortSignal): Attempt {
    const responseTimeoutMs = Math.max(MIN_IDLE_TIMEOUT_MS, 2 * this.#lastResponseTimeMs);
    const idleTimeoutMs = Math.min(
      responseTimeoutMs * 2 ** Math.floor(timeoutCount / 2),
      this.maxIdleTimeoutMs,
    );
    // An upload is not idle, so a retry may allow it more than `maxIdleTimeoutMs`.
    const uploadFactor = Math.min(2 ** timeoutCount, MAX_UPLOAD_FACTOR);
    const uploadTimeMs = Math.min(byteCount / UPLOAD_BYTES_PER_MS, this.maxIdleTimeoutMs) * uploadFactor;
    return new Attempt(Math.round(idleTimeoutMs + uploadTimeMs), signal);
  }

  /** If `fetch` reveals no progress, the timeout covers the whole download, so no upper limit suits every message. */
  startRead(timeoutCount: number, signal: AbortSignal | undefined): Attempt {
    const attempt = this.startAttempt(timeoutCount, 0, signal);
    if (isFetchBuffered()) {
      const firstTimeoutMs = Math.min(MIN_IDLE_TIMEOUT_MS, this.maxIdleTimeoutMs);
      attempt.idleTimeoutMs = Math.max(
        attempt.idleTimeoutMs,
        firstTimeoutMs * DOWNLOAD_FACTOR ** timeoutCount,
      );
    }
    return attempt;
  }

  /**
   * Runs `exchange` with one of `permits`. If `endpoint` fails in the meantime, it throws that error without
   * running `exchange`, so that the queued requests fail over together.
   */
  async runWithPermit<T>(
    endpoint: Endpoint,
    permits: Semaphore,
    signal: AbortSignal | undefined,
    exchange: () => Promise<T>,
  ): Promise<T> {
    const earlierFailure = endpoint.failure;
    await permits.acquirePermit(signal);
    if (++this.#requestCount >= BUSY_REQUEST_COUNT) this.isBusy = true;
    try {
      if (endpoint.failure && endpoint.failure !== earlierFailure) throw endpoint.failure.error;
      return await exchange();
    } catch (error) {
      this.recordError(endpoint, error, signal);
      throw error;
    } finally {
      this.#requestCount--;
      permits.releasePermit();
    }
  }

  /**
   * Precedes an event stream's attempt. If thousands started in one iteration of the event loop, their timeouts would
   * expire before this process has sent them, and again for their retries.
   */
  waitForOpeningTurn(signal: AbortSignal | undefined): Promise<void> {
    if (++this.#openingCount % OPENING_BATCH_SIZE === 0) {
      // The connection pool of `fetch` scans all its connections for each request.
      this.isBusy = true;
      // A timer could fire before the next poll for I/O.
      this.#openingTurn = this.#openingTurn.then(loadNodeModule("timers/promises").setImmediate);
    }
    return raceWithSignal(this.#openingTurn, signal);
  }

  recordError(endpoint: Endpoint, error: unknown, signal: AbortSignal | undefined): void {
    if (!signal?.aborted && isEndpointFailure(error) && !endpoint.isBusy(error))
      endpoint.recordFailure(error);
  }

  /** Returns a 2xx response, and throws otherwise. With `expectsHold`, its head gets the longest idle timeout. */
  async fetchResponse(
    endpoint: Endpoint,
    { method, path, query, headers, body, ticket }: HttpRequest,
    token: string | undefined,
    attempt: Attempt,
    expectsHold = false,
  ): Promise<HttpResponse> {
    attempt.throwIfAborted();
    const url = endpoint.buildUrl(path, query);
    const options: HttpOptions = {
      method,
      headers: {
        ...headers,
        ...buildSegmentCountHeader(path),
        ...ticket?.buildHeader(),
        ...(token && { Authorization: `Bearer ${normalizeHeaderValue("token", token)}` }),
      },
      body: body ?? null,
    };
    if (needsCacheOption(query)) options.cache = "no-store";
    const startTime = performance.now();
    const headTimeoutMs = Math.max(attempt.idleTimeoutMs, expectsHold ? this.maxIdleTimeoutMs : 0);
    let response: HttpResponse;
    try {
      response = await attempt.waitFor(this.#sendRequest(url, options, attempt), headTimeoutMs);
    } catch (error) {
      if (!attempt.isAborted()) ticket?.recordFailure();
      throw error;
    }
    ticket?.recordResponse(response.headers);
    if (REDIRECT_STATUSES.includes(response.status))
      throw new TypeError(`unexpected redirect ${response.status}`);
    // The `fetch` of React Native follows redirects despite the mode `manual`, and can turn a write into a `GET`.
    if (method !== "GET" && method !== "HEAD" && response.headers.get("stream-up-to-date"))
      throw new TypeError(`the response to ${method} is that of a GET, as after a redirect`);
    if (response.status < 200 || response.status >= 300) {
      const text = await attempt.readText(response);
      const hasProblem = text !== "" && response.headers.get("Content-Type") === "application/problem+json";
      // The response to `HEAD` has no body.
      const problem = hasProblem
        ? JSON.parse(text)
        : { code: response.headers.get("stream-error-code") ?? undefined };
      throw buildResponseError(response.status, response.getAllHeaders(), problem);
    }
    if (query?.live !== "long-poll" && !expectsHold) this.#lastResponseTimeMs = performance.now() - startTime;
    if (method === "HEAD") this.clusterId = response.headers.get("stream-cluster") ?? this.clusterId;
    endpoint.failure = undefined;
    return response;
  }

  #sendRequest(url: string, options: HttpOptions, attempt: Attempt): Promise<HttpResponse> {
    return !this.options.fetch && ((this.isBusy && canUseNodeHttp()) || mustBypassProxy(url))
      ? sendWithNodeHttp(url, options, attempt, this.prefersWorker)
      : sendWithFetch(this.options.fetch ?? fetch, url, options, attempt.signal);
  }

  /** Updates `connectionState` with the state of one request or reader. */
  reportState(operation: object, operationState: ConnectionState): void {
    if (operationState === "reconnecting") this.#retriedOperations.add(operation);
    else if (this.#retriedOperations.size > 0) this.#retriedOperations.delete(operation);
    const state = this.#retriedOperations.size > 0 ? "reconnecting" : operationState;
    if (state === this.connectionState) return;
    this.connectionState = state;
    // An exception of the callback must not become the result of a request.
    queueMicrotask(() => this.options.onConnectionStateChange?.(state));
  }
}
