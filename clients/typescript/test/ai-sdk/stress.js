// Conversations with remounts and reloads, on a cluster whose connections are cut and one of whose nodes restarts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import * as reactSdk from "@ai-sdk/react";
import { Client } from "@tailwater/client";
import { FaultProxy } from "../fault-proxy.js";
import { startCluster } from "../support.js";
import { CONVERSATION_CASES, Conversation } from "./conversation.js";
import { createPageClient, installSessionStorage } from "./fixtures.js";

/** Each seed runs every case. */
const SEED_COUNT = Number(process.env.AI_SDK_STRESS_SEED_COUNT ?? 4);
const FIRST_SEED = Number(process.env.AI_SDK_STRESS_FIRST_SEED ?? 1);
const CONCURRENT_SEED_COUNT = 2;

test("AI SDK conversations with remounts and reloads equal those of DefaultChatTransport", async (context) => {
  installSessionStorage(context);
  const { cluster, endpoints } = await startCluster(context);
  const proxies = await Promise.all(endpoints.map((url) => FaultProxy.start(context, url)));
  let cutCount = 0;
  const timer = setInterval(() => proxies[cutCount++ % proxies.length].cutConnections(), 500);
  context.after(() => clearInterval(timer));
  const backendClient = new Client({ endpoints });
  const proxyUrls = proxies.map(({ url }) => url);
  const createClient = () => createPageClient(proxyUrls, context.signal);

  const [differences, eventCounts] = [[], {}];
  const seeds = Array.from({ length: SEED_COUNT }, (_, index) => FIRST_SEED + index).values();
  const runSeeds = async () => {
    for (const seed of seeds) {
      const expected = await new Conversation(seed, { reactSdk }).runTurns();
      assert.deepEqual([expected.turns.length, expected.errors], [3, []]);
      const runCase = async (options, caseIndex) => {
        const conversation = new Conversation(seed, { ...options, createClient, backendClient });
        const [actual, { events }] = [await conversation.runTurns(expected), conversation];
        for (const event of events) eventCounts[event] = (eventCounts[event] ?? 0) + 1;
        if (!isDeepStrictEqual(actual, expected))
          differences.push({ seed, caseIndex, events, actual, expected });
      };
      await Promise.all(CONVERSATION_CASES.map(runCase));
    }
  };
  const restartNode = async () => {
    await sleep(2000);
    cluster.killNode(1);
    await cluster.restartNode(1);
  };
  await Promise.all([restartNode(), ...Array.from({ length: CONCURRENT_SEED_COUNT }, runSeeds)]);
  context.diagnostic(
    `${differences.length} of ${SEED_COUNT * CONVERSATION_CASES.length} differ: ${JSON.stringify(eventCounts)}`,
  );
  for (const { actual, expected, ...labels } of differences) {
    const requestIndex = expected.requests.findIndex((request, index) => request !== actual.requests[index]);
    const [actualEnd, expectedEnd] = [actual, expected].map(({ requests }) =>
      requests[requestIndex]?.slice(-200),
    );
    context.diagnostic(JSON.stringify({ ...labels, requestIndex, actualEnd, expectedEnd }));
  }
  for (const { actual, expected } of differences) assert.deepEqual(actual, expected);
});
