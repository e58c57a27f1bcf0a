// The process under test: a chat backend with one client and default options.

import { readdirSync, readFileSync } from "node:fs";
import { getToken, runWorker, TOKEN_INTERVAL_MS } from "./workload.js";

let peakDescriptorCount = 0;
setInterval(() => {
  peakDescriptorCount = Math.max(peakDescriptorCount, readdirSync("/proc/self/fd").length);
}, 1000);

/** Returns a function that calls `callback(argument)` at a time. All waits share one timer. */
function createScheduler(clock) {
  const callsByTime = new Map();
  let currentTime = Math.floor(clock.getTime());
  setInterval(() => {
    for (const endTime = Math.floor(clock.getTime()); currentTime < endTime; ) {
      const calls = callsByTime.get(++currentTime) ?? [];
      for (let index = 0; index < calls.length; index += 2) calls[index](calls[index + 1]);
      callsByTime.delete(currentTime);
    }
  }, 1);
  return (time, callback, argument) => {
    if (time <= currentTime) callback(argument);
    else if (!callsByTime.get(time)?.push(callback, argument)) callsByTime.set(time, [callback, argument]);
  };
}

/** Stands for a model's response: an asynchronous iterator with one promise for each token. */
class TokenSource {
  #tokenIndex = 0;

  constructor({ seed, startTime, tokenCount }, scheduleCallback) {
    this.seed = seed;
    this.startTime = startTime;
    this.tokenCount = tokenCount;
    this.scheduleCallback = scheduleCallback;
  }

  [Symbol.asyncIterator]() {
    return this;
  }

  next() {
    if (this.#tokenIndex === this.tokenCount) return Promise.resolve({ done: true, value: undefined });
    const time = this.startTime + this.#tokenIndex * TOKEN_INTERVAL_MS;
    const result = { done: false, value: getToken(this, this.#tokenIndex++) };
    return new Promise((resolve) => this.scheduleCallback(time, resolve, result));
  }
}

async function createWriter({ clientModule, endpoints, token, method, hasOwnTimers }, clock) {
  const { Client } = await import(clientModule);
  const client = new Client({ endpoints, token });
  const startTimer = (time, callback, argument) => {
    const delayMs = Math.ceil(time - clock.getTime());
    if (delayMs > 0) setTimeout(callback, delayMs, argument);
    else callback(argument);
  };
  const scheduleCallback = hasOwnTimers ? startTimer : createScheduler(clock);
  return async (response) => {
    const stream = client.getStream(response.name);
    await stream.create({ writerTimeoutSeconds: 60 });
    const producer = stream.createProducer();
    const source = new TokenSource(response, scheduleCallback);
    if (method === "pipeFrom") return producer.pipeFrom(source);
    for await (const value of source) await producer[method](value);
    return producer.close();
  };
}

runWorker(createWriter, () => ({
  peakDescriptorCount,
  peakResidentMib: process.resourceUsage().maxRSS / 1024,
  // The share of the time in which the main thread was runnable, but other work had its CPU.
  cpuWaitShare: readFileSync("/proc/self/schedstat", "utf8").split(" ")[1] / 1e6 / performance.now(),
}));
