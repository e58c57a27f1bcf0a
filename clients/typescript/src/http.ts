/** The interface of an HTTP exchange, and its implementation with `fetch`. */

export interface HttpResponse {
  readonly status: number;
  readonly headers: Headers;
  /** Returns the next bytes of the body, or `undefined` at its end. */
  readBytes(): Promise<Uint8Array | undefined>;
}

export interface HttpOptions {
  method: string;
  headers: Record<string, string>;
  body: Uint8Array<ArrayBuffer> | null;
  signal: AbortSignal;
  cache?: RequestCache;
}

export async function sendWithFetch(
  sendFetch: typeof fetch,
  url: string,
  options: HttpOptions,
): Promise<HttpResponse> {
  // A followed redirect can turn an append into a successful GET.
  const { status, headers, body } = await sendFetch(url, { ...options, redirect: "error" });
  const reader = body?.getReader();
  return { status, headers, readBytes: async () => (await reader?.read())?.value };
}
