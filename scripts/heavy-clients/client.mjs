// The HTTP requests of a heavy client, and a count of their outcomes.
import http from "node:http";
import http2 from "node:http2";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";

const BROWSER_GROUPS = "X25519:P-256:P-384";

export class HeavyClient {
  isRunning = true;
  #outcomes = {};
  #agent = new http.Agent({ keepAlive: true });
  #connections = [];
  #url;
  #secureContext;

  constructor(url, authority) {
    this.#url = new URL(url);
    this.#secureContext = authority && tls.createSecureContext({ ca: authority, ecdhCurve: BROWSER_GROUPS });
  }

  countOutcome(name) {
    if (this.isRunning) this.#outcomes[name] = (this.#outcomes[name] ?? 0) + 1;
  }

  /** Closes all connections, and returns the counted outcomes. */
  stop() {
    this.isRunning = false;
    for (const connection of [this.#agent, ...this.#connections]) connection.destroy();
    return this.#outcomes;
  }

  /** Returns the unread HTTP/1.1 response, or `undefined` after a failure. `target` is a stream or a path. */
  openResponse(method, target, headers = {}, body = undefined) {
    const url = new URL(target.startsWith("/") ? target : `/v1/stream/${target}`, this.#url);
    return new Promise((resolve) => {
      const request = http.request(url, { method, headers, agent: this.#agent }, resolve);
      request.on("error", () => resolve(undefined)).end(body);
    });
  }

  /** Reads `response` to its end. Returns its status, or "aborted". */
  async drainResponse(response, delayMs = 0) {
    try {
      for await (const _ of response) if (delayMs > 0) await sleep(delayMs);
      return response.statusCode;
    } catch {
      return "aborted";
    }
  }

  async sendRequest(...request) {
    return this.drainResponse(await this.openResponse(...request));
  }

  async createStream(name, contentType, bodies = []) {
    for (const [method, body] of [["PUT"], ...bodies.map((body) => ["POST", body])]) {
      while ((await this.sendRequest(method, name, { "content-type": contentType }, body)) === 503)
        await sleep(200);
    }
  }

  /** Calls `getOutcome` again and again in `concurrency` loops, until the client stops. */
  repeatRequests(concurrency, getOutcome) {
    const runLoop = async (_, index) => {
      while (this.isRunning) {
        const outcome = await getOutcome(index);
        this.countOutcome(outcome);
        if (outcome === 503) await sleep(100);
      }
    };
    return Promise.all(Array.from({ length: concurrency }, runLoop));
  }

  /** Opens `count` HTTP/2 requests that never accept a body. */
  openStalledRequests(count, buildHeaders) {
    let session;
    for (let index = 0; index < count; index++) {
      if (index % 2000 === 0) {
        session = http2.connect(this.#url, { maxSessionMemory: 1000, settings: { initialWindowSize: 0 } });
        this.#connections.push(session.on("error", () => {}));
      }
      const request = session.request(buildHeaders(index));
      request.on("response", (headers) => this.countOutcome(headers[":status"]));
      request.on("error", () => this.countOutcome("aborted"));
    }
  }

  /** Opens an HTTP/2 connection with `count` POST requests whose bodies never follow. `path` has under 127 bytes. */
  openBodilessPosts(count, path) {
    const buildFrame = (type, flags, streamId, payload) => {
      const frame = Buffer.from([0, 0, payload.length, type, flags, 0, 0, 0, 0, ...payload]);
      frame.writeUInt32BE(streamId, 5);
      return frame;
    };
    const [HEADERS, SETTINGS, END_HEADERS] = [1, 4, 4];
    // HPACK for :method POST, :scheme http, :authority and :path. `node:http2` is too slow for so many requests.
    const block = Buffer.from(
      `\x83\x86\x01\x09localhost\x04${String.fromCharCode(path.length)}${path}`,
      "latin1",
    );
    const heads = Array.from({ length: count }, (_, index) =>
      buildFrame(HEADERS, END_HEADERS, 2 * index + 1, block),
    );
    const socket = net
      .connect(this.#url.port, this.#url.hostname)
      .on("error", () => this.countOutcome("aborted"));
    socket.write(
      Buffer.concat([
        Buffer.from("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"),
        buildFrame(SETTINGS, 0, 0, []),
        ...heads,
      ]),
    );
    this.#connections.push(socket.resume());
  }

  /** Opens a TLS connection, leaves it open, and counts its key exchange group. */
  openTlsConnection() {
    const socket = tls.connect({
      host: this.#url.hostname,
      port: this.#url.port,
      secureContext: this.#secureContext,
    });
    socket.on("secureConnect", () => this.countOutcome(socket.getEphemeralKeyInfo().name));
    this.#connections.push(socket.on("error", () => this.countOutcome("aborted")));
  }
}
