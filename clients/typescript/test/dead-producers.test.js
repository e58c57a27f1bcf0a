// A process ends with an append in flight, and another one continues after what it reads.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { collectText, PROGRAM, startCluster, TEST_OPTIONS, waitUntil } from "./support.js";

const VALUE = "delayed value;";
const PRODUCER_SCRIPT = `
  import { Client } from "@tailwater/client";
  const [endpoint, name, value] = process.argv.slice(1);
  await new Client({ endpoints: [endpoint] }).getStream(name).createProducer().append(value);
`;

/** Forwards TCP connections until it receives `VALUE`. It keeps those bytes, and cuts its clients off. */
async function startDelayingProxy(context, endpoint) {
  const { hostname, port } = new URL(endpoint);
  const proxy = {};
  const sockets = [];
  const server = createServer((downstream) => {
    const upstream = connect(Number(port), hostname);
    for (const socket of [downstream, upstream]) sockets.push(socket.on("error", () => {}));
    upstream.on("data", (data) => downstream.write(data));
    downstream.on("data", (data) => {
      if (data.includes(VALUE))
        proxy.deliverAppend ??= () => {
          upstream.write(data);
          return once(upstream, "data");
        };
      if (proxy.deliverAppend) downstream.destroy();
      else upstream.write(data);
    });
  });
  context.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return Object.assign(proxy, { url: `http://127.0.0.1:${server.address().port}` });
}

async function killProducer(proxy, name) {
  const nodeArguments = ["--input-type=module", "--eval", PRODUCER_SCRIPT, proxy.url, name, VALUE];
  const child = spawn(process.execPath, nodeArguments, {
    cwd: new URL(".", import.meta.url),
    stdio: "ignore",
  });
  const exit = once(child, "exit");
  await waitUntil("the append is delayed", () => proxy.deliverAppend).finally(() => child.kill("SIGKILL"));
  await exit;
}

async function runFailingAppendCommand(proxy, name) {
  const commandArguments = ["append", name, "--endpoint", proxy.url, "--retry-timeout", "2s"];
  const child = spawn(PROGRAM, commandArguments, { stdio: ["pipe", "ignore", "ignore"] });
  child.stdin.on("error", () => {}).end(VALUE);
  await once(child, "exit");
}

test("dead producers", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);

  for (const [name, abandonAppend] of [
    ["killed producer", killProducer],
    ["failed append command", runFailingAppendCommand],
  ]) {
    await context.test(`a continuation after a ${name} stores no value twice`, async (subtest) => {
      const stream = new Client({ endpoints }).getStream(name);
      const readText = () => collectText(stream.readText({ live: false }));
      await stream.create();
      const proxy = await startDelayingProxy(subtest, endpoints[0]);
      await abandonAppend(proxy, name);

      await stream.fenceAppends();
      assert.equal(await readText(), "");
      await stream.createProducer().append(VALUE);
      assert.match(`${await proxy.deliverAppend()}`, /stale_barrier_index/);
      assert.equal(await readText(), VALUE);
    });
  }
});
