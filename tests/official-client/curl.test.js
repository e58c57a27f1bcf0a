// Plain curl against a real cluster.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { DevCluster, TEST_OPTIONS, waitUntil } from "./dev-cluster.js";

const TEXT_TYPE = ["-H", "Content-Type: text/plain"];

/** Returns the text of the complete data events in `events`. */
function extractText(events) {
  return [...events.matchAll(/^event: data\ndata: ?(.*)\n/gm)].map((match) => match[1]).join("");
}

for (const protocol of ["--http1.1", "--http2-prior-knowledge"]) {
  const startCurl = (...options) =>
    promisify(execFile)("curl", ["-sS", "--fail-with-body", "--noproxy", "*", protocol, ...options]);
  const runCurl = async (...options) => (await startCurl(...options)).stdout;

  test(`append, tail, resume, tier and kill a node with curl ${protocol}`, TEST_OPTIONS, async (context) => {
    const cluster = await DevCluster.start(context);
    const urls = [0, 1, 2].map((index) => cluster.getStreamUrl(index, "chat/42"));
    const appendText = (sequence, text, ...options) => {
      const headers = ["Producer-Id: model", "Producer-Epoch: 0", `Producer-Seq: ${sequence}`];
      const output = ["-w", "%{http_code} %header{stream-next-offset}"];
      const request = [...headers.flatMap((header) => ["-H", header]), ...TEXT_TYPE, "-d", text];
      return runCurl(...request, ...output, "--retry", "20", ...options, urls[0]);
    };
    await runCurl("-X", "PUT", ...TEXT_TYPE, urls[0]);

    let events = "";
    const firstTail = startCurl("-N", `${urls[1]}?offset=-1&live=sse`);
    firstTail.child.stdout.on("data", (chunk) => {
      events += chunk;
    });
    assert.match(await appendText(0, "Grüße,"), /^200 \d{16}_0{15}8$/);
    await waitUntil("the reader has the first append", () => extractText(events) === "Grüße,");
    firstTail.child.kill();
    await assert.rejects(firstTail, { signal: "SIGTERM" });

    await appendText(1, " dear");
    const resumeOffset = Buffer.byteLength(extractText(events));
    assert.equal(await runCurl(`${urls[2]}?offset=${resumeOffset}&live=long-poll`), " dear");
    const secondTail = runCurl("-N", `${urls[2]}?offset=${resumeOffset}&live=sse`);

    await cluster.waitUntilTiered();
    assert.equal(await cluster.expectColdRead(() => runCurl(urls[1])), "Grüße, dear");
    assert.match(await appendText(0, "Grüße,"), /^204 \d{16}_0{15}8$/);

    cluster.killNode(1);
    await appendText(2, " reader", "-H", "Stream-Closed: true");
    assert.equal(extractText(await secondTail), " dear reader");
    assert.equal(await runCurl("--retry", "20", urls[2]), "Grüße, dear reader");
  });
}
