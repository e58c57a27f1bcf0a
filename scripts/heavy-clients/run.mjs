#!/usr/bin/env node
// Usage: scripts/heavy-clients/run.mjs PROGRAM [SCENARIO...]
//
// Runs each heavy client against the first of three nodes, beside a quiet chat client on all nodes. Prints the
// chat's delivery latency and the nodes' highest resident size; see journal/cost-model.md. Needs Linux and Node.js 20.
//
//   BENCHMARK_GENERATOR  the tailwater executable of the chat client (default: PROGRAM)
//   TMPDIR               the parent of the data directories; it must be on a disk for fsync to count
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

import { DevCluster } from "../../tests/official-client/dev-cluster.js";
import { HeavyClient } from "./client.mjs";
import { scenarios } from "./scenarios.mjs";

const BUDGET_MIB = 512;
const CHAT_RATE = 1000;
const DURATION_SECONDS = 10;
const SETTLE_SECONDS = 3;

const [program, ...names] = process.argv.slice(2);
const generator = process.env.BENCHMARK_GENERATOR ?? program;

async function startCluster(context, { usesTls, groupCount = 192 }) {
  const directory = mkdtempSync(`${tmpdir()}/heavy-clients-`);
  context.after(() => rmSync(directory, { recursive: true }));
  const settings = ["node.threads=2", `node.memory_budget=${BUDGET_MIB}MiB`];
  const environment = { ...process.env };
  if (usesTls) {
    execFileSync(program, ["keys", "generate", "--directory", `${directory}/keys`], { stdio: "ignore" });
    settings.push(
      `http.tls_certificate=${directory}/keys/http.pem`,
      `http.tls_key=${directory}/keys/http-key.pem`,
    );
    environment.TAILWATER_CA_FILE = `${directory}/keys/ca.pem`;
  }
  const { nodes } = await DevCluster.start(context, { groupCount, settings, program, environment });
  /** Returns the report of `tailwater bench`. */
  const runGenerator = async (name, generatorOptions) => {
    const path = `${directory}/${name}.json`;
    const common = ["--endpoint", nodes.map((node) => node.url).join(), "--warmup", "0s", "--json", path];
    const spawnOptions = { env: environment, stdio: "ignore" };
    await once(spawn(generator, ["bench", ...common, ...generatorOptions.split(" ")], spawnOptions), "exit");
    return JSON.parse(readFileSync(path));
  };
  return { nodes, runGenerator, authority: usesTls && readFileSync(environment.TAILWATER_CA_FILE) };
}

/** Returns the highest value of a field of /proc/PID/status among `nodes`, in percent of the budget. */
function readMemoryPercent(nodes, field) {
  const readKibibytes = ({ pid }) =>
    readFileSync(`/proc/${pid}/status`, "utf8").match(`${field}:\\s+(\\d+)`)[1];
  return Math.round((100 * Math.max(...nodes.map(readKibibytes))) / 1024 / BUDGET_MIB);
}

async function measureScenario(scenario, { nodes, runGenerator, authority }) {
  const client = new HeavyClient(nodes[0].url, authority);
  await scenario.prepare?.(client, runGenerator);
  await sleep(1000);
  const chat = runGenerator("chat", `--rate ${CHAT_RATE} --threads 1 --duration ${DURATION_SECONDS}s`);
  const heavyLoad = scenario.run?.(client);
  await sleep(DURATION_SECONDS * 1000);
  const outcomes = client.stop();
  const [report] = await Promise.all([chat, heavyLoad]);
  if (report.violation_count > 0) process.exitCode = 1;
  await sleep(SETTLE_SECONDS * 1000);
  const { p50_ms, p99_ms } = report.main.delivery;
  return (
    `chat p50 ${p50_ms.toFixed(1)} p99 ${p99_ms.toFixed(1)} ms, errors ${JSON.stringify(report.errors)}, ${report.violation_count} violations; ` +
    `memory peak ${readMemoryPercent(nodes, "VmHWM")}% end ${readMemoryPercent(nodes, "VmRSS")}%; ${JSON.stringify(outcomes)}`
  );
}

if (!program || names.some((name) => !(name in scenarios))) {
  console.error(
    `usage: run.mjs PROGRAM [SCENARIO...]; the scenarios are ${Object.keys(scenarios).join(", ")}`,
  );
  process.exit(2);
}
for (const name of names.length > 0 ? names : Object.keys(scenarios)) {
  const cleanups = [];
  try {
    const cluster = await startCluster({ after: (cleanup) => cleanups.push(cleanup) }, scenarios[name]);
    console.log(`${name}: ${await measureScenario(scenarios[name], cluster)}`);
  } finally {
    for (const cleanup of cleanups.reverse()) await cleanup();
  }
}
