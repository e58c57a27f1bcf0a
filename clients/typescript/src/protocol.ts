/** Names and formats of the HTTP API. */

export type CloseReason = "completed" | "cancelled" | "failed";

/** The final offset of a closed stream, and the reason given by the request that closed it first. */
export interface Closure {
  offset: string;
  closeReason: CloseReason;
}

/** The headers of a response, or of one result in the response to a batch. Names are in lower case. */
export type ResultHeaders = Pick<Headers, "get">;

export const MAX_APPEND_BYTES = 8 * 1024 * 1024 - 1;

/** Nodes ignore one trailing slash of a name. */
export function getStoredName(name: string): string {
  return name.endsWith("/") ? name.slice(0, -1) : name;
}

/** The inverse of `getStoredName`. */
export function getAddressableName(storedName: string): string {
  return storedName.endsWith("/") ? `${storedName}/` : storedName;
}

const isDotSegment = (segment: string) => segment === "." || segment === "..";

export function buildStreamPath(name: string, resource: "stream" | "trim" | "metadata" = "stream"): string {
  const segments = name.split("/");
  if (!segments.some(isDotSegment)) return `/v1/${resource}/${segments.map(encodeURIComponent).join("/")}`;
  // URL parsers remove a dot segment, unless its slashes are escaped.
  const storedName = getStoredName(name);
  if (isDotSegment(storedName))
    throw new TypeError(`stream name ${JSON.stringify(name)} is a dot segment, which URL parsers remove`);
  return `/v1/${resource}/${encodeURIComponent(storedName)}`;
}

/** With this header, a node refuses a name whose slashes a proxy has merged, or whose dot segments it has removed. */
export function buildSegmentCountHeader(path: string): Record<string, string> | undefined {
  if (!/\/\/|%2F/.test(path)) return undefined;
  return {
    "Stream-Name-Segments": `${
      getStoredName(path)
        .split(/\/|%2F/)
        .slice(3).length
    }`,
  };
}

/** With this header, a node recognizes all attempts and copies of a request as one operation. */
export function generateRequestIdHeader(): Record<string, string> {
  const [high = 0, low = 0] = crypto.getRandomValues(new Uint32Array(2));
  return { "Stream-Request-Id": `${(high >>> 12) * 2 ** 32 + low + 1}` };
}

export function buildCloseHeaders(reason: CloseReason): Record<string, string> {
  return { "Stream-Closed": "true", "Stream-Close-Reason": reason };
}

/** Throws a retryable error if the header is absent: such a response, a login page for example, is not a node's. */
function getOffsetHeader(headers: ResultHeaders, headerName: string): string {
  const offset = headers.get(headerName);
  if (offset === null) throw new Error(`the response has no ${headerName} header`);
  return offset;
}

export const parseOffset = (headers: ResultHeaders) => getOffsetHeader(headers, "stream-next-offset");
export const parseStartOffset = (headers: ResultHeaders) => getOffsetHeader(headers, "stream-start-offset");
export const parseFirstOffset = (headers: ResultHeaders) => getOffsetHeader(headers, "stream-first-offset");

/** Returns the byte position in the token `offset`. */
export function parsePosition(offset: string): number {
  return Number(offset.slice(-OFFSET_DIGIT_COUNT));
}

export function isJsonType(contentType: string): boolean {
  return /^application\/json\s*(;|$)/i.test(contentType);
}

/** An offset token consists of a stream's incarnation and a byte position, each with this many digits. */
export const OFFSET_DIGIT_COUNT = 16;

export function formatOffset(incarnation: number, position: number): string {
  return `${`${incarnation}`.padStart(OFFSET_DIGIT_COUNT, "0")}_${`${position}`.padStart(OFFSET_DIGIT_COUNT, "0")}`;
}

export function parseClosure(headers: ResultHeaders): Closure {
  const closeReason = (headers.get("stream-close-reason") ?? "completed") as CloseReason;
  return { offset: parseOffset(headers), closeReason };
}

/** Returns the token of the position `byteCount` bytes before the token `offset`. */
export function rewindOffset(offset: string, byteCount: number): string {
  return offset.replace(/\d+$/, (digits) =>
    `${BigInt(digits) - BigInt(byteCount)}`.padStart(digits.length, "0"),
  );
}
