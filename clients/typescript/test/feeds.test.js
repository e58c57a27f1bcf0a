// The management of a feed, and a consumer.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { startCluster, TEST_OPTIONS } from "./support.js";

test("creates, consumes and deletes a feed", TEST_OPTIONS, async (context) => {
  const client = new Client({ endpoints: (await startCluster(context)).endpoints });
  const settings = { destination: "chat/feed", prefix: "chat/", events: ["closed"] };
  const feed = await client.createFeed("answers", settings);
  assert.deepEqual(feed, { id: "answers", ...settings, partitions: 1, retention: "1day" });
  assert.deepEqual(await client.listFeeds(), [feed]);
  await assert.rejects(client.createFeed("answers", { destination: "other" }), { status: 409 });

  const [source, partition] = [client.getStream("chat/é"), client.getStream("chat/feed/0")];
  await source.create({ writerTimeoutSeconds: 1 });
  for await (const { data } of partition.readMessages()) {
    if (data.length === 0) continue;
    assert.deepEqual(
      data.map((event) => [event.event, event.stream, event.close_reason]),
      [["closed", "chat/é", "failed"]],
    );
    break;
  }
  await client.purgePrefix("chat/");
  assert.equal(await source.getEntry(), undefined);
  await assert.rejects(partition.delete(), { code: "owned_by_feed" });
  await client.deleteFeed("answers");
  await client.deleteFeed("answers");
  assert.deepEqual([await client.listFeeds(), await partition.getEntry()], [[], undefined]);
});

test("ignores late attempts after later changes", TEST_OPTIONS, async (context) => {
  const attempts = {};
  const recordAttempt = (url, request) => {
    attempts[request.method] ??= () => fetch(url, { ...request, signal: undefined });
    return fetch(url, request);
  };
  const client = new Client({ endpoints: (await startCluster(context)).endpoints, fetch: recordAttempt });
  await client.createFeed("answers", { destination: "old" });
  await client.deleteFeed("answers");
  assert.equal((await attempts.PUT()).status, 412);
  const feed = await client.createFeed("answers", { destination: "new" });
  assert.equal((await attempts.DELETE()).status, 404);
  assert.deepEqual(await client.listFeeds(), [feed]);
});

test("recreates no feed that was deleted after a lost answer", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  let creationCount = 0;
  const loseFirstCreation = async (url, request) => {
    const response = await fetch(url, request);
    if (request.method !== "PUT" || creationCount++ > 0) return response;
    await new Client({ endpoints }).deleteFeed("answers");
    return new Response(null, { status: 504 });
  };
  const client = new Client({ endpoints, fetch: loseFirstCreation });
  await assert.rejects(client.createFeed("answers", { destination: "feed" }), { code: "outcome_unknown" });
  assert.deepEqual(await client.listFeeds(), []);
});
