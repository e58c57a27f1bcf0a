/**
 * Sends the appends of all producers of a client, and retries each until it has a final result. While only
 * one producer is active, each append is a request of its own. Otherwise they are batched by leader and token.
 */

import { Append, type AppendSource, buildSingleRequest, MIN_UPLOAD_BYTES } from "./append.js";
import { IdleTimeoutError } from "./attempt.js";
import { Batch, type BatchResult, BatchResultParser } from "./batch.js";
import type { Endpoint } from "./endpoints.js";
import { ResponseError, RetryTimeoutError } from "./errors.js";
import { parseOffset, type ResultHeaders } from "./protocol.js";
import { isRetryable, RetryState } from "./retry.js";
import { MIN_WAITING_BYTES, RetryWindows } from "./retry-window.js";
import { CAN_SHARE_WORK } from "./runtime.js";
import { sleep } from "./signals.js";
import { type Transport, UPLOAD_BYTES_PER_MS } from "./transport.js";

/** The number of concurrent appends from which a worker thread sends the requests. */
const WORKER_APPEND_COUNT = 256;
/** The interval between a queue's batches, for each of its unfinished batches. */
const BATCH_INTERVAL_MS = 3;
const DELAYED_BATCH_INTERVAL_MS = 20;
/** A small batch waits up to this long for the queue's unfinished ones, so that a slow node gets fewer packets. */
const MAX_SMALL_BATCH_DELAY_MS = 20;
/** Time for which appends are sent singly after a refusal of `/v1/batch`, for example by a proxy. */
const BATCH_SUSPENSION_MS = 60_000;
/** At this rate, all of a producer's appends in flight finish within the timeout of one. */
const FAST_UPLOAD_BYTES_PER_MS = 4 * UPLOAD_BYTES_PER_MS;
const MAX_UPLOAD_TIMEOUT_COUNT = 3;

/** Appends that can share a request. */
interface Queue {
  readonly endpoint: Endpoint;
  readonly token: string | undefined;
  readonly intervalMs: number;
  /** All but the last are full. */
  readonly batches: Batch[];
  /** The map that contains this queue until it is idle. */
  readonly owner: QueuesByToken;
  requestCount: number;
  isDraining: boolean;
}

type QueuesByToken = Map<string | undefined, Queue>;

function removeIdleQueue(queue: Queue): void {
  if (!queue.isDraining && queue.requestCount === 0) queue.owner.delete(queue.token);
}

export class Batcher {
  readonly #queues = new WeakMap<Endpoint, QueuesByToken>();
  /** A batch occupies its connection until its last result, so appends that may be slow share fewer. */
  readonly #delayedQueues = new WeakMap<Endpoint, QueuesByToken>();
  readonly #retryWindows = new RetryWindows();
  #pendingCount = 0;
  #suspensionEndTime = 0;

  constructor(private readonly transport: Transport) {}

  hasOtherProducers(source: AppendSource): boolean {
    return CAN_SHARE_WORK && this.#pendingCount > source.pendingCount;
  }

  submitAppend(append: Append): void {
    this.#pendingCount++;
    append.source.pendingCount++;
    this.#dispatchAppend(append);
  }

  /** Renews the writer timeout. The result has the `Producer-Expected-Seq` of the producer's epoch. */
  sendKeepAlive(source: AppendSource, retryState?: RetryState): Promise<ResultHeaders> {
    return new Promise((resolve, reject) => {
      const handleResult = ({ result, failure }: Append) =>
        result ? resolve(result) : reject(failure?.error);
      const append = new Append(source, undefined, "", 0, undefined, { handleResult });
      append.retryState = retryState;
      this.submitAppend(append);
    });
  }

  #dispatchAppend(append: Append): void {
    const { source } = append;
    if (source.incarnation === undefined) {
      source.completeBinding().then(
        () => this.#dispatchAppend(append),
        (error) => this.#failAppend(append, error),
      );
      return;
    }
    let { token } = this.transport.options;
    if (typeof token === "function") {
      if (source.connection.needsToken) {
        this.#dispatchWithNewToken(append);
        return;
      }
      token = source.connection.token;
    }
    const endpoint = append.retryState?.selectEndpoint() ?? this.transport.routes.selectEndpoint(source);
    if (append.isBatchable() && this.hasOtherProducers(source) && !this.#isBatchingSuspended()) {
      this.#enqueueAppend(append, endpoint, token);
    } else {
      this.#dispatchSingle(append, endpoint, token);
    }
  }

  #dispatchWithNewToken(append: Append): void {
    append.source.connection.loadToken(append.source.signal).then(
      () => this.#dispatchAppend(append),
      (error) => this.#retryAppend(append, error, this.transport.endpoints.current),
    );
  }

  #dispatchSingle(append: Append, endpoint: Endpoint, token: string | undefined): void {
    this.transport
      .runWithPermit(endpoint, endpoint.appendPermits, append.source.signal, () =>
        this.#sendSingle(append, endpoint, token),
      )
      .catch((error) => this.#retryAppend(append, error, endpoint));
  }

  #isBatchingSuspended(): boolean {
    return this.#suspensionEndTime > 0 && performance.now() < this.#suspensionEndTime;
  }

  #enqueueAppend(append: Append, endpoint: Endpoint, token: string | undefined): void {
    const queues = append.retryState || append.sequence === undefined ? this.#delayedQueues : this.#queues;
    let owner = queues.get(endpoint);
    if (!owner) {
      owner = new Map();
      queues.set(endpoint, owner);
    }
    let queue = owner.get(token);
    if (!queue) {
      const intervalMs = queues === this.#queues ? BATCH_INTERVAL_MS : DELAYED_BATCH_INTERVAL_MS;
      queue = { endpoint, token, intervalMs, batches: [], owner, requestCount: 0, isDraining: false };
      owner.set(token, queue);
    }
    if (!queue.batches.at(-1)?.addAppend(append)) {
      const batch = new Batch();
      batch.addAppend(append);
      queue.batches.push(batch);
    }
    if (!queue.isDraining) void this.#drainQueue(queue);
  }

  /** The interval grows with the unfinished batches, so a slow node or process gets fewer, larger ones. */
  async #drainQueue(queue: Queue): Promise<void> {
    queue.isDraining = true;
    while (queue.batches.length > 0) {
      const isBatchFull = await new Promise<boolean>((onStart) => this.#sendQueuedAppends(queue, onStart));
      if (isBatchFull) continue;
      const deadline = performance.now() + MAX_SMALL_BATCH_DELAY_MS;
      await sleep(queue.intervalMs * (queue.requestCount + 1), undefined);
      while (
        queue.requestCount > 0 &&
        (queue.batches[0]?.isSmall() ?? true) &&
        performance.now() < deadline
      ) {
        await sleep(BATCH_INTERVAL_MS, undefined);
      }
    }
    queue.isDraining = false;
    removeIdleQueue(queue);
  }

  /** Takes the appends only when it has a permit, so that the batch includes those that arrived meanwhile. */
  async #sendQueuedAppends(queue: Queue, onStart: (isBatchFull: boolean) => void): Promise<void> {
    const { endpoint, token } = queue;
    let unanswered: (Append | undefined)[] | undefined;
    queue.requestCount++;
    try {
      await this.transport.runWithPermit(endpoint, endpoint.appendPermits, undefined, () => {
        const batch = queue.batches.shift() as Batch;
        unanswered = batch.appends;
        onStart(queue.batches.length > 0);
        const [first, second] = batch.appends;
        return first && !second
          ? this.#sendSingle(first, endpoint, token)
          : this.#sendBatch(batch, endpoint, token);
      });
    } catch (error) {
      for (const append of unanswered ?? queue.batches.splice(0).flatMap(({ appends }) => appends)) {
        if (append) this.#retryAppend(append, error, endpoint);
      }
      onStart(false);
    }
    queue.requestCount--;
    removeIdleQueue(queue);
  }

  async #sendSingle(append: Append, endpoint: Endpoint, token: string | undefined): Promise<void> {
    const { byteCount, source } = append;
    const startTime = performance.now();
    const attempt = this.transport.startAttempt(append.getTimeoutCount(), byteCount, source.signal);
    try {
      const response = await this.transport.fetchResponse(
        endpoint,
        buildSingleRequest(append),
        token,
        attempt,
      );
      // Reading the empty body lets the connection be reused.
      await attempt.readText(response);
      parseOffset(response.headers);
      source.recordActivity(startTime);
      endpoint.acknowledgementTime = performance.now();
      if (byteCount > FAST_UPLOAD_BYTES_PER_MS * (endpoint.acknowledgementTime - startTime))
        source.uploadTimeoutCount = 0;
      this.#acknowledgeAppend(append, response.headers);
    } finally {
      attempt.release();
    }
  }

  /** Clears each element of `batch.appends` whose result it has handled. If it throws, the others need a retry. */
  async #sendBatch(batch: Batch, endpoint: Endpoint, token: string | undefined): Promise<void> {
    this.transport.isBusy = true;
    this.transport.prefersWorker ||= this.#pendingCount >= WORKER_APPEND_COUNT;
    this.transport.routes.refreshRoutes(token);
    const startTime = performance.now();
    const { appends, timeoutCount } = batch;
    const request = batch.buildRequest();
    const attempt = this.transport.startAttempt(timeoutCount, request.body?.length ?? 0);
    const unanswered: (Append | undefined)[] = appends;
    try {
      const response = await this.transport.fetchResponse(endpoint, request, token, attempt);
      const parser = new BatchResultParser();
      for (let bytes = await attempt.readBytes(response); bytes; bytes = await attempt.readBytes(response)) {
        const results = parser.parseChunk(bytes);
        // The cache misses of a short loop overlap, so this one also prefetches the producers for the next.
        for (const result of results) {
          if (result.isSuccess()) unanswered[result.getIndex()]?.source.recordActivity(startTime);
        }
        if (results.some((result) => result.isSuccess())) endpoint.acknowledgementTime = performance.now();
        for (const result of results) this.#handleResult(result, unanswered, endpoint);
      }
      if (unanswered.some(Boolean)) throw new Error("the response to a batch ended before its last result");
    } catch (error) {
      if (!(error instanceof ResponseError) || isRetryable(error) || error.code.startsWith("token_"))
        throw error;
      this.#suspensionEndTime = performance.now() + BATCH_SUSPENSION_MS;
      for (const append of appends) this.#dispatchAppend(append);
    } finally {
      attempt.release();
    }
  }

  #handleResult(result: BatchResult, unanswered: (Append | undefined)[], endpoint: Endpoint): void {
    const index = result.getIndex();
    const append = unanswered[index];
    if (!append) throw new Error(`the response to a batch has the unexpected index ${index}`);
    if (result.isSuccess()) {
      if (!result.hasOffsetParts()) parseOffset(result);
      this.#acknowledgeAppend(append, result);
    } else {
      this.#retryAppend(append, result.buildError(), endpoint);
    }
    unanswered[index] = undefined;
  }

  /** The caller has checked that `headers` have an offset, and are therefore a node's. */
  #acknowledgeAppend(append: Append, headers: ResultHeaders): void {
    append.result = headers;
    this.transport.routes.recordLeader(append.source, headers.get("stream-route"));
    this.transport.reportState(append.retryState ?? append, "connected");
    this.#finishAppend(append);
  }

  #retryAppend(append: Append, error: unknown, endpoint: Endpoint): void {
    if (append.tryAdoptBarrier(error)) {
      this.#dispatchAppend(append);
      return;
    }
    this.#retryWindows.getWindow(append).finishAttempt(append);
    const { source } = append;
    if (error instanceof IdleTimeoutError && append.byteCount >= MIN_UPLOAD_BYTES) {
      const hasPredecessor = (append.sequence ?? 0) > source.acknowledgedCount;
      if (hasPredecessor) {
        this.#deferAppend(append, error);
        return;
      }
      source.uploadTimeoutCount = Math.min(append.getTimeoutCount() + 1, MAX_UPLOAD_TIMEOUT_COUNT);
    }
    append.retryState ??= new RetryState(source.connection, source.signal);
    this.#prepareRetry(append, append.retryState, error, endpoint).then(
      () => this.#dispatchAppend(append),
      (finalError) => this.#failAppend(append, finalError),
    );
  }

  async #prepareRetry(append: Append, state: RetryState, error: unknown, endpoint: Endpoint): Promise<void> {
    await state.prepareRetry(error, endpoint);
    // Cloudflare's requests cannot wake each other.
    if (!(error instanceof IdleTimeoutError) || append.byteCount < MIN_WAITING_BYTES || !CAN_SHARE_WORK)
      return;
    await this.#waitForGroup(append, state);
    await this.#retryWindows.getWindow(append).waitForCapacity(append, state);
    // This call throws, and ends the state `reconnecting`.
    if (append.source.isAborted()) await state.prepareRetry(error, endpoint);
  }

  /** Resolves when the group of `append` answers a keep-alive. Until then, `append` would only stall the others. */
  async #waitForGroup({ source }: Append, state: RetryState): Promise<void> {
    try {
      await this.sendKeepAlive(source, state);
    } catch (error) {
      // The append reports its own refusals.
      if (error instanceof RetryTimeoutError || source.isAborted()) throw error;
    }
  }

  /** Its producer submits `append` again after its predecessors, and its retry timeout starts only then. */
  #deferAppend(append: Append, error: IdleTimeoutError): void {
    append.retryState?.reportSuccess();
    append.retryState = new RetryState(append.source.connection, append.source.signal);
    append.retryState.isOutcomeUnknown = true;
    this.#failAppend(append, error);
  }

  #failAppend(append: Append, error: unknown): void {
    append.failure = { error };
    this.#finishAppend(append);
  }

  #finishAppend(append: Append): void {
    this.#retryWindows.getWindow(append).finishAttempt(append);
    this.#pendingCount--;
    append.source.pendingCount--;
    append.source.onActivity?.();
    append.listener.handleResult(append);
  }
}
