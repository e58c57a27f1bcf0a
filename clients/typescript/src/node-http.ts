/**
 * HTTP exchanges with the modules of Node.js, which need a quarter of the CPU time of its `fetch`. With TLS,
 * requests share one HTTP/2 session for each origin: a burst over HTTP/1.1 stalls the process with handshakes.
 */

import type { Attempt } from "./attempt.js";
import type { HttpOptions, HttpResponse } from "./http.js";
import { Http2Channel, type NodeResponse } from "./http2-channel.js";
import { hasNodeModules, loadNodeModule, type NodeHeaders, process } from "./node-modules.js";

/** Applies to an origin that the worker thread cannot reach, for example without this thread's certificates. */
const WORKER_RETRY_DELAY_MS = 10_000;
/** Those of the global agents, which may use a proxy that `fetch` does not. */
const AGENT_OPTIONS = { keepAlive: true, scheduling: "lifo", timeout: 5000 };

const agentsByProtocol: Record<string, object> = {};
const initialFetch = globalThis.fetch;
let localChannel: Http2Channel | undefined;
let workerChannel: Http2Channel | undefined;
const workerRetryTimes = new Map<string, number>();

function getDispatcher() {
  return (
    Reflect.get(globalThis, Symbol.for("undici.globalDispatcher.2")) ??
    Reflect.get(globalThis, Symbol.for("undici.globalDispatcher.1"))
  );
}

/** Whether `NO_PROXY` has an address range with the host of `url`. The `fetch` of Node.js would use its proxy. */
export function mustBypassProxy(url: string): boolean {
  if (!hasNodeModules || getDispatcher()?.constructor.name !== "EnvHttpProxyAgent") return false;
  const { BlockList, isIP } = loadNodeModule("net");
  const ranges = new BlockList();
  for (const entry of (process?.env.no_proxy ?? process?.env.NO_PROXY ?? "").split(/[\s,]+/)) {
    const [, address = "", digits] = /^\[?([^\]]+)\]?\/(\d+)$/.exec(entry) ?? [];
    const [version, prefixLength] = [isIP(address), Number(digits)];
    if (version && prefixLength <= (version === 4 ? 32 : 128))
      ranges.addSubnet(address, prefixLength, `ipv${version}`);
  }
  const host = new URL(url).hostname.replace(/[[\]]/g, "");
  return isIP(host) > 0 && ranges.check(host, `ipv${isIP(host)}`);
}

/** A replaced `fetch` or dispatcher may add a proxy or certificates, so it must not be bypassed. */
export function canUseNodeHttp(): boolean {
  if (!hasNodeModules || globalThis.fetch !== initialFetch) return false;
  const dispatcher = getDispatcher();
  if (!dispatcher) return true;
  const optionsKey = Object.getOwnPropertySymbols(dispatcher).find(
    ({ description }) => description === "options",
  );
  return (
    dispatcher.constructor.name === "Agent" && optionsKey !== undefined && !dispatcher[optionsKey].connect
  );
}

/** Returns `undefined`, without having sent the request, if the origin has no session. */
async function sendWithHttp2(url: URL, options: HttpOptions, attempt: Attempt, prefersWorker: boolean) {
  if (prefersWorker) {
    workerChannel ??= new Http2Channel().startInWorkerThread();
    if (workerChannel.isReady() && performance.now() >= (workerRetryTimes.get(url.origin) ?? 0)) {
      const response = await workerChannel.sendRequest(url, options, attempt);
      if (response) return response;
      workerRetryTimes.set(url.origin, performance.now() + WORKER_RETRY_DELAY_MS);
    }
  }
  localChannel ??= new Http2Channel().startInThisThread();
  return localChannel.sendRequest(url, options, attempt);
}

function sendWithHttp1(
  url: URL,
  { method, headers, body }: HttpOptions,
  attempt: Attempt,
): Promise<NodeResponse> {
  attempt.throwIfAborted();
  const http = loadNodeModule(url.protocol === "https:" ? "https" : "http");
  const agent = agentsByProtocol[url.protocol] ?? new http.Agent(AGENT_OPTIONS);
  agentsByProtocol[url.protocol] = agent;
  const request = http.request(url, { method, headers, agent });
  // The `signal` option can raise an uncaught error on a socket that has returned to the pool.
  attempt.addAbortHandler(() => request.destroy());
  return new Promise((resolve, reject) => {
    request.on(
      "response",
      (response: AsyncIterable<Uint8Array> & { statusCode: number; headers: NodeHeaders }) => {
        const chunks = response[Symbol.asyncIterator]();
        resolve({
          status: response.statusCode,
          headers: response.headers,
          readBytes: async () => (await chunks.next()).value,
        });
      },
    );
    request.on("error", reject).end(body ?? undefined);
  });
}

/** A live read gets its own connection, so that reads never use up a session's concurrent streams. */
export async function sendWithNodeHttp(
  target: string,
  options: HttpOptions,
  attempt: Attempt,
  prefersWorker: boolean,
): Promise<HttpResponse> {
  const url = new URL(target);
  const mayUseHttp2 = url.protocol === "https:" && !url.search.includes("live=");
  const { status, headers, readBytes } =
    (mayUseHttp2 && (await sendWithHttp2(url, options, attempt, prefersWorker))) ||
    (await sendWithHttp1(url, options, attempt));
  return {
    status,
    headers: { get: (name) => headers[name.toLowerCase()] ?? null },
    getAllHeaders: () => new Headers(Object.entries(headers).filter(([name]) => name !== ":status")),
    readBytes,
  };
}
