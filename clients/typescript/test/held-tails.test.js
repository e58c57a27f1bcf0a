// A node that holds the request of an idle tail until it has verified the token.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { collectText, createRecordingClient, TEST_OPTIONS } from "./support.js";

const buildEvents = (control) =>
  new Response(`event: control\ndata:${JSON.stringify({ streamNextOffset: "1_0", ...control })}\n\n`, {
    headers: { "Content-Type": "text/event-stream" },
  });

/** Returns whether each request asks for events, if `heldCount` of them time out after the first has ended. */
async function listRequestKinds(heldCount) {
  let requestCount = 0;
  const fetch = async (url, { signal }) => {
    if (!url.includes("live=sse")) {
      const offsets = { "Stream-First-Offset": "1_0", "Stream-Next-Offset": "1_0" };
      return new Response("", {
        headers: { ...offsets, "Stream-Up-To-Date": "true", "Stream-Closed": "true" },
      });
    }
    if (++requestCount === 1) return buildEvents({ upToDate: true });
    if (requestCount > heldCount + 1) return buildEvents({ streamClosed: true });
    return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  };
  const options = { endpoints: ["http://localhost"], fetch, idleTimeoutMs: 200 };
  const { client, urls } = createRecordingClient(options);
  await collectText(client.getStream("chat").readText());
  return urls.map((url) => url.includes("live=sse"));
}

test("a resuming reader repeats a held request before it suspects a proxy", TEST_OPTIONS, async () => {
  assert.deepEqual(await listRequestKinds(3), [true, true, true, true, true]);
  assert.deepEqual(await listRequestKinds(4), [true, true, true, true, true, false]);
});

test("a reader waits for a held request after a node has ended its tail", TEST_OPTIONS, async () => {
  const fetch = async () => {
    if (urls.length === 1) return buildEvents({ upToDate: true });
    if (urls.length === 2) await setTimeout(3500);
    return buildEvents({ streamClosed: true });
  };
  const { client, urls } = createRecordingClient({ endpoints: ["http://localhost"], fetch });
  await collectText(client.getStream("chat").readText());
  assert.equal(urls.length, 2);
});
