// Virtual time, and streams in memory, for the differential test.

import { setImmediate as waitForTask } from "node:timers/promises";
import { ResponseError } from "@tailwater/client";
import { createGate } from "../support.js";

const START_DATE_MS = Date.UTC(2020, 0);

/** Unlike the function in `node:timers/promises`, this follows virtual time. */
export const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

/**
 * Calls `start` with a virtual `setTimeout` and virtual clocks, and returns when no timer is left.
 * `getStallMs` returns the duration of a task. As on a busy core, React renders only after the timers that
 * have expired meanwhile.
 */
export async function runInVirtualTime(start, getStallMs = () => 0) {
  const { setTimeout, clearTimeout } = globalThis;
  const getDateMs = Date.now;
  const timers = new Set();
  let [timeMs, stallEndMs] = [0, 0];
  const findNextTimer = () => [...timers].sort((first, second) => first.timeMs - second.timeMs)[0];
  performance.now = () => timeMs;
  Date.now = () => START_DATE_MS + timeMs;
  globalThis.setTimeout = (callback, delayMs = 0) => {
    const timer = { callback, timeMs: timeMs + delayMs };
    timers.add(timer);
    return timer;
  };
  globalThis.clearTimeout = (timer) => timers.delete(timer) || clearTimeout(timer);
  try {
    void start();
    for (;;) {
      if (findNextTimer()?.timeMs < stallEndMs) {
        await new Promise(process.nextTick);
        // An unmount has cleared the last timer, and the next mount has not been rendered yet.
        if (timers.size === 0) continue;
      } else {
        // React renders in one task, and runs effects in the next, which may cause another render.
        for (let index = 0; index < (timers.size > 0 ? 1 : 6); index++) await waitForTask();
        timeMs = stallEndMs = timeMs + getStallMs();
      }
      const timer = findNextTimer();
      if (!timers.delete(timer)) return;
      timeMs = Math.max(timeMs, timer.timeMs);
      timer.callback();
    }
  } finally {
    Object.assign(globalThis, { setTimeout, clearTimeout });
    delete performance.now;
    Date.now = getDateMs;
  }
}

/** The methods of `Stream` that a chat and its routes use. Reads have random delays and page lengths. */
class MemoryStream {
  #messages = [];
  #closeReason;
  #isCreated = false;
  #change = createGate();

  constructor(name, random, getDelayMs) {
    Object.assign(this, { name, random, getDelayMs });
  }

  async create() {
    await this.#waitForNetwork();
    this.#isCreated = true;
  }

  async readMessagePage() {
    if (!this.#isCreated) throw new ResponseError("stream_not_found", this.name, 404, new Headers());
  }

  async tryAppendOnce(message) {
    await this.#waitForNetwork();
    return this.#messages.length === 0 && this.#messages.push(JSON.stringify(message)) > 0;
  }

  createMessageProducer() {
    return this;
  }

  createProducerOfClass() {
    return this;
  }

  async pipeFrom(messages) {
    for await (const message of messages) {
      this.#messages.push(JSON.stringify(message));
      this.#change.resolve();
      this.#change = createGate();
    }
    this.#closeReason = "completed";
    this.#change.resolve();
    await this.#waitForNetwork();
  }

  async getMetadata({ signal }) {
    await this.#waitForNetwork(signal);
    return { nextOffset: `1_${this.#messages.length}`, closeReason: this.#closeReason };
  }

  async *readMessages({ offset = "-1", live = true, signal }) {
    for (let index = Number(offset.split("_")[1] ?? 0); ; ) {
      await this.#waitForNetwork(signal);
      const data = this.#messages.slice(index, index + 1 + this.random(20)).map((json) => JSON.parse(json));
      index += data.length;
      const isAtTail = index === this.#messages.length;
      const [closeReason, change] = [isAtTail ? this.#closeReason : undefined, this.#change];
      yield { data, offset: `1_${index}`, closeReason };
      if (closeReason || (isAtTail && !live)) return;
      if (isAtTail) await change;
    }
  }

  async #waitForNetwork(signal) {
    await sleep(this.getDelayMs());
    signal?.throwIfAborted();
  }
}

export function createMemoryClient(random, getDelayMs = () => random(10)) {
  const streams = {};
  return { getStream: (name) => (streams[name] ??= new MemoryStream(name, random, getDelayMs)) };
}
