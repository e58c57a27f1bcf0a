// A `fetch` that stands for the nodes of a cluster with one group, and whose live reads a test ends or breaks.

import { Client } from "@tailwater/client";
import { LOOKUP_HEADERS } from "./support.js";

export const LIVE_READ_MODES = ["sse", "shared", "long-poll"];
export const NODE_URLS = [1, 2, 3].map((id) => `http://node${id}.invalid`);

const formatOffset = (position) => `${"1".padStart(16, "0")}_${`${position}`.padStart(16, "0")}`;

export class MockNodes {
  /** Each has its `nodeId`, `route`, `path`, `method`, `headers`, `timeMs` and `isLive`. */
  requests = [];
  /** The unfinished live reads. Each has the methods `sendByte`, `end` and `fail`. */
  openReads = new Set();
  /** Returns the headers that the response to `request` has too, or throws instead of a response. */
  buildHeaders = () => ({});
  answerRoutes = () => new Response(null, { status: 404 });
  #position = 0;

  createClient(options) {
    return new Client({ endpoints: NODE_URLS, fetch: this.fetch, ...options });
  }

  listLiveRequests() {
    return this.requests.filter(({ isLive }) => isLive);
  }

  fetch = async (url, options) => {
    const { hostname, pathname: path, searchParams } = new URL(url);
    const [nodeId, live] = [Number(/\d/.exec(hostname)[0]), searchParams.get("live")];
    const route = searchParams.get("route");
    const request = { ...options, nodeId, route, path, timeMs: performance.now(), isLive: live !== null };
    this.requests.push(request);
    if (path === "/v1/routes") return this.answerRoutes(request);
    const headers = this.buildHeaders(request);
    if (live === "sse") return this.#openEvents(request, headers);
    if (live) return this.#openLongPoll(request, headers);
    if (path !== "/v1/batch") return this.#buildPage("", headers, options.method !== "POST");
    const results = [...new TextDecoder().decode(options.body).matchAll(/"stream"/g)].map((_, index) =>
      JSON.stringify({ index, status: 200, "stream-next-offset": formatOffset(0), ...headers }),
    );
    return new Response(`${results.join("\n")}\n`);
  };

  #buildPage(text, otherHeaders, isRead = true) {
    const headers = {
      ...LOOKUP_HEADERS,
      "Stream-Start-Offset": formatOffset(0),
      "Stream-First-Offset": formatOffset(this.#position - text.length),
      "Stream-Next-Offset": formatOffset(this.#position),
      ...(isRead && { "Stream-Up-To-Date": "true" }),
      ...otherHeaders,
    };
    return new Response(text || null, { status: text ? 200 : 204, headers });
  }

  #addRead({ signal }, sendText, end, fail) {
    const read = {
      sendByte: () => ++this.#position && sendText("a"),
      end: () => this.openReads.delete(read) && end(),
      fail: () => this.openReads.delete(read) && fail(new TypeError("terminated")),
    };
    this.openReads.add(read);
    signal.addEventListener("abort", read.fail);
    return read;
  }

  #openLongPoll(request, headers) {
    return new Promise((resolve, reject) => {
      const sendText = (text) => {
        this.openReads.delete(read);
        resolve(this.#buildPage(text, headers));
      };
      const read = this.#addRead(request, sendText, () => sendText(""), reject);
    });
  }

  #openEvents(request, headers) {
    const tailCount = request.body && new TextDecoder().decode(request.body).trim().split("\n").length;
    const start = (controller) => {
      const sendEvent = (type, data) => controller.enqueue(Buffer.from(`event:${type}\ndata:${data}\n\n`));
      const sendText = (text) => {
        const offset = formatOffset(this.#position);
        // Only the first stream of a shared response has appends.
        for (let index = 0; index < (text ? Math.min(tailCount, 1) : tailCount); index++)
          sendEvent("data", JSON.stringify({ index, data: text, next_offset: offset, up_to_date: true }));
        if (tailCount) return;
        if (text) sendEvent("data", btoa(text));
        sendEvent("control", JSON.stringify({ streamNextOffset: offset, upToDate: true }));
      };
      this.#addRead(request, sendText, controller.close.bind(controller), controller.error.bind(controller));
      sendText("");
    };
    return new Response(new ReadableStream({ start }), {
      headers: { ...headers, "Content-Type": "text/event-stream" },
    });
  }
}

/** Reads the stream until the returned function is called. */
export function startReader(client, name = "chat") {
  const reader = client.getStream(name).readText();
  void (async () => {
    for await (const _ of reader);
  })();
  return () => reader.return();
}
