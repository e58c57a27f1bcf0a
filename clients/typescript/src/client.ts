import { Batcher } from "./batcher.js";
import { Connection } from "./connection.js";
import { hasErrorCode } from "./errors.js";
import { createFeed, deleteFeed, type Feed, type FeedOptions, listFeeds } from "./feeds.js";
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
import { flushProducers } from "./unconfirmed-values.js";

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

  /**
   * Waits for the values that this client's producers have now, as before an exit. It fails with `values_not_stored`
   * if a producer has failed with unacknowledged values, and neither a call nor the log has reported that.
   */
  flush({ signal }: { signal?: AbortSignal } = {}): Promise<void> {
    return flushProducers(this.#transport, signal);
  }

  /** Yields streams in bytewise order of their names. Without a partition key in `prefix`, each page queries every group. */
  listStreams(options: ListOptions = {}): AsyncGenerator<StreamEntry> {
    return listStreams(new Connection(options.prefix ?? "", this.#transport), options);
  }

  /** Returns the most recently updated streams, newest first. `prefix` must contain a partition key. */
  listNewestStreams(prefix: string, options: NewestOptions = {}): Promise<NewestStreams> {
    return listNewestStreams(new Connection(prefix, this.#transport), options);
  }

  /** Creates the feed, or confirms its options. Every later change of a stream has its event. */
  createFeed(id: string, options: FeedOptions): Promise<Feed> {
    return createFeed(new Connection("", this.#transport), id, options);
  }

  listFeeds({ signal }: { signal?: AbortSignal } = {}): Promise<Feed[]> {
    return listFeeds(new Connection("", this.#transport), signal);
  }

  /** Deletes the feed and its streams, if it exists. */
  deleteFeed(id: string, { signal }: { signal?: AbortSignal } = {}): Promise<void> {
    return deleteFeed(new Connection("", this.#transport), id, signal);
  }

  /** Purges every stream whose name starts with `prefix`, except a feed's. Stop their writers first. */
  async purgePrefix(prefix: string): Promise<void> {
    if (!prefix) throw new TypeError("prefix is empty, which would purge every stream");
    const entries = listStreams(new Connection(prefix, this.#transport), {}, { include_deleted: "true" });
    const ignoreFeedStream = (error: unknown) => {
      if (!hasErrorCode(error, "owned_by_feed")) throw error;
    };
    const purgeEntries = async () => {
      for await (const { name } of entries) await this.getStream(name).purge().catch(ignoreFeedStream);
    };
    // The first failure ends `entries`. No purge is still running when it is reported.
    for (const result of await Promise.allSettled(
      Array.from({ length: MAX_CONCURRENT_PURGES }, purgeEntries),
    ))
      if (result.status === "rejected") throw result.reason;
  }
}
