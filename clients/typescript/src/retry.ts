/** The retry policy. */

import { IdleTimeoutError } from "./attempt.js";
import type { Connection } from "./connection.js";
import type { Endpoint } from "./endpoints.js";
import { hasErrorCode, isNetworkError, ResponseError, RetryTimeoutError } from "./errors.js";
import { DEFAULT_RETRY_TIMEOUT_MS } from "./options.js";
import { sleep, throwIfAborted } from "./signals.js";

const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1000;
/** A token that has expired within this time of its refresh was not a new one. */
const MIN_TOKEN_LIFETIME_MS = 1000;

/** Proxies report transient failures with 500 and with statuses of their own, such as 520 to 524. */
export function isRetryable(error: unknown): boolean {
  if (!(error instanceof ResponseError)) return isNetworkError(error);
  const { status, code } = error;
  if (status < 500) return status === 408 || status === 429;
  return status !== 501 && status !== 505 && code !== "storage_corrupt";
}

/** Whether the retryable `error` proves that its attempt has no effect. A proxy's status does not. */
function isDefiniteRefusal(error: unknown): boolean {
  return error instanceof ResponseError && [429, 503].includes(error.status) && error.code !== "http_error";
}

/** Whether `error` is a refusal that may not hold for another copy of its attempt. */
function mayDifferForCopy(error: unknown): boolean {
  return error instanceof ResponseError && !["token_missing", "token_insufficient"].includes(error.code);
}

/** Whether Node.js has failed to connect. */
function isRefusedConnection(error: unknown): boolean {
  return (
    error instanceof Error &&
    (("code" in error && error.code === "ECONNREFUSED") || isRefusedConnection(error.cause))
  );
}

export function parseRetryAfterMs(headers: Headers): number {
  const milliseconds = headers.get("Retry-After-Ms") ?? "";
  if (/^\d+$/.test(milliseconds)) return Number(milliseconds);
  const value = headers.get("Retry-After") ?? "";
  return (/^\d+$/.test(value) ? Number(value) * 1000 : Date.parse(value) - Date.now()) || 0;
}

/** Consecutive failures of one operation. */
export class RetryState {
  timeoutCount = 0;
  /**
   * Whether a node has just ended a tail or refused it for overload. The network then works, and while many readers
   * resume, the next node holds an idle tail's request until it has verified the token, or the stream has an append.
   */
  expectsHold = false;
  /** Whether a node may have executed a failed attempt, or may yet execute it. */
  isOutcomeUnknown = false;
  /** Whether a node may execute a copy of a refused attempt, which a browser or a proxy has sent by itself. */
  mayHaveAcceptedCopy = false;
  #failureCount = 0;
  /** The first failure restarts it, because a long download or a suspended process must not use up the retries. */
  #startTime = performance.now();
  #retryAfterMs = 0;
  /** Set if the last failure has caused a refresh of the token. */
  #tokenRefreshTime: number | undefined;
  #wasTokenAccepted = false;
  /** The route may be the cause of a failure, so only one retry follows it, and only to a busy endpoint. */
  #followsRoute = true;

  constructor(
    private readonly connection: Connection,
    private readonly signal: AbortSignal | undefined,
    private readonly timeoutMs = connection.transport.options.retryTimeoutMs ?? DEFAULT_RETRY_TIMEOUT_MS,
  ) {}

  selectEndpoint(): Endpoint {
    const { endpoints, routes } = this.connection.transport;
    return this.#followsRoute ? routes.selectEndpoint(this.connection) : endpoints.current;
  }

  selectLiveEndpoint(): Endpoint {
    return this.connection.transport.routes.selectLiveEndpoint(
      this.#followsRoute ? this.connection : undefined,
    );
  }

  exceedsTimeout(delayMs: number): boolean {
    return delayMs > this.getRemainingMs();
  }

  getRemainingMs(): number {
    return this.#startTime + this.timeoutMs - performance.now();
  }

  /** Excludes `durationMs` from the time that the retries have taken. */
  extendTimeout(durationMs: number): void {
    this.#startTime += durationMs;
  }

  reportSuccess(): void {
    this.expectsHold = false;
    this.connection.transport.reportState(this, "connected");
  }

  /** Records that a node has accepted the token, although the operation has no result yet. */
  reportAcceptedToken(): void {
    this.#wasTokenAccepted = true;
  }

  /** Throws if `error` is permanent. Otherwise selects the next endpoint or token, and waits if necessary. */
  async prepareRetry(error: unknown, endpoint: Endpoint, minDelayMs = 0): Promise<void> {
    const { transport } = this.connection;
    try {
      throwIfAborted(this.signal);
      this.mayHaveAcceptedCopy ||= mayDifferForCopy(error);
      // A shared response accepts a token before it checks each stream against that token's scopes.
      if (this.#wasTokenAccepted && !hasErrorCode(error, "token_insufficient"))
        this.#tokenRefreshTime = undefined;
      this.#wasTokenAccepted = false;
      const isTokenRefused = error instanceof ResponseError && error.status === 401;
      if (isTokenRefused && this.connection.discardToken() && this.#canRefreshToken(error)) {
        this.#tokenRefreshTime = performance.now();
        return;
      }
      // A refreshed token can expire during an outage, or before the resend after a sequence gap.
      this.#tokenRefreshTime = undefined;
      if (!isRetryable(error)) throw error;
      // A custom `fetch` can have repeated the request by itself.
      const isUnsent = !transport.options.fetch && isRefusedConnection(error);
      this.isOutcomeUnknown ||= !isUnsent && !isDefiniteRefusal(error);
      if (error instanceof IdleTimeoutError)
        [this.timeoutCount, this.expectsHold] = [this.timeoutCount + 1, false];
      this.expectsHold ||= hasErrorCode(error, "overloaded");
      if (this.#failureCount === 0) this.#startTime = performance.now();
      this.#followsRoute = this.#failureCount === 0 && endpoint.isBusy(error);
      if (!this.#followsRoute) transport.endpoints.advanceFrom(endpoint);
      const delayMs = Math.max(minDelayMs, this.#takeDelayMs(error));
      if (this.exceedsTimeout(delayMs)) throw new RetryTimeoutError(this.timeoutMs, error);
      transport.reportState(this, "reconnecting");
      transport.options.onRetry?.(error);
      if (delayMs > 0) await sleep(delayMs, this.signal);
    } catch (finalError) {
      if (finalError instanceof ResponseError && !this.signal?.aborted) this.reportSuccess();
      else if (this.#failureCount > 0) transport.reportState(this, "disconnected");
      throw finalError;
    }
  }

  /** A second 401 in a row is permanent, unless the new token may have expired in a paused node. */
  #canRefreshToken(error: ResponseError): boolean {
    if (this.#tokenRefreshTime === undefined) return true;
    const isLate = performance.now() - this.#tokenRefreshTime > MIN_TOKEN_LIFETIME_MS;
    return error.code === "token_expired" && isLate && !this.exceedsTimeout(0);
  }

  /** There is no delay until every endpoint has failed, or one reports that the cluster is overloaded. */
  #takeDelayMs(error: unknown): number {
    const refusal = error instanceof ResponseError ? error : undefined;
    if (refusal) this.#retryAfterMs = Math.max(this.#retryAfterMs, parseRetryAfterMs(refusal.headers));
    const roundCount = ++this.#failureCount / this.connection.transport.endpoints.all.length;
    if (!Number.isInteger(roundCount) && refusal?.code !== "overloaded") return 0;
    const backoffMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** (roundCount - 1));
    const delayMs = this.#retryAfterMs * (1 + Math.random() / 2) + backoffMs * (0.5 + Math.random() / 2);
    this.#retryAfterMs = 0;
    return delayMs;
  }
}
