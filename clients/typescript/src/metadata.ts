/** The metadata of streams, from `HEAD` and from listings. */

import { completeBarriers, completePrefixBarriers } from "./barriers.js";
import type { Connection } from "./connection.js";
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
}

const parseSeconds = (value: string | null) => (value === null ? undefined : Number(value));
const parseTime = (value: string | null) => (value === null ? undefined : new Date(value));

export async function fetchMetadata(connection: Connection, signal: AbortSignal | undefined) {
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
      { method: "HEAD", path: buildStreamPath(name), signal },
      (headers) => {
        if (getIncarnationId(parseOffset(headers)) !== connection.createdIncarnation?.id)
          connection.createdIncarnation = undefined;
        return parseMetadata(headers);
      },
    );
  } catch (error) {
    connection.createdIncarnation = undefined;
    if (isAbsentStream(error)) return undefined;
    throw error;
  }
}

export async function* listStreams(
  connection: Connection,
  { prefix = "", after, pageSize = 1000, signal }: ListOptions,
): AsyncGenerator<StreamMetadata> {
  let cursor = after?.endsWith("//") ? getStoredName(after) : (after ?? null);
  do {
    await completePrefixBarriers(connection, prefix, signal);
    const query = { prefix, limit: `${pageSize}`, ...(cursor && { after: cursor }) };
    const page: { streams: ListEntry[]; next_after: string | null } = await connection.sendRequest(
      { method: "GET", path: "/v1/streams", query, signal, isLongRunning: true },
      (_, body) => JSON.parse(body),
    );
    for (const entry of page.streams) {
      yield {
        name: getAddressableName(entry.name),
        contentType: entry.content_type,
        startOffset: entry.start_offset,
        nextOffset: entry.next_offset,
        closeReason: entry.close_reason ?? undefined,
        ttlSeconds: entry.ttl_seconds ?? undefined,
        expiresAt: parseTime(entry.expires_at),
        writerTimeoutSeconds: entry.writer_timeout_seconds ?? undefined,
      };
    }
    cursor = page.next_after;
  } while (cursor !== null);
}
