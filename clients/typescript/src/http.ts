/** The interface of an HTTP exchange, and its implementation with `fetch`. */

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
  cache?: RequestCache;
}

export async function sendWithFetch(
  sendFetch: typeof fetch,
  url: string,
  options: HttpOptions,
  signal: AbortSignal,
): Promise<HttpResponse> {
  // A followed redirect can turn an append into a successful GET.
  const { status, headers, body } = await sendFetch(url, { ...options, signal, redirect: "error" });
  const reader = body?.getReader();
  return {
    status,
    headers,
    getAllHeaders: () => headers,
    readBytes: async () => (await reader?.read())?.value,
  };
}
