/**
 * Readers. Content is delivered only together with the offset after it, so a connection can end at any byte without
 * a loss or a repetition, and the next request can be of another kind.
 */

import { type Attempt, IdleTimeoutError } from "./attempt.js";
import { completeBarriers } from "./barriers.js";
import { createCancellableGenerator } from "./cancellable-generator.js";
import type { Connection } from "./connection.js";
import type { Endpoint } from "./endpoints.js";
import { hasErrorCode } from "./errors.js";
import { EVENT_STREAM_QUERY, readEvents } from "./event-stream.js";
import { fetchMetadata, type MetadataOptions } from "./metadata.js";
import { hasNodeModules } from "./node-modules.js";
import { DEFAULT_IDLE_TIMEOUT_MS, type LiveReadMode } from "./options.js";
import { readRawChunk } from "./pages.js";
import {
  decodeBase64,
  decodeBytes,
  decodeMessages,
  decodeText,
  type Payload,
  type RawChunk,
} from "./payloads.js";
import { buildStreamPath, type CloseReason, rewindOffset } from "./protocol.js";
import { ReadActivity } from "./read-activity.js";
import { RetryState } from "./retry.js";
import { isTailError, SharingRefusedError } from "./shared-reads.js";
import { sleep, throwIfAborted } from "./signals.js";

/** A page is lost with its connection, so its size follows the speed and the failures of the link. */
const PAGE_BYTES = { min: 1024, initial: 256 * 1024, max: 8 * 1024 * 1024 };
const FAST_PAGE_DURATION_MS = 500;
/** `heartbeat` limits the wait to a part of the idle timeout, whatever the node's `http.long_poll_timeout` is. */
const LONG_POLL_QUERY = { live: "long-poll", heartbeat: "15" };
const CREATION_POLL_INTERVAL_MS = { min: 50, max: 1000 };
/** A backend is usually near the cluster, where compression halves the speed. See journal/typescript-readers.md. */
const READ_HEADERS: Record<string, string> = hasNodeModules ? { "Accept-Encoding": "identity" } : {};

export interface ReadOptions extends MetadataOptions {
  /** A saved `Chunk.offset`, a byte position, `"-1"` for the start (default) or `"now"` for the tail. */
  offset?: string | number | undefined;
  /** Whether to follow appends until the stream is closed (default), or to end at the current tail. */
  live?: boolean;
  /** Whether to wait for the stream if it does not exist yet. The offset `"now"` then means its start. */
  waitForCreation?: boolean;
}

export interface Chunk<T> {
  /** May be empty, in a chunk that only reports an offset or the closure. */
  data: T;
  /** The position after `data`. Save both together, and pass it as `offset` to continue. */
  offset: string;
  /** Set in the last chunk of a closed stream. */
  closeReason: CloseReason | undefined;
}

/**
 * While many readers resume, a node holds the requests of idle tails for a long time, but answers each at its next
 * append. A catch-up read would lose that priority, so a reader that has had events repeats its request this often.
 */
const MAX_HELD_COUNT = 3;

interface ControlEvent {
  streamNextOffset: string;
  upToDate?: boolean;
  streamClosed?: boolean;
  closeReason?: CloseReason;
}

type Format = "bytes" | "text" | "messages";
type RequestKind = LiveReadMode | "catch-up";

class Reader {
  #offset: string;
  /** The parts of the message at `#offset` that shared responses have carried. */
  #partialMessage: Uint8Array[] = [];
  #retryState: RetryState;
  readonly #activity = new ReadActivity();
  /** Replaces the client's. A tail that has connected once outlasts any outage. */
  #retryTimeoutMs: number | undefined;
  #hasChunk = false;
  /** Whether the last request has succeeded and reached the tail. */
  #isAtTail = false;
  #pageBytes = PAGE_BYTES.initial;
  #canShare = true;
  /** Whether the stream alone has failed in a shared response, which each retry would replace. */
  #isIsolated = false;
  /** Whether a request for events has timed out, and no catch-up read has yet shown that the node is reachable. */
  #areEventsMissing = false;
  #blockedCount = 0;
  /** The timeouts of requests for events that do not yet set `#areEventsMissing`. */
  #remainingHeldCount = 0;

  constructor(
    private readonly connection: Connection,
    private readonly options: ReadOptions,
    private readonly format: Format,
  ) {
    this.#offset = `${options.offset ?? "-1"}`;
    this.#retryTimeoutMs = options.retryTimeoutMs;
    this.#retryState = new RetryState(connection, options.signal, this.#retryTimeoutMs);
  }

  /** Reconnects until the read is complete. */
  async *readChunks(): AsyncGenerator<RawChunk> {
    const [{ connection }, { live = true, signal }] = [this, this.options];
    await completeBarriers(connection, signal);
    for (;;) {
      const kind = this.#selectKind(live);
      const hasEvents = kind === "sse" || kind === "shared";
      if (kind === "sse" && hasNodeModules) await connection.transport.waitForOpeningTurn(signal);
      const endpoint = this.#selectEndpoint(kind);
      let [isSent, hasProgress] = [false, false];
      try {
        await connection.loadToken(signal);
        isSent = true;
        for await (const chunk of this.#sendRequest(kind, endpoint)) {
          if (!hasProgress) this.#recordSuccess(kind);
          hasProgress = true;
          if (live && kind !== "shared") this.#activity.recordEvent(chunk.payloads.length > 0);
          const isNew = !this.#hasChunk || chunk.offset !== this.#offset || chunk.closeReason;
          if (live) connection.extendFiniteRead(this.#offset, chunk.offset);
          [this.#offset, this.#isAtTail, this.#hasChunk] = [chunk.offset, chunk.isUpToDate, true];
          if (!live && !chunk.closeReason)
            connection.recordFiniteRead(chunk.isUpToDate ? chunk.offset : undefined);
          throwIfAborted(signal);
          if (isNew) yield chunk;
          if (chunk.closeReason || (!live && chunk.isUpToDate)) return;
        }
        if (!hasProgress) throw new Error("the event stream ended before its first control event");
        this.#resetRetryState();
        this.#retryState.expectsHold = hasEvents;
        if (hasEvents) this.#activity.isConnected = false;
      } catch (error) {
        this.#isAtTail = false;
        ReadActivity.recordFailure([this.#activity], error);
        if (hasEvents && isSent)
          this.#areEventsMissing =
            !hasProgress && error instanceof IdleTimeoutError && this.#remainingHeldCount-- <= 0;
        this.#isIsolated ||= isTailError(error);
        if (hasProgress) this.#resetRetryState();
        await this.#prepareRetry(error, endpoint);
      }
    }
  }

  #selectEndpoint(kind: RequestKind): Endpoint {
    if (kind === "catch-up") return this.#retryState.selectEndpoint();
    this.connection.transport.routes.refreshLiveRoutes();
    return this.#retryState.selectLiveEndpoint();
  }

  /** A long-poll follows a catch-up read, whose prompt answer shows that the connection works. */
  #selectKind(live: boolean): RequestKind {
    const mode = this.connection.transport.liveModes.selectMode();
    if (!live || this.#areEventsMissing || this.#isIsolated || (mode === "long-poll" && !this.#isAtTail))
      return "catch-up";
    return mode === "shared" && !this.#canShare ? "sse" : mode;
  }

  #recordSuccess(kind: RequestKind): void {
    const { liveModes } = this.connection.transport;
    this.#retryState.reportSuccess();
    if (this.#areEventsMissing) liveModes.reportBlockedEvents(++this.#blockedCount);
    this.#areEventsMissing = this.#isIsolated = false;
    if (kind !== "sse" && kind !== "shared") return;
    [this.#blockedCount, this.#remainingHeldCount] = [0, MAX_HELD_COUNT];
    liveModes.reportEvent();
  }

  /** Follows an answer of a node. */
  #resetRetryState(): void {
    const { live = true, signal } = this.options;
    if (live) this.#retryTimeoutMs = Number.POSITIVE_INFINITY;
    this.#retryState = new RetryState(this.connection, signal, this.#retryTimeoutMs);
  }

  async #prepareRetry(error: unknown, endpoint: Endpoint): Promise<void> {
    const [{ connection }, { waitForCreation, signal }] = [this, this.options];
    // An offset token, saved or from a chunk, shows that the stream has existed. Incarnation zero names none.
    const hasExisted = /^0*[1-9]\d*_/.test(this.#offset);
    if (error instanceof SharingRefusedError) {
      this.#canShare = false;
    } else if (waitForCreation && !hasExisted && hasErrorCode(error, "stream_not_found")) {
      this.#retryState.reportSuccess();
      let delayMs = CREATION_POLL_INTERVAL_MS.min;
      do {
        await sleep(delayMs, signal);
        delayMs = Math.min(1.5 * delayMs, CREATION_POLL_INTERVAL_MS.max);
      } while (!(await fetchMetadata(connection, { signal, retryTimeoutMs: Number.POSITIVE_INFINITY })));
      if (this.#offset === "now") this.#offset = "-1";
      this.#resetRetryState();
    } else {
      await this.#retryState.prepareRetry(error, endpoint, this.#activity.takeReconnectionDelayMs());
    }
  }

  async *#sendRequest(kind: RequestKind, endpoint: Endpoint): AsyncGenerator<RawChunk> {
    const [{ transport }, { signal }, { timeoutCount }] = [this.connection, this.options, this.#retryState];
    if (kind === "shared")
      return yield* transport.sharedReads.followStream(this.connection, {
        offset: this.#offset,
        needsBase64: this.format === "bytes",
        partialMessage: this.#partialMessage,
        retryState: this.#retryState,
        activity: this.#activity,
        signal,
      });
    this.#partialMessage = [];
    const attempt = transport.startRead(timeoutCount, signal);
    try {
      if (kind === "sse") yield* this.#fetchEvents(endpoint, attempt);
      else yield await this.#fetchPage(endpoint, attempt, kind === "long-poll");
    } catch (error) {
      transport.recordError(endpoint, error, signal);
      throw error;
    } finally {
      attempt.release();
    }
  }

  #fetchResponse(endpoint: Endpoint, attempt: Attempt, query: Record<string, string>) {
    const { name, token, transport } = this.connection;
    const request = {
      method: "GET",
      path: buildStreamPath(name),
      query: { ...query, offset: this.#offset },
      headers: READ_HEADERS,
      ticket: this.connection.getResumeTicket(),
    };
    const expectsHold = query.live === "sse" && this.#retryState.expectsHold;
    return transport.fetchResponse(endpoint, request, token, attempt, expectsHold);
  }

  async *#fetchEvents(endpoint: Endpoint, attempt: Attempt): AsyncGenerator<RawChunk> {
    const isJson = this.format === "messages";
    // Text events would turn CR into LF.
    const query = { ...EVENT_STREAM_QUERY, ...(!isJson && { encoding: "base64" }) };
    const response = await this.#fetchResponse(endpoint, attempt, query);
    const payloads: Payload[] = [];
    for await (const events of readEvents(response, attempt, this.connection.transport.maxIdleTimeoutMs)) {
      for (const { type, data } of events) {
        if (type === "data") payloads.push(isJson ? data : decodeBase64(data));
        if (type !== "control") continue;
        const control: ControlEvent = JSON.parse(data);
        yield {
          payloads: payloads.splice(0),
          offset: control.streamNextOffset,
          closeReason: control.streamClosed ? (control.closeReason ?? "completed") : undefined,
          isUpToDate: control.upToDate === true,
        };
      }
    }
  }

  async #fetchPage(endpoint: Endpoint, attempt: Attempt, isLongPoll: boolean): Promise<RawChunk> {
    const [pageBytes, startTime] = [this.#pageBytes, performance.now()];
    const query = { max_bytes: `${pageBytes}`, ...(isLongPoll && LONG_POLL_QUERY) };
    // A node before release 0.4 ignores `heartbeat`, and answers after 20 s by default.
    if (isLongPoll)
      attempt.idleTimeoutMs = Math.max(
        attempt.idleTimeoutMs,
        DEFAULT_IDLE_TIMEOUT_MS,
        this.connection.transport.maxIdleTimeoutMs,
      );
    this.#pageBytes = Math.max(PAGE_BYTES.min, Math.floor(pageBytes / 4));
    const chunk = await readRawChunk(await this.#fetchResponse(endpoint, attempt, query), attempt);
    const mayGrow =
      !chunk.isUpToDate &&
      (performance.now() - startTime < FAST_PAGE_DURATION_MS || pageBytes < PAGE_BYTES.initial);
    this.#pageBytes = Math.min(PAGE_BYTES.max, mayGrow ? 2 * pageBytes : pageBytes);
    return chunk;
  }
}

/** `decodeChunk` is called in the order of the chunks. */
function openReader<T>(
  connection: Connection,
  options: ReadOptions,
  format: Format,
  decodeChunk: (chunk: RawChunk) => Chunk<T>,
): AsyncGenerator<Chunk<T>> {
  const readChunks = (signal: AbortSignal) =>
    new Reader(connection, { ...options, signal }, format).readChunks();
  const onStart = options.live === false ? undefined : () => connection.transport.routes.addLiveReader();
  return createCancellableGenerator(
    { readValues: readChunks, mapValue: decodeChunk, onStart },
    options.signal,
  );
}

export function readBytes(connection: Connection, options: ReadOptions): AsyncGenerator<Chunk<Uint8Array>> {
  return openReader(connection, options, "bytes", ({ payloads, offset, closeReason }) => ({
    data: decodeBytes(payloads),
    offset,
    closeReason,
  }));
}

export function readText(connection: Connection, options: ReadOptions): AsyncGenerator<Chunk<string>> {
  let [data, remainder]: [string, Uint8Array] = ["", new Uint8Array()];
  return openReader(connection, options, "text", ({ payloads, offset, closeReason }) => {
    [data, remainder] = decodeText([remainder, ...payloads], closeReason !== undefined);
    return { data, offset: rewindOffset(offset, remainder.length), closeReason };
  });
}

export function readMessages<T>(connection: Connection, options: ReadOptions): AsyncGenerator<Chunk<T[]>> {
  return openReader(connection, options, "messages", ({ payloads, offset, closeReason }) => ({
    data: decodeMessages<T>(payloads),
    offset,
    closeReason,
  }));
}
