import { Attempt } from "./attempt.js";
import type { RequestClass } from "./endpoints.js";
import type { HttpResponse } from "./http.js";
import type { Incarnation } from "./incarnation.js";
import { getStoredName, type ResultHeaders } from "./protocol.js";
import type { ResumeTicket } from "./resume-tickets.js";
import { RetryState } from "./retry.js";
import type { RoutedStream } from "./routes.js";
import { CAN_SHARE_WORK } from "./runtime.js";
import { raceWithSignal } from "./signals.js";
import type { HttpRequest, Transport } from "./transport.js";

export interface RetriedRequest extends HttpRequest {
  signal?: AbortSignal | undefined;
  /** Default: `read` for `GET` and `HEAD`, and otherwise `write`. */
  requestClass?: RequestClass | undefined;
  /** For a response without a header that identifies a node. Another 2xx, such as a login page, is retried. */
  expectedStatus?: number;
}

/** Sends the requests for one stream name or prefix, and caches its token. */
export class Connection implements RoutedStream {
  groupIndex: number | undefined;
  /** Known only if this handle has created the stream. */
  writerTimeoutSeconds: number | undefined;
  /** The incarnation of this handle's last creation, until a producer is bound to it or the handle finds it gone. */
  createdIncarnation: Incarnation | undefined;
  token: string | undefined;
  /** Whether `loadToken` must complete before the next request. */
  needsToken: boolean;
  #tokenRequest: Promise<void> | undefined;
  #resumeTicket: ResumeTicket | undefined;
  /** The tail that this handle has read last, until a producer takes it. */
  #readEndOffset: string | undefined;

  constructor(
    readonly name: string,
    readonly transport: Transport,
  ) {
    const { token } = transport.options;
    this.needsToken = typeof token === "function";
    if (typeof token !== "function") this.token = token;
  }

  /** Returns whether there is a `TokenProvider` to supply a new token. */
  discardToken(): boolean {
    this.needsToken = typeof this.transport.options.token === "function";
    return this.needsToken;
  }

  /** Returns the ticket of the current token. */
  getResumeTicket(): ResumeTicket | undefined {
    const { token, transport } = this;
    if (this.#resumeTicket?.token !== token)
      this.#resumeTicket = token ? transport.getResumeTicket(token) : undefined;
    return this.#resumeTicket;
  }

  /** Records a read that may have shown an open stream. It has an `endOffset` if it has reached the tail. */
  recordFiniteRead(endOffset?: string): void {
    this.transport.recentReads.setValue(getStoredName(this.name), true);
    this.#readEndOffset = endOffset ?? this.#readEndOffset;
  }

  /** Records a chunk of a live read. If that continues the finite read, the caller has its bytes. */
  extendFiniteRead(startOffset: string, endOffset: string): void {
    if (this.#readEndOffset === startOffset) this.#readEndOffset = endOffset;
  }

  /** Returns the read that has preceded this call and no earlier one, if there is one. */
  takeFiniteRead(): { endOffset: string | undefined } | undefined {
    const endOffset = this.#readEndOffset;
    this.#readEndOffset = undefined;
    const isRecent = this.transport.recentReads.delete(getStoredName(this.name));
    return isRecent || endOffset ? { endOffset } : undefined;
  }

  /** Undoes `takeFiniteRead`, but keeps the end of a later read. */
  restoreFiniteRead(endOffset: string | undefined): void {
    this.recordFiniteRead(this.#readEndOffset ?? endOffset);
  }

  async loadToken(signal: AbortSignal | undefined): Promise<void> {
    if (!this.needsToken) return;
    if (!CAN_SHARE_WORK) return raceWithSignal(this.#callTokenProvider(), signal);
    this.#tokenRequest ??= this.#callTokenProvider().finally(() => {
      this.#tokenRequest = undefined;
    });
    await raceWithSignal(this.#tokenRequest, signal);
  }

  /** Repeats an idempotent `request` until it succeeds, and returns the result of `parseResponse`. */
  sendRequest<T>(
    request: RetriedRequest,
    parseResponse: (headers: ResultHeaders, body: string) => T,
    retryState?: RetryState,
  ): Promise<T> {
    const readResponse = async (response: HttpResponse, attempt: Attempt) =>
      parseResponse(response.headers, await attempt.readText(response));
    return this.runRequest(request, readResponse, retryState);
  }

  /** Like `sendRequest`, but `readResponse` reads the body. */
  async runRequest<T>(
    request: RetriedRequest,
    readResponse: (response: HttpResponse, attempt: Attempt) => Promise<T>,
    retryState = new RetryState(this, request.signal),
  ): Promise<T> {
    const { transport } = this;
    const { signal, requestClass = ["GET", "HEAD"].includes(request.method) ? "read" : "write" } = request;
    for (;;) {
      const endpoint = retryState.selectEndpoint();
      try {
        await this.loadToken(signal);
        const permits = endpoint.requestPermits[requestClass];
        const result = await transport.runWithPermit(endpoint, permits, signal, async () => {
          const timeoutCount =
            requestClass === "long-running" ? Number.POSITIVE_INFINITY : retryState.timeoutCount;
          const isRead = requestClass === "read" && request.method === "GET";
          const attempt = isRead
            ? transport.startRead(timeoutCount, signal)
            : transport.startAttempt(timeoutCount, 0, signal);
          try {
            const isPage = isRead && request.path.startsWith("/v1/stream/");
            const sentRequest = isPage ? { ...request, ticket: this.getResumeTicket() } : request;
            const response = await transport.fetchResponse(endpoint, sentRequest, this.token, attempt);
            if (response.status !== (request.expectedStatus ?? response.status))
              throw new Error(
                `the response has status ${response.status} instead of ${request.expectedStatus}`,
              );
            return await readResponse(response, attempt);
          } finally {
            attempt.release();
          }
        });
        retryState.reportSuccess();
        return result;
      } catch (error) {
        await retryState.prepareRetry(error, endpoint);
      }
    }
  }

  async #callTokenProvider(): Promise<void> {
    const { token } = this.transport.options;
    if (typeof token !== "function") return;
    const attempt = new Attempt(this.transport.maxIdleTimeoutMs);
    this.token = await attempt.waitFor(token(this.name, attempt.signal));
    this.needsToken = false;
  }
}
