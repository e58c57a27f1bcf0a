import { buildBarrierRequest, completeBarriers } from "./barriers.js";
import type { Batcher } from "./batcher.js";
import { Connection } from "./connection.js";
import { BYTE_ENCODING, encodeContents, JSON_ENCODING } from "./encoding.js";
import { hasErrorCode, isAbsentStream, ResponseError } from "./errors.js";
import { fetchIncarnation, getIncarnationId, sendCreation, sendToIncarnation } from "./incarnation.js";
import {
  fetchEntry,
  fetchMetadata,
  type MetadataOptions,
  type StreamEntry,
  type StreamMetadata,
} from "./metadata.js";
import { type MetadataPatch, sendPatch, type UpdateOptions } from "./metadata-patch.js";
import { type Page, type PageOptions, readBytePage, readMessagePage, readTextPage } from "./pages.js";
import { Producer, type ProducerOptions } from "./producer.js";
import {
  buildCloseHeaders,
  buildStreamPath,
  type CloseReason,
  type Closure,
  getStoredName,
  isJsonType,
  parseClosure,
  parseOffset,
  parseStartOffset,
} from "./protocol.js";
import { type Chunk, type ReadOptions, readBytes, readMessages, readText } from "./reader.js";
import { CAN_SHARE_WORK } from "./runtime.js";
import type { Transport } from "./transport.js";

const DEFAULT_CONTENT_TYPE = "text/plain";

export interface CreateOptions {
  /** Default: `text/plain`. Messages need `application/json`. */
  contentType?: string;
  /** Deletes the stream after this time without a read or a write. */
  ttlSeconds?: number;
  /** Closes the stream as `failed` after this time without an append or a renewal. */
  writerTimeoutSeconds?: number;
}

export interface ForkOptions extends Omit<CreateOptions, "contentType"> {
  /** The end of the inherited bytes: a token or a byte position. Default: the source's tail. */
  offset?: string | number;
  /** The number of further JSON messages, or bytes, to inherit after `offset`. */
  subOffset?: number;
}

function buildTimeoutHeaders({ ttlSeconds, writerTimeoutSeconds }: CreateOptions): Record<string, string> {
  const headers: Record<string, string> = {};
  if (ttlSeconds !== undefined) headers["Stream-TTL"] = `${ttlSeconds}`;
  if (writerTimeoutSeconds !== undefined) headers["Stream-Writer-Timeout"] = `${writerTimeoutSeconds}`;
  return headers;
}

export class Stream {
  private readonly connection: Connection;
  readonly #path: string;

  /** @internal */
  constructor(
    readonly name: string,
    transport: Transport,
    private readonly batcher: Batcher,
  ) {
    this.connection = new Connection(name, transport);
    this.#path = buildStreamPath(name);
  }

  #recordRead<M extends StreamMetadata>(metadata: M | undefined): M | undefined {
    if (metadata && !metadata.closeReason) this.connection.recordFiniteRead();
    return metadata;
  }

  /** Creates the stream, or confirms that it has this configuration. Returns its tail offset. */
  async create(options: CreateOptions = {}): Promise<string> {
    const headers = {
      "Content-Type": options.contentType ?? DEFAULT_CONTENT_TYPE,
      ...buildTimeoutHeaders(options),
    };
    this.connection.writerTimeoutSeconds = options.writerTimeoutSeconds;
    await completeBarriers(this.connection);
    return sendCreation(this.connection, headers);
  }

  /** Sends a `HEAD` request, which does not renew the TTL. Returns `undefined` if the stream does not exist. */
  getMetadata(options: MetadataOptions = {}): Promise<StreamMetadata | undefined> {
    return fetchMetadata(this.connection, options).then((metadata) => this.#recordRead(metadata));
  }

  /** Like `getMetadata`, with `attributes` and `updatedAt`. The token must allow reading. */
  getEntry({ signal }: { signal?: AbortSignal } = {}): Promise<StreamEntry | undefined> {
    return fetchEntry(this.connection, signal).then((metadata) => this.#recordRead(metadata));
  }

  /**
   * Changes the attributes or the expiry, also of a closed stream. If an answer is lost and 16 other patches
   * precede the retry, it fails with `outcome_unknown`.
   */
  updateMetadata(patch: MetadataPatch, options: UpdateOptions = {}): Promise<void> {
    return sendPatch(this.connection, patch, options);
  }

  /**
   * Creates the stream `name`, which starts with this stream's bytes, or confirms that it exists. The token for
   * `name` must also allow reading this stream.
   */
  async fork(name: string, options: ForkOptions = {}): Promise<Stream> {
    const fork = new Stream(name, this.connection.transport, this.batcher);
    const headers: Record<string, string> = {
      "Stream-Forked-From": this.#path,
      ...buildTimeoutHeaders(options),
    };
    if (options.offset !== undefined) headers["Stream-Fork-Offset"] = `${options.offset}`;
    if (options.subOffset !== undefined) headers["Stream-Fork-Sub-Offset"] = `${options.subOffset}`;
    fork.connection.writerTimeoutSeconds = options.writerTimeoutSeconds;
    await completeBarriers(fork.connection, undefined, this.name);
    await sendCreation(fork.connection, headers, this.name);
    return fork;
  }

  /** Discards the bytes before `offset`: a token, a byte position or `"now"`. Returns the first retained offset. */
  async trim(offset: string | number): Promise<string> {
    const { connection } = this;
    const request = {
      method: "POST",
      path: buildStreamPath(this.name, "trim"),
      query: { offset: `${offset}` },
    };
    if (offset !== "now") return sendToIncarnation(connection, request, parseStartOffset);
    // A retry with "now" would also discard the bytes that were appended since the first attempt.
    const metadata = await fetchMetadata(connection, {});
    request.query.offset = metadata?.nextOffset ?? "0";
    if (!metadata) return sendToIncarnation(connection, request, parseStartOffset);
    const headers = { "Stream-Incarnation": getIncarnationId(metadata.nextOffset) };
    return connection.sendRequest({ ...request, headers }, parseStartOffset);
  }

  /**
   * Excludes the unanswered appends of all producers that have stopped, in any process, and returns the tail offset.
   * Call it before you read a stream in order to continue the work of another process. Producers that are still
   * running repeat their appends, and do not fail. The token must allow writing.
   */
  async fenceAppends({ signal }: { signal?: AbortSignal } = {}): Promise<string> {
    const request = buildBarrierRequest(
      this.name,
      await fetchIncarnation(this.connection, this.name, signal),
    );
    return this.connection.sendRequest({ ...request, signal }, parseOffset);
  }

  /** Closes the stream, which stops its producers. A closed stream keeps its first reason. */
  close(reason: CloseReason = "completed"): Promise<Closure> {
    const request = { method: "POST", path: this.#path, headers: buildCloseHeaders(reason) };
    return sendToIncarnation(this.connection, { ...request, requestClass: "producer" }, parseClosure);
  }

  /**
   * Like `close`, but returns `undefined` if the stream whose offsets have `offsetIncarnation` is gone.
   * @internal
   */
  async closeIncarnation(reason: CloseReason, offsetIncarnation: number): Promise<Closure | undefined> {
    const metadata = await fetchMetadata(this.connection, {}, "producer");
    if (!metadata || Number.parseInt(metadata.nextOffset, 10) !== offsetIncarnation) return undefined;
    const headers = {
      ...buildCloseHeaders(reason),
      "Stream-Incarnation": getIncarnationId(metadata.nextOffset),
    };
    try {
      const request = { method: "POST", path: this.#path, headers, requestClass: "producer" } as const;
      return await this.connection.sendRequest(request, parseClosure);
    } catch (error) {
      if (!isAbsentStream(error)) throw error;
      return undefined;
    }
  }

  /**
   * Appends the JSON `message` and returns true, unless the stream is closed or has stored that of another call.
   * @internal
   */
  async tryAppendOnce(message: object): Promise<boolean> {
    const headers = {
      "Content-Type": "application/json",
      "Stream-Seq": "0",
      // A node acknowledges a producer's duplicate before it compares `Stream-Seq`, so a retry keeps its result.
      "Producer-Id": crypto.randomUUID(),
      "Producer-Epoch": "0",
      "Producer-Seq": "0",
    };
    const body = encodeContents([JSON.stringify(message)]);
    try {
      const request = { method: "POST", path: this.#path, headers, body, requestClass: "producer" } as const;
      await sendToIncarnation(this.connection, request, parseOffset);
      return true;
    } catch (error) {
      if (hasErrorCode(error, "stream_seq_regression") || hasErrorCode(error, "stream_closed")) return false;
      throw error;
    }
  }

  /** Also succeeds if the stream does not exist, which a retry cannot distinguish from its own deletion. */
  delete(): Promise<void> {
    return this.#sendDeletion(undefined);
  }

  /** Like `delete`, but also deletes the stream's forks and theirs, if the token allows that. */
  purge(): Promise<void> {
    return this.#sendDeletion({ purge: "true" });
  }

  async #sendDeletion(query: Record<string, string> | undefined): Promise<void> {
    const { connection } = this;
    // An earlier producer must not bind itself to the incarnation that the caller creates next.
    if (CAN_SHARE_WORK)
      await Promise.allSettled(connection.transport.pendingBindings.getValues(getStoredName(this.name)));
    connection.createdIncarnation = undefined;
    try {
      await sendToIncarnation(
        connection,
        {
          method: "DELETE",
          path: this.#path,
          query,
          expectedStatus: 204,
          requestClass: query && "long-running",
        },
        () => {},
      );
    } catch (error) {
      const isAbsent =
        error instanceof ResponseError && /^stream_(not_found|soft_deleted|recreated)$/.test(error.code);
      if (!isAbsent) throw error;
    }
  }

  /** Returns a producer of text or bytes. `contentType` must be the stream's, by default `text/plain`. */
  createProducer(options: ProducerOptions & { contentType?: string } = {}): Producer<string | Uint8Array> {
    const contentType = options.contentType ?? DEFAULT_CONTENT_TYPE;
    if (isJsonType(contentType)) {
      throw new TypeError("contentType application/json requires createMessageProducer");
    }
    return new Producer(this.connection, this.batcher, BYTE_ENCODING, contentType, options);
  }

  /** Returns a producer for an `application/json` stream. Each value, an array too, is one message. */
  createMessageProducer<T = unknown>(options: ProducerOptions = {}): Producer<T> {
    return this.createProducerOfClass(Producer<T>, options);
  }

  /** @internal */
  createProducerOfClass<T>(ProducerClass: typeof Producer<T>, options: ProducerOptions = {}): Producer<T> {
    return new ProducerClass(this.connection, this.batcher, JSON_ENCODING, "application/json", options);
  }

  /** Not for `application/json` streams, whose chunks would each be a JSON array. */
  readBytes(options: ReadOptions = {}): AsyncGenerator<Chunk<Uint8Array>> {
    return readBytes(this.connection, options);
  }

  /** Chunks and their offsets end between characters. Invalid UTF-8 becomes U+FFFD. */
  readText(options: ReadOptions = {}): AsyncGenerator<Chunk<string>> {
    return readText(this.connection, options);
  }

  /** Reads an `application/json` stream. The messages are not validated against `T`. */
  readMessages<T = unknown>(options: ReadOptions = {}): AsyncGenerator<Chunk<T[]>> {
    return readMessages<T>(this.connection, options);
  }

  /** Reads part of the stream in one request. Not for `application/json` streams. */
  readBytePage(options: PageOptions = {}): Promise<Page<Uint8Array>> {
    return readBytePage(this.connection, options);
  }

  /** Like `readBytePage`. An incomplete last character is left for the next read. */
  readTextPage(options: PageOptions = {}): Promise<Page<string>> {
    return readTextPage(this.connection, options);
  }

  /** Reads part of an `application/json` stream in one request, such as its last messages. */
  readMessagePage<T = unknown>(options: PageOptions = {}): Promise<Page<T[]>> {
    return readMessagePage<T>(this.connection, options);
  }
}
