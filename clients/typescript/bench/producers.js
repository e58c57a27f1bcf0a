// The process under test: a chat backend with one client and default options.

import { readdirSync, readFileSync } from "node:fs";
import { getToken, runWorker, TOKEN_INTERVAL_MS } from "./workload.js";

let peakDescriptorCount = 0;
setInterval(() => {
  peakDescriptorCount = Math.max(peakDescriptorCount, readdirSync("/proc/self/fd").length);
}, 1000);

/** Returns a function that runs a callback at a time. All waits share one timer, like the tokens of one socket. */
function createScheduler(clock) {
  const callbacksByTime = new Map();
  let currentTime = Math.floor(clock.getTime());
  setInterval(() => {
    for (const endTime = Math.floor(clock.getTime()); currentTime < endTime; ) {
      for (const callback of callbacksByTime.get(++currentTime) ?? []) callback();
      callbacksByTime.delete(currentTime);
    }
  }, 1);
  return (time, callback) => {
    if (time <= currentTime) callback();
    else if (!callbacksByTime.get(time)?.push(callback)) callbacksByTime.set(time, [callback]);
  };
}

/** Stands for a model's response: an asynchronous iterable with one promise for each token. */
function createTokenSource(response, scheduleCallback) {
  let tokenIndex = 0;
  let resolveNext;
  const emitToken = () => resolveNext({ done: false, value: getToken(response, tokenIndex++) });
  const scheduleToken = (resolve) => {
    resolveNext = resolve;
    if (tokenIndex === response.tokenCount) resolve({ done: true, value: undefined });
    else scheduleCallback(response.startTime + tokenIndex * TOKEN_INTERVAL_MS, emitToken);
  };
  return { [Symbol.asyncIterator]: () => ({ next: () => new Promise(scheduleToken) }) };
}

async function createWriter({ clientModule, endpoints, token, method, hasOwnTimers }, clock) {
  const { Client } = await import(clientModule);
  const client = new Client({ endpoints, token });
  const startTimer = (time, callback) => {
    const delayMs = Math.ceil(time - clock.getTime());
    if (delayMs > 0) setTimeout(callback, delayMs);
    else callback();
  };
  const scheduleCallback = hasOwnTimers ? startTimer : createScheduler(clock);
  return async (response) => {
    const stream = client.getStream(response.name);
    await stream.create({ writerTimeoutSeconds: 60 });
    const producer = stream.createProducer();
    const source = createTokenSource(response, scheduleCallback);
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
