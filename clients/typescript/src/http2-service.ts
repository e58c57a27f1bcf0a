/** HTTP/2 exchanges in Node.js, with one session for each origin, behind an interface of messages. */

import type { NodeHeaders, NodeModules, NodeRequest, NodeSession } from "./node-modules.js";

type Body = Uint8Array<ArrayBuffer> | null;

export type Command = { id: number } & (
  | { type: "request"; origin: string; headers: NodeHeaders; body: Body }
  /** After a timeout, later requests use a new session. */
  | { type: "abort"; isTimeout: boolean }
);

export type ExchangeEvent = { id: number } & (
  | { type: "head"; headers: NodeHeaders }
  | { type: "data"; bytes: Uint8Array }
  | { type: "end" }
  | { type: "error"; error: Error }
  /** The origin has no session, so nothing was sent. */
  | { type: "unavailable" }
);

/** A worker thread evaluates the source text of this function, so it must use nothing else of this module. */
export function createHttp2Service(
  http2: NodeModules["http2"],
  emit: (event: ExchangeEvent) => void,
): (command: Command) => void {
  /** The delay before HTTP/2 is tried again at an origin that accepts connections, but not sessions. */
  const RETRY_DELAY_MS = 60_000;
  /** The default of 64 KiB admits only 500 batch results in each iteration of the event loop. */
  const WINDOW_BYTES = 8 * 1024 * 1024;
  /** `maxSessionMemory`, in megabytes, is above the size of all concurrent uploads to one origin. */
  const SESSION_OPTIONS = { maxSessionMemory: 4096, settings: { initialWindowSize: WINDOW_BYTES } };

  /** `isConnected` resolves with `false` if the session has closed before the server's settings. */
  type Link = { origin: string; session: NodeSession; isConnected: Promise<boolean> };
  const linksByOrigin = new Map<string, Link>();
  const retryTimes = new Map<string, number>();
  const exchanges = new Map<number, { link: Link; request?: NodeRequest }>();

  /** Its requests continue, but later ones use a new session. */
  function retireLink(link: Link): void {
    if (linksByOrigin.get(link.origin) === link) linksByOrigin.delete(link.origin);
    link.session.close();
  }

  function openLink(origin: string): Link | undefined {
    if (performance.now() < (retryTimes.get(origin) ?? 0)) return undefined;
    const session = http2.connect(origin, SESSION_OPTIONS);
    // The idle timer of each request keeps the process running.
    session.unref();
    const isConnected = new Promise<boolean>((resolve) => {
      session.on("remoteSettings", () => resolve(true)).on("close", () => resolve(false));
    });
    const link = { origin, session, isConnected };
    const suspendHttp2 = () => {
      retryTimes.set(origin, performance.now() + RETRY_DELAY_MS);
      session.destroy();
    };
    session.on("connect", () => {
      if (session.destroyed) return;
      if (session.alpnProtocol === "h2") session.setLocalWindowSize(WINDOW_BYTES);
      else suspendHttp2();
    });
    session.on("error", ({ code }: { code?: string }) => code?.startsWith("ERR_SSL") && suspendHttp2());
    for (const event of ["goaway", "close"]) session.on(event, () => retireLink(link));
    linksByOrigin.set(origin, link);
    return link;
  }

  function endExchange(event: ExchangeEvent): void {
    if (exchanges.delete(event.id)) emit(event);
  }

  function sendRequest(id: number, link: Link, requestHeaders: NodeHeaders, body: Body): void {
    const failExchange = (error: Error) => endExchange({ id, type: "error", error });
    let request: NodeRequest;
    try {
      request = link.session.request(requestHeaders);
    } catch (error) {
      failExchange(error as Error);
      return;
    }
    exchanges.set(id, { link, request });
    request
      .on("response", (headers: NodeHeaders) => emit({ id, type: "head", headers }))
      // Without the copy, a message would clone the session's whole buffer.
      .on("data", (bytes: Uint8Array) => emit({ id, type: "data", bytes: new Uint8Array(bytes) }))
      .on("end", () => endExchange({ id, type: "end" }))
      .on("error", failExchange)
      .on("close", () => exchanges.has(id) && failExchange(new Error("the response is incomplete")))
      .end(body ?? undefined);
  }

  return (command) => {
    const { id } = command;
    if (command.type === "abort") {
      const exchange = exchanges.get(id);
      exchanges.delete(id);
      if (exchange && command.isTimeout) retireLink(exchange.link);
      exchange?.request?.destroy();
      return;
    }
    const { origin, headers, body } = command;
    const link = linksByOrigin.get(origin) ?? openLink(origin);
    if (!link) return emit({ id, type: "unavailable" });
    exchanges.set(id, { link });
    link.isConnected.then((isConnected) => {
      if (!isConnected) endExchange({ id, type: "unavailable" });
      else if (exchanges.has(id)) sendRequest(id, link, headers, body);
    });
  };
}
