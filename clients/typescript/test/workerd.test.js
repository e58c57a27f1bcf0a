// The client in Cloudflare's runtime, which cancels the timers and I/O of a request when that request ends.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cp, mkdtemp, readdir, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import workerd from "workerd";
import { collectText, startCluster, TEST_OPTIONS } from "./support.js";

/** Returns a function that calls a handler of workerd-worker.js. The worker can reach only `endpoint`. */
async function startWorker(context, endpoint, compatibilityDate = "2026-12-01") {
  const directory = await mkdtemp(join(tmpdir(), "tailwater-workerd-"));
  context.after(() => rm(directory, { recursive: true }));
  await cp(new URL("../dist", import.meta.url), directory, { recursive: true });
  const moduleNames = ["worker.js", ...(await readdir(directory)).filter((name) => name.endsWith(".js"))];
  await cp(new URL("workerd-worker.js", import.meta.url), join(directory, "worker.js"));
  const configuration = `
    using Workerd = import "/workerd/workerd.capnp";
    const config :Workerd.Config = (
      services = [
        (name = "node", external = (address = "${new URL(endpoint).host}", http = ())),
        (name = "main", worker = (
          modules = [${moduleNames.map((name) => `(name = "${name}", esModule = embed "${name}")`)}],
          bindings = [(name = "ENDPOINT", text = "${endpoint}")],
          globalOutbound = "node",
          compatibilityDate = "${compatibilityDate}")),
      ],
      sockets = [(name = "http", address = "127.0.0.1:0", http = (), service = "main")]);`;
  await writeFile(join(directory, "config.capnp"), configuration);
  const runtime = spawn(workerd.default, ["serve", "config.capnp", "--control-fd=3"], {
    cwd: directory,
    stdio: ["ignore", "ignore", "inherit", "pipe"],
  });
  context.after(() => runtime.kill("SIGKILL"));
  const [listenEvent] = await once(createInterface(runtime.stdio[3]), "line");
  const url = `http://127.0.0.1:${JSON.parse(listenEvent).port}`;
  return async (handler, parameters) => {
    const response = await fetch(url, { method: "POST", body: JSON.stringify({ handler, ...parameters }) });
    assert.equal(response.status, 200, handler);
    return response.text();
  };
}

test("one client serves all requests in workerd", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const logStream = new Client({ endpoints }).getStream("log");
  await logStream.create();

  async function writeAndRead(callWorker, { values = ["a", "b"], pauseMs = 5, ...options } = {}) {
    const name = crypto.randomUUID();
    await callWorker("write", { name, values, pauseMs, ...options });
    assert.equal(await callWorker("read", { name }), `${values.join("")}completed`);
  }

  await context.test("overlapping responses of different lengths are complete", async (subtest) => {
    const callWorker = await startWorker(subtest, endpoints[0]);
    const responses = Array.from({ length: 100 }, (_, index) => [
      ..."abcdefghijklmnopqrst".slice(index % 20),
    ]);
    for (const _ of [0, 1])
      await Promise.all(responses.map((values) => writeAndRead(callWorker, { values })));
    assert.equal(await collectText(logStream.readText({ live: false })), "x".repeat(200));
  });

  await context.test(
    "an idle producer renews its writer timeout after the others have ended",
    async (subtest) => {
      const callWorker = await startWorker(subtest, endpoints[0]);
      const pausesMs = Array.from({ length: 40 }, (_, index) => (index % 4 === 3 ? 12_000 : 0));
      await Promise.all(
        pausesMs.map((pauseMs) =>
          writeAndRead(callWorker, { values: ["a"], pauseMs, writerTimeoutSeconds: 10 }),
        ),
      );
    },
  );

  await context.test(
    "a reader waits for its stream, and a compressed history is complete",
    async (subtest) => {
      const callWorker = await startWorker(subtest, endpoints[0]);
      const [name, values] = [crypto.randomUUID(), ["é".repeat(400_000), "end"]];
      const text = callWorker("read", { name });
      await callWorker("write", { name, values, pauseMs: 5 });
      assert.ok((await text) === `${values.join("")}completed`);
      assert.ok((await callWorker("readHistory", { name })) === `${values.join("")} end`);
    },
  );

  await context.test("a worker with an old compatibility date writes and reads", async (subtest) => {
    await writeAndRead(await startWorker(subtest, endpoints[0], "2024-09-23"));
  });

  await context.test("the calls that a request abandons delay no other request", async (subtest) => {
    const callWorker = await startWorker(subtest, endpoints[0]);
    await callWorker("abandon", { name: "abandoned" });
    await Promise.all([callWorker("delete", { name: "abandoned" }), writeAndRead(callWorker)]);
  });
});
