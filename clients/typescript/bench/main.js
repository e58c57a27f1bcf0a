// Measures the latency from each token's scheduled send to its reader, with all producers in one process.

import { execFileSync, fork, spawn } from "node:child_process";
import { once } from "node:events";
import { loadavg } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { DevCluster, PROGRAM } from "../../../tests/official-client/dev-cluster.js";
import { generateKeys } from "../test/support.js";
import { generateResponses, TOKEN_INTERVAL_MS, TOKENS, WARM_UP_MS } from "./workload.js";

const { values: options } = parseArgs({
  options: {
    conversations: { type: "string", default: "5000" },
    seconds: { type: "string", default: "300" },
    // An interpreter that has the Python client, to measure that one.
    python: { type: "string" },
    // `pipeFrom` (TypeScript's default), `submit` (Python's), or `append`, which cannot merge a backlog.
    method: { type: "string" },
    // Starts a timer for each token, which adds to the cost of the token source.
    "timer-per-token": { type: "boolean", default: false },
    // The signal for one node in the middle of the run: SIGKILL, or SIGSTOP for a silent failure.
    signal: { type: "string" },
    // Gives the producers a token without the operation `routes`.
    unrouted: { type: "boolean", default: false },
    // Gives the producers one URL, like that of a load balancer that ignores route keys.
    "one-endpoint": { type: "boolean", default: false },
    "reader-processes": { type: "string", default: "6" },
    // The path of another version's dist/index.js, for the producers.
    client: { type: "string", default: "@tailwater/client" },
  },
});
/** Time after the end of the schedule at which a run with a backlog fails. */
const BACKLOG_TIMEOUT_MS = 60_000;
const PYTHON_PRODUCERS = "../../python/tests/benchmark_producers.py";
const durationMs = Number(options.seconds) * 1000;
const cleanups = [];

async function startSecuredCluster() {
  const context = { after: (cleanup) => cleanups.push(cleanup) };
  const directory = await generateKeys(context);
  for (const name of ["TAILWATER_CA_FILE", "NODE_EXTRA_CA_CERTS", "SSL_CERT_FILE"])
    process.env[name] = join(directory, "ca.pem");
  const keysPath = join(directory, "token-keys.json");
  const settings = [
    "node.threads=4",
    `auth.keys_file=${keysPath}`,
    `http.tls_certificate=${join(directory, "http.pem")}`,
    `http.tls_key=${join(directory, "http-key.pem")}`,
  ];
  const cluster = await DevCluster.start(context, { groupCount: 3072, settings });
  const operations = options.unrouted ? "read,write,close" : "read,write,close,routes";
  const token = `${execFileSync(PROGRAM, ["token", "--keys", keysPath, "--all", "--allow", operations, "--ttl", "1d"])}`;
  return { nodes: cluster.nodes, token: token.trim() };
}

/** Like `fork`, with lines of JSON on standard input and output as the message channel. */
function forkPython(url) {
  const child = spawn(options.python, [fileURLToPath(url)], { stdio: ["pipe", "pipe", "inherit"] });
  createInterface(child.stdout).on("line", (line) => child.emit("message", JSON.parse(line)));
  child.send = (message) => child.stdin.write(`${JSON.stringify(message)}\n`);
  return child;
}

/** Returns what the workers in Node.js compute themselves. */
function buildSchedule(conversationIndexes) {
  const responses = conversationIndexes
    .flatMap((index) => [...generateResponses(index, { durationMs })])
    .sort((left, right) => left.startTime - right.startTime);
  return { responses, tokens: TOKENS, intervalMs: TOKEN_INTERVAL_MS, warmUpMs: WARM_UP_MS };
}

async function startWorker(fileName) {
  const child = (fileName === PYTHON_PRODUCERS ? forkPython : fork)(new URL(fileName, import.meta.url));
  const exit = once(child, "exit");
  cleanups.push(() => child.kill());
  const failure = exit.then(([code]) => Promise.reject(new Error(`${fileName} exited with code ${code}`)));
  const receiveMessage = async () => (await Promise.race([once(child, "message"), failure]))[0];
  await receiveMessage();
  return (settings) => {
    child.send(settings);
    return receiveMessage();
  };
}

function summarizeLatencies(histograms) {
  const entries = histograms
    .flatMap((histogram) => Object.entries(histogram ?? {}))
    .sort(([left], [right]) => left - right);
  const tokenCount = entries.reduce((total, [, count]) => total + count, 0);
  const findQuantile = (fraction) => {
    let remainingCount = tokenCount * fraction;
    for (const [latencyMs, count] of entries) {
      remainingCount -= count;
      if (remainingCount <= 0) return Number(latencyMs);
    }
  };
  return { tokenCount, p50Ms: findQuantile(0.5), p99Ms: findQuantile(0.99), p999Ms: findQuantile(0.999) };
}

async function runBenchmark() {
  const { nodes, token } = await startSecuredCluster();
  const readerCount = Number(options["reader-processes"]);
  const fileNames = [
    options.python ? PYTHON_PRODUCERS : "producers.js",
    ...Array(readerCount).fill("readers.js"),
  ];
  const [runProducers, ...readerRunners] = await Promise.all(fileNames.map(startWorker));
  const endpoints = nodes.map(({ url }) => url);
  const conversationIndexes = [...Array(Number(options.conversations)).keys()];
  const schedule = options.python && buildSchedule(conversationIndexes);
  const settings = { token, durationMs, startTime: Number(process.hrtime.bigint()) / 1e6 };
  if (options.signal) {
    const { pid } = nodes.at(-1);
    setTimeout(() => process.kill(pid, options.signal), WARM_UP_MS + durationMs / 2).unref();
    if (options.signal === "SIGSTOP") cleanups.push(() => process.kill(pid, "SIGKILL"));
  }
  const reports = Promise.all([
    runProducers({
      ...settings,
      clientModule: options.client,
      ...schedule,
      leadTimeMs: 1000,
      method: options.method ?? (options.python ? "submit" : "pipeFrom"),
      hasOwnTimers: options["timer-per-token"],
      endpoints: options["one-endpoint"] ? endpoints.slice(0, 1) : endpoints,
      conversationIndexes,
    }),
    ...readerRunners.map((runReaders, readerIndex) =>
      runReaders({
        ...settings,
        leadTimeMs: 500,
        endpoints,
        conversationIndexes: conversationIndexes.filter((index) => index % readerCount === readerIndex),
      }),
    ),
  ]);
  const timeout = sleep(WARM_UP_MS + durationMs + BACKLOG_TIMEOUT_MS, [], { ref: false });
  const [producers, ...readers] = await Promise.race([reports, timeout]);
  if (!producers) throw new Error(`a backlog remains ${BACKLOG_TIMEOUT_MS} ms after the end of the schedule`);
  const getP99OfSecond = (_, second) =>
    summarizeLatencies(readers.map(({ histograms }) => histograms[second])).p99Ms;
  return {
    options,
    ...summarizeLatencies(readers.flatMap(({ histograms }) => histograms)),
    producers,
    readerCoreCount: readers.reduce((total, { coreCount }) => total + coreCount, 0),
    loadAverage: loadavg()[0],
    p99MsBySecond: Array.from({ length: durationMs / 1000 }, getP99OfSecond),
  };
}

try {
  console.log(JSON.stringify(await runBenchmark()));
} finally {
  for (const cleanup of cleanups.reverse()) await cleanup();
}
