import { Batcher } from "./batcher.js";
import { Connection } from "./connection.js";
import { type ListOptions, listStreams, type StreamMetadata } from "./metadata.js";
import type { ClientOptions, ConnectionState } from "./options.js";
import { Stream } from "./stream.js";
import { Transport } from "./transport.js";

/** The producers of one client share batches and connections, so use one client for each process. */
export class Client {
  readonly #transport: Transport;
  readonly #batcher: Batcher;

  constructor(options: ClientOptions) {
    this.#transport = new Transport(options);
    this.#batcher = new Batcher(this.#transport);
  }

  get connectionState(): ConnectionState {
    return this.#transport.connectionState;
  }

  /** Returns a handle, without sending a request. */
  getStream(name: string): Stream {
    return new Stream(name, this.#transport, this.#batcher);
  }

  /** Yields streams in bytewise order of their names. Each page queries every group, so it is for administration. */
  listStreams(options: ListOptions = {}): AsyncGenerator<StreamMetadata> {
    return listStreams(new Connection(options.prefix ?? "", this.#transport), options);
  }
}
