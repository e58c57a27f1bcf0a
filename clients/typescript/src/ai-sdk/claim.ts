/** The route's side of a step that is requested twice, as after a reload or by two devices. */

import type { UIMessageChunk } from "ai";
import type { Client } from "../client.js";
import { TailwaterError } from "../errors.js";
import type { Producer } from "../producer.js";
import type { CreateOptions, Stream } from "../stream.js";
import { buildHeader, type ChatRequest } from "./header.js";

/** An `error` chunk can be followed by those that end its step and its message. */
const LAST_CHUNK_COUNT = 4;
/** The stream is closed, or another request writes it. */
const TAKEN_CODES = ["configuration_mismatch", "stream_closed", "epoch_in_use"];

export interface ClaimedResponse {
  stream: Stream;
  /** Absent if an equal request has started the response. */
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

async function hasFailed(stream: Stream): Promise<boolean> {
  const { data, closeReason = "completed" } = await stream.readMessagePage<UIMessageChunk>({
    tailMessages: LAST_CHUNK_COUNT,
  });
  return closeReason !== "completed" || data.some(({ type }) => type === "error" || type === "abort");
}

/**
 * Creates the stream of the response to `request`, with a name that starts with `prefix`. Requests that continue an equal
 * assistant message get the same stream, and only the first gets a `producer`, unless its response has failed or was
 * cancelled. Any other request gets a new stream. The token must allow reading and writing.
 */
export async function claimResponse(
  client: Client,
  prefix: string,
  request: ChatRequest,
  options: Omit<CreateOptions, "contentType"> = {},
): Promise<ClaimedResponse> {
  const header = buildHeader(request);
  const key = header.data ? await computeDigest(header) : crypto.randomUUID();
  for (let attemptIndex = 0; ; attemptIndex++) {
    const stream = client.getStream(`${prefix}${key}-${attemptIndex}`);
    try {
      await stream.create({ ...options, contentType: "application/json" });
      if (!header.data) return { stream, producer: stream.createMessageProducer() };
      const producer = stream.createMessageProducer<UIMessageChunk>({
        identity: { id: "response", epoch: 0 },
      });
      await producer.claimEpoch();
      return { stream, producer };
    } catch (error) {
      if (!(error instanceof TailwaterError && TAKEN_CODES.includes(error.code))) throw error;
    }
    if (!(await hasFailed(stream))) return { stream };
  }
}
