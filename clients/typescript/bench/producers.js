// The process under test: a chat backend with one client and default options.

import { readdirSync, readFileSync } from "node:fs";
import { getToken, runWorker, TOKEN_INTERVAL_MS } from "./workload.js";

let peakDescriptorCount = 0;
setInterval(() => {
  peakDescriptorCount = Math.max(peakDescriptorCount, readdirSync("/proc/self/fd").length);
}, 1000);

/** Returns a function that runs a callback at a time. A promise for each wait would cost a third of the core. */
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

function pipeTokens(producer, response, scheduleCallback) {
  let tokenIndex = 0;
  let resolveNext;
  const emitToken = () => resolveNext({ done: false, value: getToken(response, tokenIndex++) });
  const scheduleToken = (resolve) => {
    resolveNext = resolve;
    if (tokenIndex === response.tokenCount) resolve({ done: true, value: undefined });
    else scheduleCallback(response.startTime + tokenIndex * TOKEN_INTERVAL_MS, emitToken);
  };
  return producer.pipeFrom({ [Symbol.asyncIterator]: () => ({ next: () => new Promise(scheduleToken) }) });
}

function appendTokens(producer, response, scheduleCallback) {
  return new Promise((resolve, reject) => {
    let tokenIndex = 0;
    const appendToken = () => producer.append(getToken(response, tokenIndex++)).then(scheduleToken, reject);
    const scheduleToken = () => {
      if (tokenIndex === response.tokenCount) resolve(producer.close());
      else scheduleCallback(response.startTime + tokenIndex * TOKEN_INTERVAL_MS, appendToken);
    };
    scheduleToken();
  });
}

async function createWriter({ clientModule, endpoints, token, method }, clock) {
  const { Client } = await import(clientModule);
  const client = new Client({ endpoints, token });
  const scheduleCallback = createScheduler(clock);
  const writeTokens = { pipeFrom: pipeTokens, append: appendTokens }[method];
  return async (response) => {
    const stream = client.getStream(response.name);
    await stream.create({ writerTimeoutSeconds: 60 });
    await writeTokens(stream.createProducer(), response, scheduleCallback);
  };
}

runWorker(1000, createWriter, () => ({
  peakDescriptorCount,
  peakResidentMib: process.resourceUsage().maxRSS / 1024,
  // The share of the time in which the main thread was runnable, but other work had its CPU.
  cpuWaitShare: readFileSync("/proc/self/schedstat", "utf8").split(" ")[1] / 1e6 / performance.now(),
}));
