/**
 * The caller's side of an HTTP/2 service. Under heavy load, a second service runs in a worker thread, which
 * takes TLS, framing and system calls off the application's thread. See journal/typescript-batching.md.
 */

import { type Attempt, IdleTimeoutError } from "./attempt.js";
import type { HttpOptions } from "./http.js";
import { type Command, createHttp2Service, type ExchangeEvent } from "./http2-service.js";
import { loadNodeModule, type NodeHeaders, process } from "./node-modules.js";

/** Posts the events of one iteration of its event loop together. The first, empty message reports readiness. */
const WORKER_SOURCE = `
  const { parentPort } = process.getBuiltinModule("worker_threads");
  const events = [];
  const postEvents = () => parentPort.postMessage(events.splice(0));
  const emit = (event) => events.push(event) === 1 && setImmediate(postEvents);
  parentPort.on("message", (${createHttp2Service})(process.getBuiltinModule("http2"), emit));
  postEvents();`;

export interface NodeResponse {
  status: number;
  headers: NodeHeaders;
  readBytes(): Promise<Uint8Array | undefined>;
}

class EventQueue {
  readonly #events: ExchangeEvent[] = [];
  #resolveWait: ((event: ExchangeEvent) => void) | undefined;

  addEvent(event: ExchangeEvent): void {
    if (this.#resolveWait) this.#resolveWait(event);
    else this.#events.push(event);
    this.#resolveWait = undefined;
  }

  /** Throws the error of an `error` event. */
  async takeEvent(): Promise<ExchangeEvent> {
    const event =
      this.#events.shift() ??
      (await new Promise<ExchangeEvent>((resolve) => {
        this.#resolveWait = resolve;
      }));
    if (event.type === "error") throw event.error;
    return event;
  }
}

export class Http2Channel {
  #nextId = 0;
  readonly #queues = new Map<number, EventQueue>();
  /** Absent while the worker thread starts, and after it has failed. */
  #sendCommand: ((command: Command) => void) | undefined;

  startInThisThread(): this {
    this.#sendCommand = createHttp2Service(loadNodeModule("http2"), (event) => this.#receiveEvent(event));
    return this;
  }

  startInWorkerThread(): this {
    const { Worker } = loadNodeModule("worker_threads");
    // The thread must not run the application's preloaded modules.
    const options = { eval: true, execArgv: [], env: { ...process?.env, NODE_OPTIONS: "" } };
    try {
      const worker = new Worker(WORKER_SOURCE, options);
      // The message copies the body. A transfer would detach the buffer, which a retry needs.
      const postCommand = (command: Command) => worker.postMessage(command);
      worker.on("message", (events: ExchangeEvent[]) => {
        if (events.length === 0) this.#sendCommand = postCommand;
        for (const event of events) this.#receiveEvent(event);
      });
      // For example, a bundler may have added calls of its own helpers to the source text.
      worker
        .on("error", () => {})
        .on("exit", () => this.#failExchanges())
        .unref();
    } catch {
      // The permission model forbids threads.
    }
    return this;
  }

  isReady(): boolean {
    return this.#sendCommand !== undefined;
  }

  /** Returns `undefined` if the origin has no session. */
  async sendRequest(url: URL, options: HttpOptions, attempt: Attempt): Promise<NodeResponse | undefined> {
    attempt.throwIfAborted();
    const [id, queue] = [this.#nextId++, new EventQueue()];
    const headers = { ...options.headers, ":method": options.method, ":path": url.pathname + url.search };
    this.#queues.set(id, queue);
    attempt.addAbortHandler((reason) => {
      if (this.#queues.delete(id))
        this.#sendCommand?.({ id, type: "abort", isTimeout: reason instanceof IdleTimeoutError });
    });
    this.#sendCommand?.({ id, type: "request", origin: url.origin, headers, body: options.body });
    const head = await queue.takeEvent();
    if (head.type === "unavailable") return undefined;
    if (head.type !== "head") throw new Error("the request ended without a response");
    const readBytes = async () => {
      const event = await queue.takeEvent();
      return event.type === "data" ? event.bytes : undefined;
    };
    return { status: Number(head.headers[":status"]), headers: head.headers, readBytes };
  }

  #receiveEvent(event: ExchangeEvent): void {
    this.#queues.get(event.id)?.addEvent(event);
    if (event.type !== "head" && event.type !== "data") this.#queues.delete(event.id);
  }

  #failExchanges(): void {
    this.#sendCommand = undefined;
    const error = new Error("the HTTP/2 thread has exited");
    for (const id of this.#queues.keys()) this.#receiveEvent({ id, type: "error", error });
  }
}
