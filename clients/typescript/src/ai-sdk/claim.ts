/** The route's side of a step that is requested twice, as after a reload or by two devices. */

import type { UIMessageChunk } from "ai";
import type { Client } from "../client.js";
import { hasErrorCode, isAbsentStream } from "../errors.js";
import type { Producer } from "../producer.js";
import type { CreateOptions, Stream } from "../stream.js";
import { CHUNK_FRAGMENT_TYPE } from "./fragments.js";
import { buildHeader, type ChatRequest } from "./header.js";
import { getChunkOutcome } from "./outcome.js";
import { ResponseProducer } from "./response-producer.js";

/** Without a writer timeout, the claim of a route that has crashed would block its step forever. */
const DEFAULT_WRITER_TIMEOUT_SECONDS = 60;
/** The request that stores this chunk writes the stream. It changes no message, and may precede the header. */
const CLAIM_CHUNK: UIMessageChunk = { type: "start" };
/**
 * A failed attempt expires before its successor, so the search reads this many names at once. An attempt with a higher
 * index is an empty fork of its predecessor, whose name therefore stays soft-deleted and leads the search to it.
 */
const SEARCH_WINDOW_SIZE = 8;
const CONTENTLESS_CHUNK_TYPES = ["start", "start-step", "finish-step", "finish", "message-metadata"];

export interface ClaimedResponse {
  stream: Stream;
  /**
   * Absent if an equal request has started the response. It stores chunks of any size, and by default closes the stream
   * with the reason that they show.
   */
  producer?: Producer<UIMessageChunk>;
}

/** A replayed message has the same values as the original, but not always in the same order. */
function sortKeys(_: string, value: unknown): unknown {
  if (value?.constructor !== Object) return value;
  return Object.fromEntries(Object.entries(value).sort(([left], [right]) => (left < right ? -1 : 1)));
}

async function computeDigest(value: unknown): Promise<string> {
  const digest = await crypto.subtle.digest(
    "SHA-256",
    new TextEncoder().encode(JSON.stringify(value, sortKeys)),
  );
  return Array.from(new Uint8Array(digest, 0, 16), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

function isFailureChunk(chunk: UIMessageChunk): boolean {
  return (getChunkOutcome(chunk) ?? "completed") !== "completed";
}

function isContentChunk(chunk: UIMessageChunk): boolean {
  if (chunk.type === CHUNK_FRAGMENT_TYPE) return true;
  return !CONTENTLESS_CHUNK_TYPES.includes(chunk.type) && !("transient" in chunk && chunk.transient);
}

/** A response that has ended without content has failed too. It leaves the message equal for every retry. */
async function hasFailed(stream: Stream): Promise<boolean> {
  let hasContent = false;
  for await (const { data, closeReason } of stream.readMessages<UIMessageChunk>({ live: false })) {
    if (data.some(isFailureChunk)) return true;
    hasContent ||= data.some(isContentChunk);
    if (closeReason) return closeReason !== "completed" || !hasContent;
  }
  return false;
}

/** Unlike `HEAD`, a read renews the TTL, so a concurrent request also finds the stream. */
async function renewIfPresent(stream: Stream): Promise<"present" | "soft-deleted" | "absent"> {
  try {
    await stream.readMessagePage({ offset: "now" });
    return "present";
  } catch (error) {
    if (hasErrorCode(error, "stream_soft_deleted")) return "soft-deleted";
    if (isAbsentStream(error)) return "absent";
    throw error;
  }
}

/** Returns the index of the last attempt that has a stream, or 0. */
async function findLastAttempt(getAttempt: (index: number) => Stream): Promise<number> {
  for (let [lastIndex, startIndex] = [0, 1]; ; ) {
    const streams = Array.from({ length: SEARCH_WINDOW_SIZE }, (_, index) => getAttempt(startIndex + index));
    const states = await Promise.all(streams.map(renewIfPresent));
    if (states.includes("present")) lastIndex = startIndex + states.lastIndexOf("present");
    const skippedCount = states.findLastIndex((state) => state !== "absent") + 1;
    if (skippedCount === 0) return lastIndex;
    startIndex += skippedCount;
  }
}

/**
 * Creates the stream of the response to `request`, with a name that starts with `prefix`. Requests that continue an equal
 * assistant message get the same stream, and only the first gets a `producer`, unless its response has failed or was
 * cancelled. Any other request gets a new stream. The token must allow `read`, `write` and `close`.
 * `writerTimeoutSeconds` defaults to 60.
 */
export async function claimResponse(
  client: Client,
  prefix: string,
  request: ChatRequest,
  options: Omit<CreateOptions, "contentType"> = {},
): Promise<ClaimedResponse> {
  const header = buildHeader(request);
  const key = header.data ? await computeDigest(header) : crypto.randomUUID();
  const { writerTimeoutSeconds = DEFAULT_WRITER_TIMEOUT_SECONDS } = options;
  const getAttempt = (index: number) => client.getStream(`${prefix}${key}-${index}`);
  const lastIndex = header.data ? await findLastAttempt(getAttempt) : 0;
  for (let attemptIndex = lastIndex; ; attemptIndex++) {
    let stream = getAttempt(attemptIndex);
    try {
      const createStream = async () => {
        await stream.create({ ...options, writerTimeoutSeconds, contentType: "application/json" });
        return stream;
      };
      if (attemptIndex <= SEARCH_WINDOW_SIZE) {
        await createStream();
      } else if (attemptIndex > lastIndex) {
        const forkOptions = { ...options, writerTimeoutSeconds, offset: 0 };
        stream = await getAttempt(attemptIndex - 1)
          .fork(stream.name, forkOptions)
          .catch((error) => {
            // A token for a single name cannot read the source.
            if (!hasErrorCode(error, "token_insufficient")) throw error;
            return createStream();
          });
      }
      if (!header.data || (await stream.tryAppendOnce(CLAIM_CHUNK)))
        return { stream, producer: stream.createProducerOfClass(ResponseProducer) };
    } catch (error) {
      // The stream is closed, or another request has created it with other options.
      if (!hasErrorCode(error, "configuration_mismatch")) throw error;
    }
    if (!(await hasFailed(stream))) return { stream };
  }
}
