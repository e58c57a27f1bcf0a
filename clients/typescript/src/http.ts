/** One interface to `fetch` and to the HTTP modules of Node.js, which need a quarter of its CPU time. */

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

interface NodeResponse extends AsyncIterable<Uint8Array, undefined> {
  statusCode: number;
  headers: Record<string, string>;
}

interface NodeRequest {
  on(event: "error", listener: (error: Error) => void): NodeRequest;
  end(body: Uint8Array | null): NodeRequest;
  destroy(): void;
}

interface NodeHttpModule {
  request(
    url: string,
    options: Pick<HttpOptions, "method" | "headers">,
    onResponse: (response: NodeResponse) => void,
  ): NodeRequest;
}

interface NodeProcess {
  versions?: { undici?: string; deno?: string; bun?: string };
  /** Unlike an import, this is invisible to bundlers. */
  getBuiltinModule?(name: string): NodeHttpModule;
}

const { process, fetch: initialFetch } = globalThis as typeof globalThis & { process?: NodeProcess };
const { undici, deno, bun } = process?.versions ?? {};
const loadNodeModule = undici && !deno && !bun ? process?.getBuiltinModule : undefined;

/** A replaced `fetch` or dispatcher may add a proxy or certificates, so it must not be bypassed. */
export function canUseNodeHttp(): boolean {
  if (!loadNodeModule || globalThis.fetch !== initialFetch) return false;
  const dispatcher =
    Reflect.get(globalThis, Symbol.for("undici.globalDispatcher.2")) ??
    Reflect.get(globalThis, Symbol.for("undici.globalDispatcher.1"));
  if (!dispatcher) return true;
  const optionsKey = Object.getOwnPropertySymbols(dispatcher).find(
    ({ description }) => description === "options",
  );
  return (
    dispatcher.constructor.name === "Agent" && optionsKey !== undefined && !dispatcher[optionsKey].connect
  );
}

export function sendWithNodeHttp(url: string, options: HttpOptions): Promise<HttpResponse> {
  return new Promise((resolve, reject) => {
    const handleResponse = (response: NodeResponse) => {
      const status = response.statusCode;
      if ([301, 302, 303, 307, 308].includes(status))
        return reject(new TypeError(`unexpected redirect ${status}`));
      const body = response[Symbol.asyncIterator]();
      let headers: Headers | undefined;
      resolve({
        status,
        get headers() {
          headers ??= new Headers(response.headers);
          return headers;
        },
        readBytes: async () => (await body.next()).value,
      });
    };
    const request = loadNodeModule?.(url.startsWith("https:") ? "node:https" : "node:http")
      .request(url, { method: options.method, headers: options.headers }, handleResponse)
      .on("error", reject)
      .end(options.body);
    // The `signal` option can raise an uncaught error on a socket that has returned to the pool.
    options.signal.addEventListener("abort", () => request?.destroy());
  });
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
