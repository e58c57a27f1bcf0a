/**
 * The live reads of one client and token share the response to `POST /v1/read`. A request's streams are fixed, so
 * it is replaced when a reader joins or leaves. A failure goes to each reader, which retries by joining again.
 */

import type { Connection } from "./connection.js";
import type { Endpoint } from "./endpoints.js";
import { buildResponseError, type Problem, ResponseError, TailwaterError } from "./errors.js";
import { EVENT_STREAM_QUERY, readEvents } from "./event-stream.js";
import { decodeBase64, decodeBytes, type RawChunk } from "./payloads.js";
import { type CloseReason, getStoredName } from "./protocol.js";
import { ReadActivity } from "./read-activity.js";
import type { ResumeTicket } from "./resume-tickets.js";
import { isRetryable, type RetryState } from "./retry.js";
import { SetMap } from "./set-map.js";
import { createDeferred, raceWithSignal, sleep, throwIfAborted } from "./signals.js";
import { requestTabPermit, type TabPermit } from "./tab-permit.js";
import type { Transport } from "./transport.js";

const MAX_TAIL_COUNT = 1000;
/** In characters of events. A reader with more leaves the response until its consumer has caught up. */
const MAX_QUEUED_LENGTH = 4 * 1024 * 1024;
/** A response lasts this long, and as long as it took to arrive, so that frequent changes starve no reader. */
const MIN_RESPONSE_DURATION_MS = 20;
/** For a request without a permit. */
const POLL_INTERVAL_MS = 1000;

/** The request as a whole is refused, as by a proxy that does not know its path. */
export class SharingRefusedError extends TailwaterError {}

interface TailEvent {
  index: number;
  data?: string | unknown[];
  encoding?: "base64";
  /** The message continues in the next event. */
  partial?: boolean;
  next_offset?: string;
  up_to_date?: boolean;
  close_reason?: CloseReason;
  status: number;
  problem?: Problem;
}

/** What a reader asks of the shared responses. */
interface TailOptions {
  offset: string;
  /** Without Base64, a node withholds the last bytes of a text stream if they may start a character. */
  needsBase64: boolean;
  /** The received parts of the next message, from which a later call continues. */
  partialMessage: Uint8Array[];
  retryState: RetryState;
  activity: ReadActivity;
  signal: AbortSignal | undefined;
}

/** One reader's part of the shared responses. */
class Tail {
  /** The events that the reader has not taken yet, as one chunk. */
  queuedChunk: RawChunk | undefined;
  queuedLength = 0;
  /** Set when the tail has left the response. */
  outcome: { error?: unknown } | undefined;
  change = createDeferred<void>();
  /** In the current response. */
  isUpToDate = false;
  timeoutCount: number;
  #hasChunk = false;

  constructor(
    readonly name: string,
    public offset: string,
    readonly partialMessage: Uint8Array[],
    readonly retryState: RetryState,
    readonly needsBase64: boolean,
    readonly activity: ReadActivity,
  ) {
    this.timeoutCount = retryState.timeoutCount;
  }

  buildLine(): string {
    const byteCount = this.partialMessage.reduce((sum, { length }) => sum + length, 0);
    const fields = {
      stream: getStoredName(this.name),
      offset: this.offset,
      partial_bytes: byteCount || undefined,
    };
    return `${JSON.stringify(fields)}\n`;
  }

  /** Returns whether the tail continues. */
  addEvent(event: TailEvent, length: number): boolean {
    const { data = "", next_offset: offset = this.offset, close_reason: closeReason } = event;
    const payload = event.encoding ? decodeBase64(data as string) : data;
    this.activity.recordEvent(payload.length > 0);
    if (event.partial) this.partialMessage.push(payload as Uint8Array);
    const parts = event.partial
      ? []
      : [...this.partialMessage.splice(0), payload].filter((part) => part.length > 0);
    const payloads = this.queuedChunk?.payloads ?? [];
    if (parts.length > 0) payloads.push(parts.length > 1 ? decodeBytes(parts) : (parts[0] ?? ""));
    [this.offset, this.timeoutCount, this.isUpToDate] = [offset, 0, event.up_to_date === true];
    // Each response starts with an empty event.
    if (this.#hasChunk && parts.length === 0 && !closeReason) return true;
    this.#hasChunk = true;
    this.queuedChunk = { payloads, offset, closeReason, isUpToDate: this.isUpToDate };
    this.queuedLength += length;
    this.change.resolve();
    return !closeReason && this.queuedLength <= MAX_QUEUED_LENGTH;
  }
}

const tailErrors = new WeakSet<object>();

/** Whether `error` is a retryable failure of one stream in a response that continues. */
export function isTailError(error: unknown): boolean {
  return error instanceof ResponseError && tailErrors.has(error) && isRetryable(error);
}

function buildTailError({ status, problem = {}, index: _, ...headers }: TailEvent): ResponseError {
  const error = buildResponseError(status, new Headers(headers as Record<string, string>), problem);
  tailErrors.add(error);
  return error;
}

class SharedRequest {
  readonly tails = new Set<Tail>();
  /** Resolves when the current response no longer has exactly `tails`. */
  #change = createDeferred<void>();

  constructor(
    private readonly transport: Transport,
    private readonly token: string | undefined,
    private readonly ticket: ResumeTicket | undefined,
  ) {}

  addTail(tail: Tail): void {
    this.tails.add(tail);
    this.#change.resolve();
  }

  /** Unless the node `hasEnded` the tail, it would go on sending its bytes and renewing its TTL. */
  removeTail(tail: Tail, outcome: Tail["outcome"], hasEnded = false): void {
    if (!this.tails.delete(tail)) return;
    tail.outcome = outcome;
    tail.change.resolve();
    if (!hasEnded || this.tails.size === 0) this.#change.resolve();
  }

  /** Calls `onEnd` as soon as there is no tail. */
  async sendRequests(onEnd: () => void): Promise<void> {
    let permit: TabPermit | undefined;
    while (this.tails.size > 0) {
      if (!permit || permit.signal.aborted) permit = await requestTabPermit();
      this.#change = createDeferred();
      if (this.tails.size > 0) await this.#sendRequest(permit?.signal);
      if (!permit && this.tails.size > 0)
        await Promise.race([this.#change.promise, sleep(POLL_INTERVAL_MS, undefined)]);
    }
    permit?.release();
    onEnd();
  }

  /** Without `permitSignal`, the request ends when its tails are up to date. */
  async #sendRequest(permitSignal: AbortSignal | undefined): Promise<void> {
    const [transport, tails] = [this.transport, [...this.tails]];
    const endpoint = this.#selectEndpoint(tails);
    const lines = tails.map((tail) => tail.buildLine());
    const needsBase64 = tails.some((tail) => tail.needsBase64);
    const query = { ...EVENT_STREAM_QUERY, ...(needsBase64 && { encoding: "base64" }) };
    const request = {
      method: "POST",
      path: "/v1/read",
      query,
      body: decodeBytes(lines),
      ticket: this.ticket,
    };
    for (const tail of tails) tail.isUpToDate = false;
    const timeoutCount = Math.max(...tails.map((tail) => tail.timeoutCount));
    const attempt = transport.startAttempt(timeoutCount, request.body.length, permitSignal);
    const [startTime, minDuration] = [performance.now(), createDeferred<void>()];
    let [hasEvent, isReplaced] = [false, false];
    void this.#change.promise.then(async () => {
      if (this.tails.size > 0) await minDuration.promise;
      isReplaced = true;
      attempt.abort(undefined);
    });
    try {
      const expectsHold = tails.every((tail) => tail.retryState.expectsHold);
      const response = await transport.fetchResponse(endpoint, request, this.token, attempt, expectsHold);
      // A tail whose group has no quorum gets no event until this token has expired too.
      for (const tail of tails) tail.retryState.reportAcceptedToken();
      for await (const events of readEvents(response, attempt, transport.maxIdleTimeoutMs)) {
        if (!hasEvent)
          setTimeout(minDuration.resolve, Math.max(MIN_RESPONSE_DURATION_MS, performance.now() - startTime));
        hasEvent = true;
        for (const { data } of events) if (data) this.#dispatchEvent(tails, data);
        // A heartbeat also ends the wait for a tail that ends inside a character.
        const isIdle = (tail: Tail) =>
          tail.isUpToDate || tail.outcome || (!events[0]?.data && !tail.partialMessage[0]);
        if (!permitSignal && tails.every(isIdle)) return;
      }
      if (!hasEvent) throw new Error("the event stream ended before its first event");
      for (const { activity } of tails) activity.isConnected = false;
    } catch (error) {
      if (isReplaced || permitSignal?.aborted) return;
      transport.recordError(endpoint, error, undefined);
      const isRefused = error instanceof ResponseError && error.status !== 401 && !isRetryable(error);
      if (isRetryable(error)) transport.endpoints.advanceFrom(endpoint);
      const activities = tails.filter(({ outcome }) => !outcome).map(({ activity }) => activity);
      ReadActivity.recordFailure(activities, error);
      const outcome = { error: isRefused ? new SharingRefusedError(error.code, error.message) : error };
      for (const tail of tails) this.removeTail(tail, outcome);
    } finally {
      attempt.release();
    }
  }

  /** Follows the route of the tails if they all have the same, as those of one partition key do. */
  #selectEndpoint(tails: Tail[]): Endpoint {
    const [endpoint, otherEndpoint] = new Set(tails.map(({ retryState }) => retryState.selectLiveEndpoint()));
    return endpoint && !otherEndpoint ? endpoint : this.transport.routes.selectLiveEndpoint(undefined);
  }

  #dispatchEvent(tails: Tail[], data: string): void {
    const event: TailEvent = JSON.parse(data);
    const tail = tails[event.index];
    if (!tail || tail.outcome) return;
    if (event.problem) this.removeTail(tail, { error: buildTailError(event) }, true);
    else if (!tail.addEvent(event, data.length)) this.removeTail(tail, {}, event.close_reason !== undefined);
  }
}

export class SharedReads {
  readonly #requestsByToken = new SetMap<string | undefined, SharedRequest>();

  constructor(private readonly transport: Transport) {}

  /** Yields the chunks after `offset`. It can end before the stream does, as a response of its own would. */
  async *followStream(
    connection: Connection,
    { offset, needsBase64, partialMessage, retryState, activity, signal }: TailOptions,
  ): AsyncGenerator<RawChunk> {
    throwIfAborted(signal);
    const tail = new Tail(connection.name, offset, partialMessage, retryState, needsBase64, activity);
    const request = this.#joinRequest(tail, connection);
    const leaveRequest = () => request.removeTail(tail, {});
    signal?.addEventListener("abort", leaveRequest);
    try {
      while (tail.queuedChunk || !tail.outcome) {
        await raceWithSignal(tail.change.promise, signal);
        const chunk = tail.queuedChunk;
        [tail.queuedChunk, tail.queuedLength, tail.change] = [undefined, 0, createDeferred()];
        if (chunk) yield chunk;
      }
      if ("error" in tail.outcome) throw tail.outcome.error;
    } finally {
      signal?.removeEventListener("abort", leaveRequest);
      leaveRequest();
    }
  }

  #joinRequest(tail: Tail, connection: Connection): SharedRequest {
    const [{ token }, ticket] = [connection, connection.getResumeTicket()];
    const requests = [...this.#requestsByToken.getValues(token)];
    const runningRequest = requests.find(({ tails }) => tails.size < MAX_TAIL_COUNT);
    const request = runningRequest ?? new SharedRequest(this.transport, token, ticket);
    request.addTail(tail);
    if (!runningRequest) {
      this.#requestsByToken.addValue(token, request);
      void request.sendRequests(() => this.#requestsByToken.deleteValue(token, request));
    }
    return request;
  }
}
