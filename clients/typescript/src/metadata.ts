/** The metadata of streams, from `HEAD` and from listings. */

import { completeBarriers, completePrefixBarriers } from "./barriers.js";
import type { Connection, RetriedRequest } from "./connection.js";
import type { RequestClass } from "./endpoints.js";
import { isAbsentStream } from "./errors.js";
import { getIncarnationId } from "./incarnation.js";
import {
  buildStreamPath,
  type CloseReason,
  getAddressableName,
  getStoredName,
  parseClosure,
  parseOffset,
  parseStartOffset,
  type ResultHeaders,
} from "./protocol.js";
import { RetryState } from "./retry.js";

export interface MetadataOptions {
  signal?: AbortSignal | undefined;
  /**
   * Replaces the client's.
   * @internal
   */
  retryTimeoutMs?: number | undefined;
}

export interface StreamMetadata {
  /** The argument of `getStream` for this stream. */
  name: string;
  contentType: string;
  /** The first retained position. */
  startOffset: string;
  /** The tail. */
  nextOffset: string;
  /** Set if the stream is closed. */
  closeReason: CloseReason | undefined;
  ttlSeconds: number | undefined;
  expiresAt: Date | undefined;
  writerTimeoutSeconds: number | undefined;
}

/** A stream as a listing shows it. */
export interface StreamEntry extends StreamMetadata {
  /**
   * The time of the creation, or of the last append, closure or change of metadata. A `Date` drops the microseconds
   * that order the writes of about 100 ms, so use the order of `listNewestStreams` instead of sorting.
   */
  updatedAt: Date;
  attributes: Record<string, unknown>;
  /** An opaque value that each change of metadata replaces. */
  metadataVersion: string;
}

export interface NewestStreams {
  streams: StreamEntry[];
  /** Whether `limit` has excluded older streams. */
  hasMore: boolean;
}

export interface NewestOptions {
  /** From 1 to 1,000 (default). */
  limit?: number;
  signal?: AbortSignal;
}

export interface ListOptions {
  prefix?: string;
  /** Lists only the names after this one. */
  after?: string;
  /** The number of streams for each request, from 1 to 1,000 (default). */
  pageSize?: number;
  signal?: AbortSignal;
}

interface ListEntry {
  name: string;
  content_type: string;
  start_offset: string;
  next_offset: string;
  close_reason: CloseReason | null;
  ttl_seconds: number | null;
  expires_at: string | null;
  writer_timeout_seconds: number | null;
  updated_at: string;
  attributes: Record<string, unknown> | null;
  metadata_version: string;
}

interface ListPage {
  streams: ListEntry[];
  next_after: string | null;
  has_more?: boolean;
}

const parseSeconds = (value: string | null) => (value === null ? undefined : Number(value));
const parseTime = (value: string | null) => (value === null ? undefined : new Date(value));

export async function fetchMetadata(
  connection: Connection,
  { signal, retryTimeoutMs }: MetadataOptions,
  requestClass?: RequestClass,
) {
  const { name } = connection;
  const parseMetadata = (headers: ResultHeaders): StreamMetadata => ({
    name,
    contentType: headers.get("Content-Type") ?? "",
    startOffset: parseStartOffset(headers),
    nextOffset: parseOffset(headers),
    closeReason: headers.get("Stream-Closed") ? parseClosure(headers).closeReason : undefined,
    ttlSeconds: parseSeconds(headers.get("Stream-TTL")),
    expiresAt: parseTime(headers.get("Stream-Expires-At")),
    writerTimeoutSeconds: parseSeconds(headers.get("Stream-Writer-Timeout")),
  });
  await completeBarriers(connection, signal);
  try {
    return await connection.sendRequest(
      { method: "HEAD", path: buildStreamPath(name), signal, requestClass },
      (headers) => {
        if (getIncarnationId(parseOffset(headers)) !== connection.createdIncarnation?.id)
          connection.createdIncarnation = undefined;
        return parseMetadata(headers);
      },
      new RetryState(connection, signal, retryTimeoutMs),
    );
  } catch (error) {
    connection.createdIncarnation = undefined;
    if (isAbsentStream(error)) return undefined;
    throw error;
  }
}

function convertEntry(entry: ListEntry): StreamEntry {
  return {
    name: getAddressableName(entry.name),
    contentType: entry.content_type,
    startOffset: entry.start_offset,
    nextOffset: entry.next_offset,
    closeReason: entry.close_reason ?? undefined,
    ttlSeconds: entry.ttl_seconds ?? undefined,
    expiresAt: parseTime(entry.expires_at),
    writerTimeoutSeconds: entry.writer_timeout_seconds ?? undefined,
    updatedAt: new Date(entry.updated_at),
    attributes: entry.attributes ?? {},
    metadataVersion: entry.metadata_version,
  };
}

export async function fetchEntry(connection: Connection, signal: AbortSignal | undefined) {
  await completeBarriers(connection, signal);
  const request = { method: "GET", path: buildStreamPath(connection.name, "metadata"), signal };
  try {
    return await connection.sendRequest(request, (_, body) => convertEntry(JSON.parse(body)));
  } catch (error) {
    if (isAbsentStream(error)) return undefined;
    throw error;
  }
}

/** The name of `connection` is the prefix. */
async function fetchListPage(
  connection: Connection,
  parameters: Record<string, string>,
  signal: AbortSignal | undefined,
): Promise<ListPage> {
  const query = { prefix: connection.name, ...parameters };
  await completePrefixBarriers(connection, query.prefix, signal);
  // Only a listing without a partition key queries every group.
  const requestClass = parameters.order ? "read" : "long-running";
  const request: RetriedRequest = { method: "GET", path: "/v1/streams", query, signal, requestClass };
  return connection.sendRequest(request, (_, body) => JSON.parse(body));
}

export async function* listStreams(
  connection: Connection,
  { after, pageSize = 1000, signal }: ListOptions,
  parameters: Record<string, string> = {},
): AsyncGenerator<StreamEntry> {
  let cursor = after?.endsWith("//") ? getStoredName(after) : (after ?? null);
  do {
    const query = { ...parameters, limit: `${pageSize}`, ...(cursor && { after: cursor }) };
    const page: ListPage = await fetchListPage(connection, query, signal);
    yield* page.streams.map(convertEntry);
    cursor = page.next_after;
  } while (cursor !== null);
}

export async function listNewestStreams(
  connection: Connection,
  { limit = 1000, signal }: NewestOptions,
): Promise<NewestStreams> {
  const page = await fetchListPage(connection, { order: "-updated", limit: `${limit}` }, signal);
  return { streams: page.streams.map(convertEntry), hasMore: page.has_more === true };
}
