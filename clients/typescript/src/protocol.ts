/** Names and formats of the HTTP API. */

export type CloseReason = "completed" | "cancelled" | "failed";

/** The final offset of a closed stream, and the reason given by the request that closed it first. */
export interface Closure {
  offset: string;
  closeReason: CloseReason;
}

export const MAX_APPEND_BYTES = 8 * 1024 * 1024 - 1;

export function buildStreamPath(name: string): string {
  const segments = name.split("/");
  if (segments.some((segment) => segment === "." || segment === "..")) {
    throw new TypeError(`stream name ${JSON.stringify(name)} has a dot segment, which URL parsers remove`);
  }
  return `/v1/stream/${segments.map(encodeURIComponent).join("/")}`;
}

export function buildCloseHeaders(reason: CloseReason): Record<string, string> {
  return { "Stream-Closed": "true", "Stream-Close-Reason": reason };
}

/** Throws a retryable error if the header is absent: such a response, a login page for example, is not a node's. */
export function parseOffset(headers: Headers): string {
  const offset = headers.get("Stream-Next-Offset");
  if (offset === null) throw new Error("the response has no Stream-Next-Offset header");
  return offset;
}

export function parseClosure(headers: Headers): Closure {
  const closeReason = (headers.get("Stream-Close-Reason") ?? "completed") as CloseReason;
  return { offset: parseOffset(headers), closeReason };
}

/** Returns the token of the position `byteCount` bytes before the token `offset`. */
export function rewindOffset(offset: string, byteCount: number): string {
  return offset.replace(/\d+$/, (digits) =>
    `${BigInt(digits) - BigInt(byteCount)}`.padStart(digits.length, "0"),
  );
}

export function concatenateBytes(parts: Uint8Array[]): Uint8Array<ArrayBuffer> {
  const result = new Uint8Array(parts.reduce((byteCount, part) => byteCount + part.length, 0));
  let position = 0;
  for (const part of parts) {
    result.set(part, position);
    position += part.length;
  }
  return result;
}
