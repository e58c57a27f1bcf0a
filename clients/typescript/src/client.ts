import { type ClientOptions, Connection, EndpointList } from "./connection.js";
import { ResponseError } from "./errors.js";
import { createByteEncoding, JSON_ENCODING, Producer, type ProducerOptions } from "./producer.js";
import { buildCloseHeaders, type CloseReason, type Closure, parseClosure, parseOffset } from "./protocol.js";
import { type Chunk, type ReadOptions, readBytes, readMessages, readText } from "./reader.js";

const DEFAULT_CONTENT_TYPE = "text/plain";

export interface CreateOptions {
  /** Default: `text/plain`. Messages need `application/json`. */
  contentType?: string;
  /** Deletes the stream after this time without a read or a write. */
  ttlSeconds?: number;
  /** Closes the stream as `failed` after this time without an append. */
  writerTimeoutSeconds?: number;
}

export class Client {
  readonly #endpoints: EndpointList;

  constructor(private readonly options: ClientOptions) {
    this.#endpoints = new EndpointList(options.endpoints);
  }

  /** Returns a handle, without sending a request. */
  getStream(name: string): Stream {
    return new Stream(name, new Connection(name, this.#endpoints, this.options));
  }
}

export class Stream {
  /** @internal */
  constructor(
    readonly name: string,
    private readonly connection: Connection,
  ) {}

  /** Creates the stream, or confirms that it has this configuration. Returns its tail offset. */
  create({ contentType, ttlSeconds, writerTimeoutSeconds }: CreateOptions = {}): Promise<string> {
    const headers: Record<string, string> = { "Content-Type": contentType ?? DEFAULT_CONTENT_TYPE };
    if (ttlSeconds !== undefined) headers["Stream-TTL"] = `${ttlSeconds}`;
    if (writerTimeoutSeconds !== undefined) headers["Stream-Writer-Timeout"] = `${writerTimeoutSeconds}`;
    return this.connection.sendRequest({ method: "PUT", headers }, parseOffset);
  }

  /** Closes the stream, which stops its producers. A closed stream keeps its first reason. */
  close(reason: CloseReason = "completed"): Promise<Closure> {
    return this.connection.sendRequest({ method: "POST", headers: buildCloseHeaders(reason) }, parseClosure);
  }

  /** Also succeeds if the stream does not exist, which a retry cannot distinguish from its own deletion. */
  async delete(): Promise<void> {
    try {
      await this.connection.sendRequest({ method: "DELETE" }, () => {});
    } catch (error) {
      const isAbsent = error instanceof ResponseError && /^stream_(not_found|soft_deleted)$/.test(error.code);
      if (!isAbsent) throw error;
    }
  }

  /** Returns a producer of text or bytes. `contentType` must be the stream's, by default `text/plain`. */
  createProducer(options: ProducerOptions & { contentType?: string } = {}): Producer<string | Uint8Array> {
    const encoding = createByteEncoding(options.contentType ?? DEFAULT_CONTENT_TYPE);
    if (/^application\/json\s*(;|$)/i.test(encoding.contentType)) {
      throw new TypeError("contentType application/json requires createMessageProducer");
    }
    return new Producer(this.connection, encoding, options);
  }

  /** Returns a producer for an `application/json` stream. Each value, an array too, is one message. */
  createMessageProducer<T = unknown>(options: ProducerOptions = {}): Producer<T> {
    return new Producer<T>(this.connection, JSON_ENCODING, options);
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
}
