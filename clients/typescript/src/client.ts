import { Batcher } from "./batcher.js";
import { Connection } from "./connection.js";
import {
  type ListOptions,
  listNewestStreams,
  listStreams,
  type NewestOptions,
  type NewestStreams,
  type StreamEntry,
} from "./metadata.js";
import type { ClientOptions, ConnectionState } from "./options.js";
import { Stream } from "./stream.js";
import { Transport } from "./transport.js";

const MAX_CONCURRENT_PURGES = 32;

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

  /** Yields streams in bytewise order of their names. Without a partition key in `prefix`, each page queries every group. */
  listStreams(options: ListOptions = {}): AsyncGenerator<StreamEntry> {
    return listStreams(new Connection(options.prefix ?? "", this.#transport), options);
  }

  /** Returns the most recently updated streams, newest first. `prefix` must contain a partition key. */
  listNewestStreams(prefix: string, options: NewestOptions = {}): Promise<NewestStreams> {
    return listNewestStreams(new Connection(prefix, this.#transport), options);
  }

  /** Purges every stream whose name starts with `prefix`. Stop their writers first. */
  async purgePrefix(prefix: string): Promise<void> {
    if (!prefix) throw new TypeError("prefix is empty, which would purge every stream");
    const entries = listStreams(new Connection(prefix, this.#transport), {}, { include_deleted: "true" });
    const purgeEntries = async () => {
      for await (const { name } of entries) await this.getStream(name).purge();
    };
    // The first failure ends `entries`. No purge is still running when it is reported.
    for (const result of await Promise.allSettled(
      Array.from({ length: MAX_CONCURRENT_PURGES }, purgeEntries),
    ))
      if (result.status === "rejected") throw result.reason;
  }
}
