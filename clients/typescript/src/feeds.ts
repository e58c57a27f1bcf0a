// Creates, describes and deletes feeds. A consumer reads their streams like any other.

import type { Connection } from "./connection.js";
import { encodeContents } from "./encoding.js";
import { hasErrorCode, TailwaterError } from "./errors.js";
import type { CloseReason } from "./protocol.js";
import { RetryState } from "./retry.js";

export type FeedEventKind = "created" | "closed" | "deleted" | "expired";

export interface Feed {
  id: string;
  /** The feed's streams are `DESTINATION/0` and so on. */
  destination: string;
  /** The start of the names of the source streams. */
  prefix: string;
  events: FeedEventKind[];
  /** The number of the feed's streams. */
  partitions: number;
  /** How long events are kept, such as `12h`. */
  retention: string;
}

export interface FeedOptions extends Partial<Omit<Feed, "id">> {
  destination: string;
  signal?: AbortSignal;
}

/** A message in a feed's stream. In a gap, all fields but `event` and `time` are `null`. */
export interface FeedEvent {
  event: FeedEventKind | "gap";
  stream: string | null;
  incarnation: string | null;
  next_offset: string | null;
  close_reason: CloseReason | null;
  time: string;
}

function fetchListing(connection: Connection, signal: AbortSignal | undefined) {
  const request = { method: "GET", path: "/v1/feeds", signal };
  return connection.sendRequest(request, (_, body): { feeds: Feed[]; version?: string } => JSON.parse(body));
}

/** A change waits for every group. The version keeps an attempt that arrives late from undoing a later change. */
async function buildChange(
  connection: Connection,
  method: string,
  id: string,
  signal: AbortSignal | undefined,
) {
  if (!id) throw new TypeError("the feed's id is empty");
  const { version } = await fetchListing(connection, signal);
  return {
    method,
    path: `/v1/feeds/${encodeURIComponent(id)}${version === undefined ? "" : `?version=${version}`}`,
    signal,
    requestClass: "long-running" as const,
  };
}

export async function createFeed(connection: Connection, id: string, options: FeedOptions): Promise<Feed> {
  const { signal, ...settings } = options;
  const headers = { "Content-Type": "application/json" };
  const body = encodeContents([JSON.stringify(settings)]);
  while (true) {
    const request = { ...(await buildChange(connection, "PUT", id, signal)), headers, body };
    const retryState = new RetryState(connection, signal);
    try {
      return await connection.sendRequest(request, (_, text) => JSON.parse(text), retryState);
    } catch (error) {
      if (!hasErrorCode(error, "precondition_failed")) throw error;
      if (retryState.isOutcomeUnknown) {
        const detail = "the feed is absent, but an attempt whose answer was lost may have created it before";
        throw new TailwaterError("outcome_unknown", detail, { cause: error });
      }
    }
  }
}

export async function listFeeds(connection: Connection, signal: AbortSignal | undefined): Promise<Feed[]> {
  return (await fetchListing(connection, signal)).feeds;
}

export async function deleteFeed(connection: Connection, id: string, signal: AbortSignal | undefined) {
  const request = { ...(await buildChange(connection, "DELETE", id, signal)), expectedStatus: 204 };
  try {
    await connection.sendRequest(request, () => {});
  } catch (error) {
    if (!hasErrorCode(error, "feed_not_found")) throw error;
  }
}
