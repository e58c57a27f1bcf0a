// The conversations of stress.js in virtual time, with the delays of a busy core and an unreliable network.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import * as reactSdk from "@ai-sdk/react";
import { CONVERSATION_CASES, Conversation, createSeededRandom, VARIATIONS } from "./conversation.js";
import { installSessionStorage } from "./fixtures.js";
import { createMemoryClient, runInVirtualTime } from "./simulation.js";

/** Each seed runs every case. */
const SEED_COUNT = Number(process.env.AI_SDK_SIMULATED_SEED_COUNT ?? 20);
const FIRST_SEED = Number(process.env.AI_SDK_SIMULATED_FIRST_SEED ?? 1);

async function simulateConversation(seed, options, expectedResult) {
  const random = createSeededRandom(seed + 1_000_000);
  const [maxNetworkDelayMs, maxStallMs] = [[10, 100, 1000][random(3)], [1, 30, 150][random(3)]];
  const client = createMemoryClient(random, () => random(random(4) === 0 ? maxNetworkDelayMs : 10));
  const variations = Object.fromEntries(VARIATIONS.map((name) => [name, random(2) === 0]));
  const disturbances = expectedResult && { variations, createClient: () => client, backendClient: client };
  const conversation = new Conversation(seed, { ...options, ...disturbances });
  await runInVirtualTime(
    () => conversation.runTurns(expectedResult),
    () => (random(4) === 0 ? random(maxStallMs) : 0),
  );
  return conversation;
}

test("AI SDK conversations in virtual time equal those of DefaultChatTransport", async (context) => {
  installSessionStorage(context);
  // The real function completes in another thread, and so outside virtual time.
  context.mock.method(
    crypto.subtle,
    "digest",
    async (_, data) => Uint8Array.from(createHash("sha256").update(data).digest()).buffer,
  );
  const differences = [];
  let faultCount = 0;
  for (let seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
    const expected = (await simulateConversation(seed, { reactSdk })).result;
    assert.deepEqual([expected.turns.length, expected.errors], [3, []]);
    for (const [caseIndex, options] of CONVERSATION_CASES.entries()) {
      const { result, events } = await simulateConversation(seed, options, expected);
      faultCount += events.length;
      if (!isDeepStrictEqual(result, expected)) differences.push(`seed ${seed}, case ${caseIndex}`);
    }
  }
  const conversationCount = SEED_COUNT * CONVERSATION_CASES.length;
  context.diagnostic(`${differences.length} of ${conversationCount} differ, after ${faultCount} faults`);
  assert.deepEqual(differences, []);
  assert.ok(faultCount > 3 * conversationCount);
});
