// Pages that use the HTTP API without the client library.

import assert from "node:assert/strict";
import { Client } from "@tailwater/client";
import { waitUntil } from "../../../clients/typescript/test/support.js";
import { testInBrowsers } from "./browser.js";

testInBrowsers("plain HTTP API", async (context, { cluster, endpoints, server, openPage }) => {
  server.on("request", (_, response) => response.writeHead(200, { "Content-Type": "text/html" }).end());
  const page = await openPage();
  const stream = new Client({ endpoints }).getStream("plain");
  await stream.create();
  const producer = stream.createProducer();
  await producer.append("before");
  const url = cluster.getStreamUrl(0, stream.name);
  /** Returns `null` if the node is down or the browser blocks the response. */
  const fetchStatus = (headers = {}) =>
    page.evaluate(
      async (url, headers) => (await fetch(url, { headers }).catch(() => null))?.status ?? null,
      url,
      headers,
    );

  await context.test("a request with trace context passes the preflight", async () => {
    const traceparent = `00-${"1".repeat(32)}-${"2".repeat(16)}-01`;
    assert.equal(await fetchStatus({ traceparent, tracestate: "a=1", baggage: "b=2" }), 200);
  });

  await context.test("EventSource resumes after its node starts without a quorum", async () => {
    await page.evaluate((url) => {
      const source = new EventSource(`${url}?offset=-1&live=sse`);
      window.tail = { text: "", errorCount: 0, isEnded: false };
      source.addEventListener("data", ({ data }) => Object.assign(tail, { text: tail.text + data }));
      source.onerror = () =>
        Object.assign(tail, {
          errorCount: tail.errorCount + 1,
          isEnded: source.readyState === source.CLOSED,
        });
    }, url);
    const waitForTail = (description, isSatisfied) =>
      waitUntil(description, async () => {
        const state = await page.evaluate(() => tail);
        assert.ok(!state.isEnded, "the EventSource has stopped reconnecting");
        return isSatisfied(state);
      });
    await waitForTail("the first text arrives", ({ text }) => text === "before");
    for (const nodeIndex of [0, 1, 2]) cluster.killNode(nodeIndex);
    await cluster.restartNode(0);
    await waitUntil("the page can read the 503", async () => (await fetchStatus()) === 503);
    const initialCount = await page.evaluate(() => tail.errorCount);
    await waitForTail("another attempt ends", ({ errorCount }) => errorCount > initialCount);
    for (const nodeIndex of [1, 2]) await cluster.restartNode(nodeIndex);
    await producer.append(" after");
    await waitForTail("the second text arrives", ({ text }) => text === "before after");
  });
});
