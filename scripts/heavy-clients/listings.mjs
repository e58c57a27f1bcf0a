#!/usr/bin/env node
// Usage: scripts/heavy-clients/listings.mjs PROGRAM...
//
// Fills three nodes of each program with 1 million streams, and measures the programs alternately: the nodes' CPU time
// for a listing of one user's 200 streams, and a chat's delivery latency beside such listings. The first program also
// generates the chat. See journal/partition-keys.md. Needs Linux and Node.js 20.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import http2 from "node:http2";
import { tmpdir } from "node:os";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { DevCluster } from "../../tests/official-client/dev-cluster.js";

const USER_COUNT = 5000;
const STREAMS_PER_USER = 200;
/** These users are listed, and their streams have titles. */
const LISTED_USER_COUNT = 1000;
const ROUND_COUNT = 3;
const DURATION_SECONDS = 8;

const programs = process.argv.slice(2);
const cleanups = [];
const runLoops = (count, runLoop) => Promise.all(Array.from({ length: count }, (_, index) => runLoop(index)));

async function sendRequest(session, method, path, body) {
  const request = session.request({ ":method": method, ":path": path }, { endStream: !body });
  if (body) request.end(body);
  const [[headers], content] = await Promise.all([once(request, "response"), buffer(request)]);
  return { status: headers[":status"], content };
}

async function startCluster(program) {
  const context = { after: (cleanup) => cleanups.push(cleanup) };
  const { nodes } = await DevCluster.start(context, {
    groupCount: 3072,
    settings: ["node.threads=1"],
    program,
  });
  const sessions = nodes.map(({ url }) => http2.connect(url));
  const hasKeys =
    "partition_delimiter" in JSON.parse((await sendRequest(sessions[0], "GET", "/v1/routes")).content);
  let nextIndex = 0;
  await runLoops(600, async (loopIndex) => {
    const sendWrite = async (...request) => {
      while ((await sendRequest(sessions[loopIndex % 3], ...request)).status >= 500) await sleep(200);
    };
    for (let index = nextIndex++; index < USER_COUNT * STREAMS_PER_USER; index = nextIndex++) {
      const path = `/v1/stream/user/${index % USER_COUNT}/~/${randomUUID()}`;
      await sendWrite("PUT", path, "Hello");
      if (hasKeys && index % USER_COUNT < LISTED_USER_COUNT)
        await sendWrite(
          "PATCH",
          path,
          JSON.stringify({ attributes: { title: `The title of chat ${index}` } }),
        );
    }
  });
  for (const session of sessions) session.close();
  return { program, nodes, hasKeys };
}

function readCpuMilliseconds(nodes) {
  const paths = nodes.flatMap(({ pid }) =>
    readdirSync(`/proc/${pid}/task`).map((id) => `/proc/${pid}/task/${id}/schedstat`),
  );
  return paths.reduce((sum, path) => sum + Number.parseInt(readFileSync(path, "utf8"), 10) / 1e6, 0);
}

/** Each of `concurrency` connections lists random users. Returns the pages' median latency and count, and the CPU time. */
async function repeatListings({ nodes, hasKeys }, concurrency, usesKey) {
  const [endTime, initialCpuTime, latencies] = [
    performance.now() + DURATION_SECONDS * 1000,
    readCpuMilliseconds(nodes),
    [],
  ];
  const isSorted = hasKeys && usesKey;
  const listUsers = async (index) => {
    const session = http2.connect(nodes[index % 3].url);
    while (performance.now() < endTime) {
      const query = `prefix=user/${randomInt(LISTED_USER_COUNT)}/${usesKey ? "~/" : ""}${isSorted ? "&order=-updated" : ""}`;
      const startTime = performance.now();
      const { status, content } = await sendRequest(session, "GET", `/v1/streams?${query}`);
      if (status === 503) continue;
      latencies.push(performance.now() - startTime);
      const { streams, next_after } = JSON.parse(content);
      assert.ok(streams.length === STREAMS_PER_USER || next_after, `${query} has ${streams.length} streams`);
      assert.ok(!hasKeys || streams.every(({ attributes }) => attributes.title));
      assert.ok(
        !isSorted ||
          streams.every((stream, index) => index === 0 || stream.updated_at < streams[index - 1].updated_at),
      );
    }
    session.close();
  };
  await Promise.all([runLoops(concurrency, listUsers), sleep(DURATION_SECONDS * 1000)]);
  const seconds = DURATION_SECONDS + (performance.now() - endTime) / 1000;
  const median = latencies.sort((left, right) => left - right)[latencies.length >> 1];
  return {
    median,
    pageCount: latencies.length,
    seconds,
    cpuTime: readCpuMilliseconds(nodes) - initialCpuTime,
  };
}

async function measureChat(cluster, concurrency) {
  const directory = mkdtempSync(`${tmpdir()}/listings-`);
  const options = `bench --rate 1000 --threads 1 --warmup 0s --duration ${DURATION_SECONDS}s --json ${directory}/chat.json`;
  const endpoints = cluster.nodes.map(({ url }) => url).join();
  const generator = spawn(programs[0], [...options.split(" "), "--endpoint", endpoints], { stdio: "ignore" });
  const [{ pageCount, seconds }] = await Promise.all([
    repeatListings(cluster, concurrency, false),
    once(generator, "exit"),
  ]);
  const report = JSON.parse(readFileSync(`${directory}/chat.json`));
  rmSync(directory, { recursive: true });
  assert.equal(report.violation_count, 0);
  const { p50_ms, p99_ms } = report.main.delivery;
  return `chat p50 ${p50_ms.toFixed(1)} p99 ${p99_ms.toFixed(1)} ms; ${(pageCount / seconds).toFixed(1)} pages/s`;
}

async function measureCluster(cluster) {
  const idle = await repeatListings(cluster, 0, false);
  for (const [concurrency, usesKey] of [
    [1, true],
    [12, true],
    [1, false],
  ]) {
    const { median, pageCount, seconds, cpuTime } = await repeatListings(cluster, concurrency, usesKey);
    const pageCpuTime = (cpuTime - (idle.cpuTime * seconds) / idle.seconds) / pageCount;
    const result = `${pageCpuTime.toFixed(2)} ms of CPU, p50 ${median.toFixed(1)} ms, ${(pageCount / seconds).toFixed(1)} pages/s`;
    console.log(
      `${cluster.program}: ${concurrency} at once, ${usesKey ? "by key" : "other prefix"}: ${result}`,
    );
  }
  for (const concurrency of [0, 24])
    console.log(
      `${cluster.program}: ${concurrency} at once, other prefix: ${await measureChat(cluster, concurrency)}`,
    );
}

try {
  const clusters = [];
  for (const program of programs) clusters.push(await startCluster(program));
  // The row stores finish their merges.
  await sleep(30_000);
  for (let round = 0; round < ROUND_COUNT; round++)
    for (const cluster of clusters) await measureCluster(cluster);
} finally {
  for (const cleanup of cleanups.reverse()) await cleanup();
}
