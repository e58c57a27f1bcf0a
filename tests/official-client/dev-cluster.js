// Runs `tailwater dev` for every test and benchmark that is written in JavaScript.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const PROGRAM =
  process.env.TEST_PROGRAM ?? fileURLToPath(new URL("../../target/debug/tailwater", import.meta.url));
// Only detects a hang; it is not a statement about speed.
const WAIT_TIMEOUT_MS = 120_000;
// Below the ephemeral ports, and above those of the Rust tests.
const FIRST_PORT = 31_000;
const LAST_PORT = 32_000;
const PORTS_PER_CLUSTER = 20;
const TIERING_SETTINGS = ["node.threads=2", "tiering.flush_interval=1s", "tiering.hot_retention=0s"];

export const TEST_OPTIONS = { timeout: 300_000 };

export async function waitUntil(description, isSatisfied) {
  const deadline = Date.now() + WAIT_TIMEOUT_MS;
  while (!(await isSatisfied())) {
    assert.ok(Date.now() < deadline, `timeout of ${WAIT_TIMEOUT_MS} ms while waiting until ${description}`);
    await sleep(20);
  }
}

/** Returns the first port of a range, and a listener on its last port that keeps other tests out of it. */
export async function reservePorts() {
  for (let port = FIRST_PORT; port < LAST_PORT; port += PORTS_PER_CLUSTER) {
    const lock = createServer().listen(port + PORTS_PER_CLUSTER - 1, "127.0.0.1");
    try {
      await once(lock, "listening");
      return { port, lock };
    } catch (error) {
      assert.equal(error.code, "EADDRINUSE");
    }
  }
  throw new Error(`no free port range between ${FIRST_PORT} and ${LAST_PORT}`);
}

/** Three nodes. By default, they upload bytes after a second and then drop their local copy. */
export class DevCluster {
  /** Starts a cluster that stops when the test of `context` ends. */
  static async start(
    context,
    { groupCount = 24, settings = TIERING_SETTINGS, program = PROGRAM, environment = process.env } = {},
  ) {
    const directory = await mkdtemp(join(tmpdir(), "tailwater-"));
    const { port, lock } = await reservePorts();
    const options = [
      "--port",
      `${port}`,
      "--groups",
      `${groupCount}`,
      "--data-dir",
      directory,
      "--exit-with-stdin",
    ];
    const child = spawn(program, ["dev", ...options, ...settings.flatMap((setting) => ["--set", setting])], {
      detached: true,
      env: environment,
      stdio: ["pipe", "ignore", "inherit"],
    });
    const closure = once(child, "close");
    const restartedNodes = [];
    context.after(async () => {
      for (const { process, exit } of restartedNodes) await (process.kill("SIGKILL") && exit);
      child.kill();
      await closure.finally(() => lock.close());
      await rm(directory, { recursive: true });
    });
    const clusterPath = join(directory, "cluster.json");
    await Promise.race([
      closure.then(() => assert.fail("tailwater dev exited")),
      waitUntil("cluster.json exists", () => child.exitCode !== null || existsSync(clusterPath)),
    ]);
    return new DevCluster(JSON.parse(await readFile(clusterPath, "utf8")), restartedNodes);
  }

  constructor({ nodes, object_store }, restartedNodes) {
    this.restartedNodes = restartedNodes;
    this.nodes = nodes;
    this.storeUrl = object_store.url;
  }

  getStreamUrl(nodeIndex, name) {
    return `${this.nodes[nodeIndex].url}/v1/stream/${name}`;
  }

  killNode(nodeIndex) {
    process.kill(this.nodes[nodeIndex].pid, "SIGKILL");
  }

  /** Starts a killed node again, once its process has exited. */
  async restartNode(nodeIndex) {
    const node = this.nodes[nodeIndex];
    await waitUntil(`process ${node.pid} exits`, () => !existsSync(`/proc/${node.pid}`));
    const process = spawn(node.command[0], node.command.slice(1), { stdio: ["pipe", "ignore", "ignore"] });
    this.restartedNodes.push({ process, exit: once(process, "exit") });
    node.pid = process.pid;
  }

  /** Waits until no node holds stream bytes in memory or in a hot file. */
  async waitUntilTiered() {
    // The second pass covers followers that had not applied the last append during the first.
    for (const { url } of [...this.nodes, ...this.nodes]) {
      for (const name of ["unsaved_bytes", "hot_bytes"]) {
        await waitUntil(`${name} is 0 on ${url}`, async () => {
          const metrics = await (await fetch(`${url}/metrics`)).text();
          return metrics.includes(`\ntailwater_${name} 0\n`);
        });
      }
    }
  }

  /** Returns the result of `read`, and checks that it caused a GET request to the object store. */
  async expectColdRead(read) {
    const getRequestCount = async () => (await (await fetch(`${this.storeUrl}/_stats`)).json()).get_count;
    const initialCount = await getRequestCount();
    const result = await read();
    assert.ok((await getRequestCount()) > initialCount, "the read sent no GET to the object store");
    return result;
  }
}
