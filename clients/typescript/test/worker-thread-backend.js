// Writes enough streams over TLS to start the client's worker thread, and injects a fault into its exchanges.

import { once } from "node:events";
import { Client } from "@tailwater/client";
import { FaultProxy } from "./fault-proxy.js";
import { startTlsProxy, trustKeys } from "./tls-proxy.js";

const [nodeUrl, keysDirectory, fault] = process.argv.slice(2);
const cleanups = [];
const context = { after: (cleanup) => cleanups.push(cleanup) };
if (fault === "untrusted") trustKeys(context, keysDirectory);
const proxy = await FaultProxy.start(context, nodeUrl);
const client = new Client({
  endpoints: [(await startTlsProxy(context, proxy.url, keysDirectory, "h2")).url],
});
const streams = Array.from({ length: 300 }, (_, index) => client.getStream(`${fault}/${index}`));
await Promise.all(streams.map((stream) => stream.create()));
const producers = streams.map((stream) => stream.createProducer());
const appendToAll = (value) => Promise.all(producers.map((producer) => producer.append(value)));

async function waitForReadyWorker() {
  const [worker] = await once(process, "worker");
  await once(worker, "message");
  return worker;
}

const [worker] = await Promise.all([waitForReadyWorker(), appendToAll("a")]);
await Promise.all([once(worker, "message"), appendToAll("é")]);
if (fault === "patch") {
  // The worker thread sends the first attempt, and the retry needs the same body.
  const postMessage = worker.postMessage.bind(worker);
  worker.postMessage = (command, ...options) => {
    postMessage(command, ...options);
    if (command.headers?.[":method"] !== "PATCH") return;
    worker.postMessage = postMessage;
    proxy.cutConnections();
  };
  await streams[0].updateMetadata({ attributes: { title: "retried" } });
}
if (fault === "cut") proxy.cutConnections();
if (fault === "silence" || fault === "exit") proxy.silenceConnections();
if (fault === "exit") worker.postMessage = () => worker.terminate();
await Promise.all(producers.map((producer) => producer.pipeFrom(["😀"])));
for (const cleanup of cleanups) cleanup();
