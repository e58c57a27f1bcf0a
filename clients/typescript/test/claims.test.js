// Routes that receive the request for one step twice.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { claimResponse } from "@tailwater/client/ai-sdk";
import { buildText } from "./ai-sdk/fixtures.js";
import { startCluster, TEST_OPTIONS, waitUntil } from "./support.js";

const question = { id: "question", role: "user", parts: [{ type: "text", text: "Pay" }] };
const usageChunk = { type: "data-usage", data: 1, transient: true };
const buildRequest = (output) => ({
  messages: [
    question,
    { id: "answer", role: "assistant", parts: [{ type: "tool-ask", toolCallId: "a", output }] },
  ],
});

test("claims of responses", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const claim = (prefix, request) => claimResponse(new Client({ endpoints }), prefix, request);
  const countStreams = (claims) => new Set(claims.map(({ stream }) => stream.name)).size;

  await context.test("equal steps share one response, also after its end", async () => {
    const requests = [
      { a: 1, b: 2 },
      { b: 2, a: 1 },
      { a: 1, b: 2 },
    ].map(buildRequest);
    const claims = await Promise.all(requests.map((request) => claim("equal/", request)));
    const producers = claims.flatMap(({ producer }) => producer ?? []);
    assert.equal(producers.length, 1);
    await producers[0].pipeFrom(buildText("Paid"));
    const lateClaim = await claim("equal/", requests[0]);
    assert.deepEqual([lateClaim.producer, countStreams([...claims, lateClaim])], [undefined, 1]);
  });

  await context.test(
    "one request wins at nodes that ignore request IDs, and after lost answers",
    async () => {
      const lostAnswerIds = new Set();
      const sendToOlderNode = async (url, request) => {
        const { "Stream-Request-Id": _, ...headers } = request.headers;
        const [response, claimId] = [await fetch(url, { ...request, headers }), headers["Producer-Id"]];
        if (!claimId || lostAnswerIds.has(claimId)) return response;
        lostAnswerIds.add(claimId);
        return new Response(null, { status: 504 });
      };
      const clients = [0, 1, 2].map(() => new Client({ endpoints, fetch: sendToOlderNode }));
      const claims = await Promise.all(
        clients.map((client) => claimResponse(client, "older/", buildRequest(1))),
      );
      assert.deepEqual([claims.filter(({ producer }) => producer).length, countStreams(claims)], [1, 1]);
      assert.equal(lostAnswerIds.size, 3);
    },
  );

  await context.test(
    "a running response stays claimed without its attributes before its first chunk",
    async () => {
      const { stream, producer } = await claim("cleared/", buildRequest(1));
      await stream.updateMetadata({ attributes: null });
      assert.equal((await claim("cleared/", buildRequest(1))).producer, undefined);
      await producer.close();
    },
  );

  await context.test("a claim has a writer timeout by default", async () => {
    const { stream } = await claim("default/", buildRequest(1));
    assert.equal((await stream.getMetadata()).writerTimeoutSeconds, 60);
  });

  await context.test(
    "the first retry after a crash of the route runs the step",
    { todo: "see journal/bugs/retry-gets-failed-response.md" },
    async () => {
      await claimResponse(new Client({ endpoints }), "crashed/", buildRequest(1), {
        writerTimeoutSeconds: 5,
      });
      assert.ok((await claim("crashed/", buildRequest(1))).producer);
    },
  );

  // A deletion frees the name as an expiry does.
  const claimAfterRemovedFailures = async (failureCount) => {
    const claimStep = () => claim(`removed-${failureCount}/`, buildRequest(1));
    const failedStreams = [];
    while (failedStreams.length < failureCount) {
      const { stream, producer } = await claimStep();
      await producer.close("failed");
      failedStreams.push(stream);
    }
    const running = await claimStep();
    for (const stream of failedStreams) await stream.delete();
    const duplicate = await claimStep();
    await Promise.all([running, duplicate].map(({ producer }) => producer?.close()));
    assert.deepEqual([duplicate.stream.name, Boolean(duplicate.producer)], [running.stream.name, false]);
  };

  await context.test("a running response stays claimed after its failed attempts are removed", async () => {
    for (const failureCount of [1, 2, 8]) await claimAfterRemovedFailures(failureCount);
  });

  await context.test("a running response stays claimed after nine or more attempts are removed", async () => {
    for (const failureCount of [9, 10, 40]) await claimAfterRemovedFailures(failureCount);
  });

  await context.test("a token that allows no fork still gets each attempt", async () => {
    const refuseForks = async (url, request) =>
      request.headers["Stream-Forked-From"]
        ? new Response(null, { status: 401, headers: { "Stream-Error-Code": "token_insufficient" } })
        : fetch(url, request);
    const client = new Client({ endpoints, fetch: refuseForks });
    for (let index = 0; index < 11; index++)
      await (await claimResponse(client, "unforked/", buildRequest(1))).producer.close("failed");
  });

  await context.test("one request wins each of many attempts, and their names are freed", async () => {
    const client = new Client({ endpoints });
    const streams = [];
    while (streams.length < 12) {
      const claims = await Promise.all([0, 1, 2].map(() => claim("many/", buildRequest(1))));
      const producers = claims.flatMap(({ producer }) => producer ?? []);
      assert.deepEqual([producers.length, countStreams(claims)], [1, 1]);
      await producers[0].append(usageChunk);
      await producers[0].close("failed");
      const { stream } = claims[0];
      assert.deepEqual((await stream.readMessagePage()).data, [{ type: "start" }, usageChunk]);
      assert.equal((await stream.getMetadata()).writerTimeoutSeconds, 60);
      streams.push(stream);
    }
    for (const stream of streams) await stream.delete();
    const { stream, producer } = await claim("many/", buildRequest(1));
    assert.deepEqual([stream.name, Boolean(producer)], [streams[0].name, true]);
    await waitUntil("the name of the first held attempt is free", () =>
      client
        .getStream(streams[8].name)
        .create()
        .catch(() => false),
    );
  });

  await context.test("questions, regenerations and other outputs get their own", async () => {
    const [send, regeneration] = [
      { messages: [question] },
      { ...buildRequest(1), trigger: "regenerate-message" },
    ];
    const requests = [send, send, regeneration, regeneration, buildRequest(1), buildRequest(2)];
    const claims = await Promise.all(requests.map((request) => claim("other/", request)));
    assert.ok(countStreams(claims) === requests.length && claims.every(({ producer }) => producer));
  });

  await context.test("a step runs again after a failure, a cancellation or an error", async () => {
    for (const endResponse of [
      (producer) => producer.close("failed"),
      (producer) => producer.close("cancelled"),
      (producer) => producer.pipeFrom([{ type: "error", errorText: "429" }, { type: "finish" }]),
      (producer) => producer.pipeFrom([...buildText("Pa"), { type: "finish", finishReason: "error" }]),
      (producer) => producer.pipeFrom([{ type: "error", errorText: "429" }, ...Array(9).fill(usageChunk)]),
      (producer) => producer.pipeFrom([{ type: "start" }, usageChunk, { type: "finish" }]),
      (producer) => producer.close(),
    ])
      await endResponse((await claim("failed/", buildRequest(1))).producer);
  });
});
