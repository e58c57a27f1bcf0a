// Runs each scenario through both entry points: the transport alone, and `extendChat` with a second copy of `ai`.

import { AbstractChat as OtherAbstractChat } from "ai?copy";
import assert from "node:assert/strict";
import { test } from "node:test";
import { extendChat } from "@tailwater/client/ai-sdk";
import { AbstractChat } from "ai";
import { startCluster, TEST_OPTIONS } from "../support.js";
import { testCancellation } from "./cancellation.js";
import { testEndings } from "./endings.js";
import { buildText, createFixtures, waitForText } from "./fixtures.js";
import { testLaterResponses } from "./later-responses.js";
import { testMatching } from "./matching.js";
import { testRaces } from "./races.js";
import { testReads } from "./reads.js";
import { testRemounts } from "./remounts.js";
import { testSafeDefaults } from "./safe-defaults.js";
import { testSharedState } from "./shared-state.js";
import { testSnapshots } from "./snapshots.js";
import { testTools } from "./tools.js";

test("AI SDK scenarios", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  for (const isExtended of [false, true]) {
    const fixtures = createFixtures(endpoints, isExtended ? extendChat(OtherAbstractChat) : AbstractChat);
    for (const testSuite of [
      testReads,
      testTools,
      testRemounts,
      testSnapshots,
      testSharedState,
      testMatching,
      testRaces,
      testLaterResponses,
      testCancellation,
      testSafeDefaults,
    ])
      await context.test(`${testSuite.name}, isExtended = ${isExtended}`, (subtest) =>
        testSuite(subtest, { ...fixtures, isExtended }),
      );
  }

  await context.test("testEndings", (subtest) =>
    testEndings(subtest, createFixtures(endpoints, AbstractChat)),
  );

  await context.test(
    "a transport that cannot find its chat sends and cancels, but refuses to resume",
    async () => {
      const { startChat } = createFixtures(endpoints, OtherAbstractChat);
      const { chat, streams } = await startChat(buildText("One."), { omitsClosedResponse: true });
      await waitForText(chat, "One.");
      await chat.stop();
      const expectedMessages = structuredClone(chat.messages);
      await chat.resumeStream();
      assert.match(chat.error.message, /^chat_not_found: .*extendChat/);
      await chat.givenTransport.cancelResponse(chat.id);
      assert.equal((await streams[0].getMetadata()).closeReason, "cancelled");
      await chat.resumeStream();
      assert.deepEqual([chat.status, chat.messages], ["ready", expectedMessages]);
    },
  );

  await context.test("an extended chat refuses another transport", () => {
    assert.throws(() => new (extendChat(AbstractChat))({}), /must be a TailwaterChatTransport/);
  });
});
