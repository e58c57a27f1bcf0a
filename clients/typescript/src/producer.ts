/** The exactly-once producer. */

import type { ProducerIdentity } from "./append.js";
import { AppendSequence } from "./append-sequence.js";
import type { Batcher } from "./batcher.js";
import type { Connection } from "./connection.js";
import type { Encoding } from "./encoding.js";
import { ResponseError, TailwaterError } from "./errors.js";
import { IdleMonitor } from "./idle-monitor.js";
import { submitValues } from "./pipe.js";
import {
  buildStreamPath,
  type CloseReason,
  type Closure,
  generateRequestIdHeader,
  parseClosure,
  type ResultHeaders,
} from "./protocol.js";

export interface ProducerOptions {
  /** For fencing: a higher `epoch` stops earlier producers with this `id`. Default: a random ID. */
  identity?: ProducerIdentity;
  /** Stops the producer. Its unacknowledged appends may or may not be stored. */
  signal?: AbortSignal;
}

const RESOLVED_PROMISE = Promise.resolve();

/** Appends values in the order of the calls, each atomically and exactly once. */
export class Producer<T> {
  readonly #sequence: AppendSequence<T>;
  readonly #idleMonitor: IdleMonitor;
  #closure: Promise<Closure> | undefined;

  /** @internal */
  constructor(
    connection: Connection,
    batcher: Batcher,
    encoding: Encoding<T>,
    contentType: string,
    { identity, signal }: ProducerOptions,
  ) {
    // `randomUUID` is absent from pages that are served without TLS.
    const ownIdentity = identity ?? { id: crypto.getRandomValues(new Uint32Array(4)).join("-"), epoch: 0 };
    this.#sequence = new AppendSequence(connection, batcher, encoding, contentType, ownIdentity, signal);
    if (identity) this.#sequence.checkEpoch = () => this.#checkEpoch();
    this.#idleMonitor = new IdleMonitor(this.#sequence, batcher);
    // After a failure, the first request repeats the binding and reports its error.
    if (this.#sequence.incarnation === undefined) this.#sequence.startBinding().catch(() => {});
  }

  /** The position after the last acknowledged append. */
  get acknowledgedOffset(): string | undefined {
    return this.#sequence.getAcknowledgedOffset();
  }

  /**
   * Aborted when the producer fails, or when another client closes the stream. Pass it to the source of the
   * values, such as a model request.
   */
  get signal(): AbortSignal {
    this.#idleMonitor.watchClosure();
    return this.#sequence.signal;
  }

  /** Resolves when `value` and all earlier values are durable, with an offset at or after its end. */
  append(value: T): Promise<string | undefined> {
    try {
      this.#sequence.addValue(value, false);
    } catch (error) {
      return Promise.reject(error);
    }
    return this.flush();
  }

  /**
   * Queues `value`, and resolves when the queue has capacity for more. This is no acknowledgement: call
   * `flush` or `close` for that. A high surrogate at the end of a string is queued with the next value.
   */
  submit(value: T): Promise<void> {
    try {
      this.#sequence.addValue(value, true);
    } catch (error) {
      return Promise.reject(error);
    }
    return this.#sequence.hasCapacity() ? RESOLVED_PROMISE : this.#sequence.waitForCapacity();
  }

  /**
   * Resolves with `acknowledgedOffset` when all earlier values are durable. Before the first value, it fences
   * the earlier epochs of `identity`, so that a later read shows all that they have stored.
   */
  flush(): Promise<string | undefined> {
    if (this.#sequence.identity.epoch > 0 && !this.#sequence.hasValues())
      return this.#fenceEarlierEpochs().then(() => this.acknowledgedOffset);
    return this.#sequence.waitForAcknowledgements();
  }

  /** Flushes, and then closes the stream. */
  close(reason: CloseReason = "completed"): Promise<Closure> {
    this.#closure ??= this.#closeStream(reason);
    return this.#closure;
  }

  /**
   * Renews the stream's writer timeout until `operation`, such as a tool call, settles. Rejects as soon as the
   * producer fails.
   */
  keepAlive<R>(operation: Promise<R>): Promise<R> {
    const endRenewals = this.#idleMonitor.startRenewals();
    return this.#sequence.raceWithAbort(operation).finally(() => {
      endRenewals();
      this.#sequence.markFailureReported();
    });
  }

  /**
   * Appends all values of `source` and closes the stream: as `failed` if `source` throws, with the outcome of an
   * AI SDK response, and otherwise as `completed`. It renews the writer timeout while it waits for `source`. If the
   * producer fails, as after a reader has closed the stream, it rejects at once, and ends `source` at its next value.
   */
  async pipeFrom(source: AsyncIterable<T> | Iterable<T>): Promise<Closure> {
    const submission = submitValues(source, this.#sequence);
    try {
      await this.keepAlive(submission.then(() => this.#sequence.waitForAcknowledgements()));
    } catch (error) {
      this.#sequence.throwIfAborted();
      // The source's error is the cause, so it takes precedence over an error of `close`.
      await this.close("failed").catch(() => {});
      throw error;
    }
    return this.close(await submission);
  }

  /** Claims the epoch. In one that another producer uses, a node would acknowledge new bytes as duplicates. */
  async #checkEpoch(): Promise<void> {
    const headers = await this.#sendEmptyRequest({
      "Stream-Keep-Alive": "true",
      ...generateRequestIdHeader(),
    });
    if (headers.get("producer-expected-seq") !== "0") throw this.#buildEpochError();
  }

  async #fenceEarlierEpochs(): Promise<void> {
    const earlierEpoch = this.#sequence.identity.epoch - 1;
    await this.#sendEmptyRequest({ "Producer-Fence": "true", "Producer-Epoch": `${earlierEpoch}` });
  }

  async #sendEmptyRequest(otherHeaders: Record<string, string>): Promise<ResultHeaders> {
    await this.#sequence.completeBinding();
    const { connection, signal } = this.#sequence;
    const request = {
      method: "POST",
      path: buildStreamPath(connection.name),
      requestClass: "producer",
    } as const;
    const { "Stream-Barrier-Index": _, ...producerHeaders } = this.#sequence.headers;
    const headers = { ...producerHeaders, ...otherHeaders };
    return connection.sendRequest({ ...request, headers, signal, expectedStatus: 204 }, (result) => result);
  }

  async #closeStream(reason: CloseReason): Promise<Closure> {
    this.#idleMonitor.stopProbes();
    this.#sequence.endValues();
    await this.#sequence.waitForAcknowledgements();
    if (!this.#sequence.hasValues())
      await this.#sequence.checkEpoch?.().catch((error) => {
        // The closure reports its own refusals, and its token need not allow a keep-alive.
        if (!(error instanceof ResponseError)) throw error;
      });
    const headers = await this.#sequence.sendClosure(reason);
    // A duplicate of another producer's append succeeds without closing the stream.
    if (headers.get("producer-seq") && !headers.get("stream-closed")) throw this.#buildEpochError();
    return parseClosure(headers);
  }

  #buildEpochError(): TailwaterError {
    const { id, epoch } = this.#sequence.identity;
    return new TailwaterError("epoch_in_use", `producer ${id} has used epoch ${epoch}; use a higher epoch`);
  }
}
