/** The interface of an HTTP exchange, and its implementation with `fetch`. */

import { TailwaterError } from "./errors.js";
import type { ResultHeaders } from "./protocol.js";

export interface HttpResponse {
  readonly status: number;
  readonly headers: ResultHeaders;
  /** Slow, so it is for errors only. */
  getAllHeaders(): Headers;
  /** Returns the next bytes of the body, or `undefined` at its end. */
  readBytes(): Promise<Uint8Array | undefined>;
}

export interface HttpOptions {
  method: string;
  headers: Record<string, string>;
  body: Uint8Array<ArrayBuffer> | null;
  cache?: "no-store";
}

/** `fetch` trims a value, while the modules of Node.js refuse it. Both would report an invalid one as a network error. */
export function normalizeHeaderValue(optionName: string, value: string): string {
  const trimmedValue = value.replace(/^[\t\n\r ]+|[\t\n\r ]+$/g, "");
  if (/[^\t -~\x80-\xff]/.test(trimmedValue))
    throw new TailwaterError(
      "invalid_header_value",
      `${optionName} has a control character or one outside Latin-1`,
    );
  return trimmedValue;
}

export async function sendWithFetch(
  sendFetch: typeof fetch,
  url: string,
  options: HttpOptions,
  signal: AbortSignal,
): Promise<HttpResponse> {
  // A followed redirect can turn an append into a successful GET. Cloudflare's runtime refuses the mode `error`.
  const response = await sendFetch(url, { ...options, signal, redirect: "manual" });
  const { status, headers, body } = response;
  // The `fetch` of React Native has no `body`, and has received the whole response.
  const wholeBody = body === undefined ? [new Uint8Array(await response.arrayBuffer())] : [];
  const reader = body?.getReader();
  // The `fetch` of Node.js 20 can ignore `signal` for the body after a garbage collection.
  const cancelBody = () => void reader?.cancel().catch(() => {});
  if (signal.aborted) cancelBody();
  else signal.addEventListener("abort", cancelBody);
  return {
    status,
    headers,
    getAllHeaders: () => headers,
    readBytes: async () => (reader ? (await reader.read()).value : wholeBody.pop()),
  };
}
