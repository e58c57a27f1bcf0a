/** The content of a read as each kind of response carries it, and its conversion to bytes, text or messages. */

import { type Content, encodeContents } from "./encoding.js";
import { TailwaterError } from "./errors.js";
import type { CloseReason } from "./protocol.js";

/** Bytes, their text, or the messages of a JSON stream. */
export type Payload = Content | unknown[];

/** The payloads up to `offset`. */
export interface RawChunk {
  payloads: Payload[];
  offset: string;
  closeReason: CloseReason | undefined;
  isUpToDate: boolean;
}

let textDecoder: TextDecoder | undefined;

function decodeUtf8(bytes: Uint8Array): string {
  textDecoder ??= new TextDecoder("utf-8", { ignoreBOM: true });
  return textDecoder.decode(bytes);
}

export function decodeBase64(text: string): Uint8Array {
  const characters = atob(text);
  const bytes = new Uint8Array(characters.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = characters.charCodeAt(index);
  return bytes;
}

export function decodeBytes(payloads: Payload[]): Uint8Array<ArrayBuffer> {
  return encodeContents(
    payloads.map((payload) => (Array.isArray(payload) ? JSON.stringify(payload) : payload)),
  );
}

/** Returns the number of bytes at the end of `bytes` that start a UTF-8 character without completing it. */
function countIncompleteBytes(bytes: Uint8Array): number {
  for (let byteCount = 1; byteCount <= 3; byteCount++) {
    const byte = bytes.at(-byteCount) ?? 0;
    const leadingOneCount = Math.clz32(~(byte << 24));
    if (leadingOneCount !== 1) return leadingOneCount > byteCount ? byteCount : 0;
  }
  return 0;
}

/** Returns the whole characters, and the bytes of an incomplete last one unless the stream `isClosed`. */
export function decodeText(payloads: Payload[], isClosed: boolean): [text: string, remainder: Uint8Array] {
  const bytes = decodeBytes(payloads);
  const endIndex = bytes.length - (isClosed ? 0 : countIncompleteBytes(bytes));
  return [decodeUtf8(bytes.subarray(0, endIndex)), bytes.slice(endIndex)];
}

function parseMessages(payload: Payload): unknown[] {
  if (Array.isArray(payload)) return payload;
  try {
    const messages: unknown = JSON.parse(typeof payload === "string" ? payload : decodeUtf8(payload));
    if (Array.isArray(messages)) return messages;
  } catch {
    // Reported below.
  }
  throw new TailwaterError("not_json_stream", "reading messages requires an application/json stream");
}

export function decodeMessages<T>(payloads: Payload[]): T[] {
  return payloads.flatMap(parseMessages) as T[];
}
