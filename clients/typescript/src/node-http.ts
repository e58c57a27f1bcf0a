/**
 * HTTP exchanges with the modules of Node.js, which need a quarter of the CPU time of its `fetch`. With TLS,
 * requests share one HTTP/2 session for each origin: a burst over HTTP/1.1 stalls the process with handshakes.
 */

import { type Attempt, IdleTimeoutError } from "./attempt.js";
import type { HttpOptions, HttpResponse } from "./http.js";

type NodeHeaders = Record<string, string>;
type NodeBody = AsyncIterable<Uint8Array, undefined>;

interface NodeEmitter {
  on<T>(event: string, listener: (value: T) => void): this;
  destroy(): void;
}

interface NodeRequest extends NodeEmitter, NodeBody {
  end(body: Uint8Array | undefined): void;
}

interface NodeSession extends NodeEmitter {
  readonly destroyed: boolean;
  readonly alpnProtocol: string | false;
  request(headers: NodeHeaders): NodeRequest;
  setLocalWindowSize(byteCount: number): void;
  close(): void;
  unref(): void;
}

interface NodeHttpModule {
  request(url: URL, options: Pick<HttpOptions, "method" | "headers">): NodeRequest;
  connect(origin: string, options: typeof SESSION_OPTIONS): NodeSession;
}

interface NodeProcess {
  versions?: { undici?: string; deno?: string; bun?: string };
  /** Unlike an import, this is invisible to bundlers. */
  getBuiltinModule?(name: string): NodeHttpModule;
}

/** The delay before HTTP/2 is tried again at an origin that accepts connections, but not sessions. */
const HTTP2_RETRY_DELAY_MS = 60_000;
/** The default of 64 KiB admits only 500 batch results in each iteration of the event loop. */
const WINDOW_BYTES = 8 * 1024 * 1024;
/** `maxSessionMemory`, in megabytes, is above the size of all concurrent uploads to one origin. */
const SESSION_OPTIONS = { maxSessionMemory: 4096, settings: { initialWindowSize: WINDOW_BYTES } };

const { process, fetch: initialFetch } = globalThis as typeof globalThis & { process?: NodeProcess };
const { undici, deno, bun } = process?.versions ?? {};
const loadNodeModule = undici && !deno && !bun ? process?.getBuiltinModule : undefined;

/** By origin. `isConnected` resolves with `false` if the session has closed before the server's settings. */
const sessions = new Map<string, { session: NodeSession; isConnected: Promise<boolean> }>();
const http2RetryTimes = new Map<string, number>();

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

/** Its requests continue, but later ones use a new session. */
function retireSession(origin: string, session: NodeSession): void {
  if (sessions.get(origin)?.session === session) sessions.delete(origin);
  session.close();
}

function openSession(origin: string): void {
  const session = loadNodeModule?.("node:http2").connect(origin, SESSION_OPTIONS);
  if (!session) return;
  // The idle timer of each request keeps the process running.
  session.unref();
  const isConnected = new Promise<boolean>((resolve) => {
    session.on("remoteSettings", () => resolve(true)).on("close", () => resolve(false));
  });
  const suspendHttp2 = () => {
    http2RetryTimes.set(origin, performance.now() + HTTP2_RETRY_DELAY_MS);
    session.destroy();
  };
  session.on("connect", () => {
    if (session.destroyed) return;
    if (session.alpnProtocol === "h2") session.setLocalWindowSize(WINDOW_BYTES);
    else suspendHttp2();
  });
  session.on("error", ({ code }: { code?: string }) => code?.startsWith("ERR_SSL") && suspendHttp2());
  for (const event of ["goaway", "close"]) session.on(event, () => retireSession(origin, session));
  sessions.set(origin, { session, isConnected });
}

function buildResponse(status: number, nodeHeaders: NodeHeaders, nodeBody: NodeBody): HttpResponse {
  if ([301, 302, 303, 307, 308].includes(status)) throw new TypeError(`unexpected redirect ${status}`);
  const body = nodeBody[Symbol.asyncIterator]();
  return {
    status,
    headers: { get: (name) => nodeHeaders[name.toLowerCase()] ?? null },
    getAllHeaders: () => new Headers(Object.entries(nodeHeaders).filter(([name]) => name !== ":status")),
    readBytes: async () => (await body.next()).value,
  };
}

/** Sends the body of `request`, and resolves with the argument of its `response` event. */
function completeRequest<T>(request: NodeRequest, { body }: HttpOptions, attempt: Attempt): Promise<T> {
  // The `signal` option can raise an uncaught error on a socket that has returned to the pool.
  attempt.addAbortHandler(() => request.destroy());
  return new Promise((resolve, reject) => {
    let hasResponse = false;
    request.on("response", (response: T) => {
      hasResponse = true;
      resolve(response);
    });
    request.on("close", () => hasResponse || reject(new Error("the request ended without a response")));
    request.on("error", reject).end(body ?? undefined);
  });
}

/** A live read gets its own connection, so that reads never use up a session's concurrent streams. */
export async function sendWithNodeHttp(
  target: string,
  options: HttpOptions,
  attempt: Attempt,
): Promise<HttpResponse> {
  const { method, headers } = options;
  const url = new URL(target);
  const { origin } = url;
  if (url.protocol === "https:" && !url.search.includes("live=")) {
    if (!sessions.has(origin) && performance.now() >= (http2RetryTimes.get(origin) ?? 0)) openSession(origin);
    const { session, isConnected } = sessions.get(origin) ?? {};
    if (session) {
      attempt.addAbortHandler(
        (reason) => reason instanceof IdleTimeoutError && retireSession(origin, session),
      );
      if (await isConnected) {
        attempt.throwIfAborted();
        const request = session.request({
          ...headers,
          ":method": method,
          ":path": url.pathname + url.search,
        });
        const responseHeaders = await completeRequest<NodeHeaders>(request, options, attempt);
        return buildResponse(Number(responseHeaders[":status"]), responseHeaders, request);
      }
    }
  }
  attempt.throwIfAborted();
  const request = loadNodeModule?.(`node:${url.protocol.slice(0, -1)}`).request(url, {
    method,
    headers,
  }) as NodeRequest;
  const response = await completeRequest<NodeBody & { statusCode: number; headers: NodeHeaders }>(
    request,
    options,
    attempt,
  );
  return buildResponse(response.statusCode, response.headers, response);
}
