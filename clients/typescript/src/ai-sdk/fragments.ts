/** A value that exceeds an append is stored as chunks whose `data` are consecutive pieces of its JSON text, and then `null`. */

import type { UIMessageChunk } from "ai";
import { countBytes } from "../encoding.js";
import { MAX_APPEND_BYTES } from "../protocol.js";

/** The fragments of a chunk, such as a generated image or a tool's output. */
export const CHUNK_FRAGMENT_TYPE = "data-tailwater-chunk";
/** In UTF-16 code units. Each takes at most three bytes of an append, whose limit is 8 MiB. */
export const MAX_FRAGMENT_LENGTH = 2_000_000;
/** JSON escapes a control character with this many bytes. */
const MAX_BYTES_PER_CODE_UNIT = 6;

export function buildFragments(type: `data-${string}`, json: string): UIMessageChunk[] {
  const pieces = Array.from({ length: Math.ceil(json.length / MAX_FRAGMENT_LENGTH) }, (_, index) =>
    json.slice(index * MAX_FRAGMENT_LENGTH, (index + 1) * MAX_FRAGMENT_LENGTH),
  );
  return [...pieces, null].map((data) => ({ type, data, transient: true }));
}

/** Returns the messages that store `chunk`. As with `DefaultChatTransport`, a `NaN` becomes `null`. */
export function encodeChunk(chunk: UIMessageChunk): UIMessageChunk[] {
  const length = Object.values(chunk).reduce<number>(
    (sum, value) => sum + (typeof value === "string" ? value.length : Number.POSITIVE_INFINITY),
    0,
  );
  if (length * MAX_BYTES_PER_CODE_UNIT < MAX_FRAGMENT_LENGTH) return [chunk];
  const json = JSON.stringify(chunk);
  const fitsAppend = countBytes(json) + "[]".length < MAX_APPEND_BYTES;
  return fitsAppend ? [JSON.parse(json)] : buildFragments(CHUNK_FRAGMENT_TYPE, json);
}

/** Returns the chunks that end in `messages`. `pieces` has the fragments of an incomplete one, before and after. */
export function decodeChunks(messages: UIMessageChunk[], pieces: string[]): UIMessageChunk[] {
  return messages.flatMap((message) => {
    if (message.type !== CHUNK_FRAGMENT_TYPE) return [message];
    if (message.data === null) return [JSON.parse(pieces.splice(0).join(""))];
    pieces.push(message.data as string);
    return [];
  });
}
