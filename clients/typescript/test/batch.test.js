// The wire format of batches, without a cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { BatchResultParser } from "../dist/batch.js";
import { createRandom, LOOKUP_HEADERS, TEST_OPTIONS } from "./support.js";

const buildOffset = (position) => `0000000000000042_${`${position}`.padStart(16, "0")}`;
const buildSuccess = (index, offset) => ({ index, status: 200, "stream-next-offset": offset });

test("results equal their JSON lines, wherever a chunk ends", () => {
  const lines = [
    { ...buildSuccess(0, buildOffset(11)), "producer-epoch": "0", "producer-seq": "0" },
    buildSuccess(999, "9007199254740991_9007199254740991"),
    // These parts are no safe integers.
    buildSuccess(1, "0000000000000001_9007199254740993"),
    buildSuccess(2, "9007199254740993_0000000000000001"),
    buildSuccess(3, "1_1"),
    buildSuccess(4, "000000000000000a_0000000000000001"),
    buildSuccess(5, `${buildOffset(1)}0`),
    { ...buildSuccess(6, buildOffset(7)), status: 204 },
    { status: 200, "stream-next-offset": buildOffset(8), index: 7 },
    { ...buildSuccess(8, buildOffset(9)), status: 409, problem: { code: "stream_closed", detail: "é€" } },
    { index: 9, status: 503 },
  ];
  const expected = lines.map((line) => [line.index, line.status < 300, line["stream-next-offset"] ?? null]);
  const body = Buffer.from(lines.map((line) => `${JSON.stringify(line)}\n`).join(""));
  for (let chunkBytes = 1; chunkBytes <= body.length; chunkBytes++) {
    const parser = new BatchResultParser();
    const results = [];
    for (let start = 0; start < body.length; start += chunkBytes)
      results.push(...parser.parseChunk(body.subarray(start, start + chunkBytes)));
    assert.deepEqual(
      results.map((result) => [result.getIndex(), result.isSuccess(), result.get("stream-next-offset")]),
      expected,
    );
    assert.equal(results[0].get("producer-seq"), "0");
    assert.match(results[9].buildError().message, /é€/);
  }
});

test(
  "a batch carries text and bytes unchanged, and each producer gets its offset",
  TEST_OPTIONS,
  async () => {
    const storedContents = new Map();
    const storeContent = (name, content) => {
      storedContents.set(name, content);
      return buildOffset(content.length);
    };
    let batchCount = 0;
    const fetch = async (url, { method, body }) => {
      const { pathname } = new URL(url);
      if (method === "GET") return new Response(null, { status: 404 });
      if (method === "HEAD") return new Response(null, { headers: LOOKUP_HEADERS });
      const bytes = Buffer.from(body);
      if (pathname !== "/v1/batch") {
        const offset = storeContent(decodeURIComponent(pathname.split("/")[3]), bytes);
        return new Response(null, { headers: { "Stream-Next-Offset": offset } });
      }
      batchCount++;
      const lines = [];
      for (let start = 0; start < bytes.length; ) {
        const contentStart = bytes.indexOf("\n", start) + 1;
        const { stream, length } = JSON.parse(bytes.subarray(start, contentStart));
        start = contentStart + length;
        const offset = storeContent(stream, bytes.subarray(contentStart, start));
        lines.push(`${JSON.stringify(buildSuccess(lines.length, offset))}\n`);
      }
      return new Response(lines.reverse().join(""));
    };
    const client = new Client({ endpoints: ["http://node.invalid"], fetch });
    const drawInteger = createRandom(1);
    const values = Array.from({ length: 1500 }, () => {
      const length = 1 + drawInteger(500);
      if (drawInteger(100) === 0) return Uint8Array.from({ length }, () => drawInteger(256));
      return ["a", "\n", "é", "€", "😀"][drawInteger(5)].repeat(length);
    });
    const offsets = await Promise.all(
      values.map((value, index) => {
        // A batch item must have the stored name.
        const name = `é${index}${index % 2 ? "/" : ""}`;
        return client.getStream(name).createProducer().append(value);
      }),
    );
    assert.ok(batchCount > 1, `the values needed ${batchCount} batches`);
    for (const [index, value] of values.entries()) {
      assert.deepEqual(storedContents.get(`é${index}`), Buffer.from(value));
      assert.equal(offsets[index], buildOffset(Buffer.byteLength(value)));
    }
  },
);
