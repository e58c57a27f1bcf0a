// A disturbed chat must end with the messages and requests of `DefaultChatTransport` over an unbroken connection.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import * as reactSdk from "@ai-sdk/react";
import * as otherReactSdk from "@ai-sdk/react?copy";
import { Client } from "@tailwater/client";
import { AbstractChat } from "ai";
import { FaultProxy } from "../fault-proxy.js";
import { createRandom, startCluster, TEST_OPTIONS, waitUntil } from "../support.js";
import { DisturbedChat } from "./disturbed-chat.js";
import { createPageClient } from "./fixtures.js";
import { createMemoryClient, runInVirtualTime } from "./simulation.js";
import { defineObjectView, defineRenderedView } from "./views.js";

/** For each view. */
const SIMULATED_SEED_COUNT = Number(process.env.AI_SDK_SEED_COUNT ?? 100);
const CLUSTER_SEED_COUNT = 8;

const VIEWS = Object.entries({
  "extendChat, one copy of ai": defineObjectView(reactSdk, true),
  "extendChat, two copies of ai": defineObjectView(otherReactSdk, true),
  "only the transport": defineObjectView(reactSdk, false),
  "useChat({ chat }), one copy of ai": defineRenderedView(reactSdk, true),
  "useChat({ chat }), two copies of ai": defineRenderedView(otherReactSdk, true),
  "useChat({ transport })": defineRenderedView(reactSdk, false),
});

const listSeeds = (viewIndex, seedCount) =>
  Array.from({ length: seedCount }, (_, index) => viewIndex * seedCount + index + 1);

async function simulateChat(seed, openView, client) {
  const chat = new DisturbedChat(seed, openView, { client });
  await runInVirtualTime(() => chat.sendQuestion());
  const result = chat.getResult();
  chat.closePage();
  return { result, actionCount: chat.actionCount };
}

const computeExpectedResult = async (seed) =>
  (await simulateChat(seed, defineObjectView(reactSdk, false))).result;

test("AI SDK chats equal those of DefaultChatTransport", TEST_OPTIONS, async (context) => {
  assert.deepEqual(
    [reactSdk, otherReactSdk].map(({ Chat }) => Chat.prototype instanceof AbstractChat),
    [true, false],
  );

  for (const [viewIndex, [name, openView]] of VIEWS.entries()) {
    await context.test(`in virtual time: ${name}`, async () => {
      let totalActionCount = 0;
      for (const seed of listSeeds(viewIndex, SIMULATED_SEED_COUNT)) {
        const { result, actionCount } = await simulateChat(
          seed,
          openView,
          createMemoryClient(createRandom(seed)),
        );
        assert.deepEqual({ seed, ...result }, { seed, ...(await computeExpectedResult(seed)) });
        totalActionCount += actionCount;
      }
      assert.ok(totalActionCount > 3 * SIMULATED_SEED_COUNT);
    });
  }

  // Virtual time must end before a real connection sets its timers.
  const cases = [];
  for (const [viewIndex, [name, openView]] of VIEWS.entries())
    for (const seed of listSeeds(viewIndex, CLUSTER_SEED_COUNT))
      cases.push({ name, openView, seed, expectedResult: await computeExpectedResult(seed) });

  await context.test("on a cluster, with cut connections", async (subtest) => {
    const { endpoints } = await startCluster(subtest);
    const backendClient = new Client({ endpoints });
    const runChat = async ({ name, openView, seed, expectedResult }) => {
      const proxy = await FaultProxy.start(subtest, endpoints[seed % endpoints.length]);
      const client = createPageClient([proxy.url], subtest.signal);
      const chat = new DisturbedChat(seed, openView, {
        client,
        backendClient,
        cutConnections: () => proxy.cutConnections(),
      });
      subtest.after(() => chat.closePage());
      await chat.sendQuestion();
      await waitUntil(`seed ${seed} has its expected result with ${name}`, () =>
        isDeepStrictEqual(chat.getResult(), expectedResult),
      );
      return chat;
    };
    const chats = await Promise.all(cases.map(runChat));
    assert.deepEqual(
      chats.map((chat) => chat.getResult().requests),
      cases.map(({ expectedResult }) => expectedResult.requests),
    );
  });
});
