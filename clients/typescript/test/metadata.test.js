// A user's streams: listings by time, attributes, changes of the expiry, and purges.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { collectChunks, startCluster, TEST_OPTIONS } from "./support.js";

test("metadata", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const client = new Client({ endpoints });
  const createStream = async (name = crypto.randomUUID()) => {
    const stream = client.getStream(name);
    await stream.create();
    return stream;
  };
  const getAttributes = async (stream) => (await stream.getEntry()).attributes;

  await context.test("lists a partition key's streams newest first", async () => {
    const streams = [];
    for (const name of ["a", "b", "c", "d"]) streams.push(await createStream(`user/1/~/${name}`));
    await createStream("user/2/~/a");
    await streams[1].updateMetadata({ attributes: { title: "é<b>" } });
    await streams[0].createProducer().append("text");
    const { streams: entries, hasMore } = await client.listNewestStreams("user/1/~/", { limit: 3 });
    assert.deepEqual([entries.map(({ name }) => name.at(-1)).join(""), hasMore], ["abd", true]);
    assert.deepEqual(entries[1], await streams[1].getEntry());
    assert.deepEqual([entries[0].attributes, entries[1].attributes], [{}, { title: "é<b>" }]);
    const { updated_at: updateTime } = await (await fetch(`${endpoints[0]}/v1/metadata/user/1/~/a`)).json();
    assert.deepEqual(entries[0].updatedAt, new Date(updateTime));
    assert.ok(entries[0].updatedAt >= entries[2].updatedAt);
    assert.equal((await client.listNewestStreams("user/1/~/")).hasMore, false);
    await assert.rejects(client.listNewestStreams("user/"), { status: 400 });
    assert.equal(await client.getStream("missing").getEntry(), undefined);
  });

  await context.test("merges concurrent patches, and changes the expiry of a closed stream", async () => {
    const stream = await createStream();
    await stream.close();
    const keys = [..."abcdefghij"];
    await Promise.all(keys.map((key) => stream.updateMetadata({ attributes: { [key]: 1 } })));
    await stream.updateMetadata({ attributes: { a: null }, ttlSeconds: 3600 });
    assert.deepEqual(Object.keys(await getAttributes(stream)).sort(), keys.slice(1));
    assert.equal((await stream.getMetadata()).ttlSeconds, 3600);
    const expiresAt = new Date(Date.now() + 86_400_000);
    await stream.updateMetadata({ attributes: null, expiresAt });
    const entry = await stream.getEntry();
    assert.deepEqual([entry.attributes, entry.ttlSeconds, entry.expiresAt], [{}, undefined, expiresAt]);
  });

  await context.test(
    "a late attempt changes nothing, and a lost answer is reported or repeated",
    async () => {
      const stream = await createStream();
      const attempts = [];
      const loseFirstAnswer = async (url, request) => {
        // As at a node that ignores it.
        delete request.headers["Stream-Request-Id"];
        const response = await fetch(url, request);
        if (request.method !== "PATCH" || attempts.push([url, { ...request, signal: null }]) > 1)
          return response;
        return new Response(null, { status: 504 });
      };
      const lossyStream = new Client({ endpoints, fetch: loseFirstAnswer }).getStream(stream.name);
      await lossyStream.updateMetadata({ attributes: { title: "first" } });
      await stream.updateMetadata({ attributes: { title: "second" } });
      for (const attempt of attempts.splice(0)) assert.equal((await fetch(...attempt)).status, 412);
      const ifUnchanged = await stream.getEntry();
      assert.deepEqual(ifUnchanged.attributes, { title: "second" });
      await assert.rejects(lossyStream.updateMetadata({ attributes: { title: "third" } }, { ifUnchanged }), {
        code: "outcome_unknown",
      });
      await assert.rejects(stream.updateMetadata({ attributes: null }, { ifUnchanged }), {
        code: "stale_metadata_version",
      });
      assert.deepEqual(await getAttributes(stream), { title: "third" });
      await stream.delete();
      await assert.rejects(stream.updateMetadata({ attributes: {} }), { code: "stream_not_found" });
      await stream.create();
      await assert.rejects(stream.updateMetadata({ attributes: {} }, { ifUnchanged }), {
        code: "stream_recreated",
      });
    },
  );

  await context.test("recognizes its own patch after a repetition and another patch", async () => {
    const stream = await createStream();
    const repeatPatch = async (url, request) => {
      if (request.method === "PATCH") {
        await fetch(url, request);
        await stream.updateMetadata({ attributes: { title: "later" } });
      }
      return fetch(url, request);
    };
    const repeatingStream = new Client({ endpoints, fetch: repeatPatch, retryTimeoutMs: 5000 }).getStream(
      stream.name,
    );
    await repeatingStream.updateMetadata(
      { attributes: { title: "a", a: 1 } },
      { ifUnchanged: await stream.getEntry() },
    );
    await repeatingStream.updateMetadata({ attributes: { title: "b", b: 1 } });
    assert.deepEqual(await getAttributes(stream), { title: "later", a: 1, b: 1 });
  });

  await context.test("applies no patch again that the stream may have forgotten", async () => {
    for (const [laterCount, expectedCode] of [
      [15, undefined],
      [16, "outcome_unknown"],
    ]) {
      const stream = await createStream();
      const sendOvertakenPatch = async (url, request) => {
        await fetch(url, { ...request, signal: null });
        for (let index = 0; index < laterCount; index++)
          await stream.updateMetadata({ attributes: { title: "later" } });
        return new Response(null, { status: 504 });
      };
      let firstAnswer;
      const loseFirstAnswer = async (url, request) => {
        if (request.method === "PATCH" && !firstAnswer) {
          firstAnswer = sendOvertakenPatch(url, request);
          return firstAnswer;
        }
        await firstAnswer;
        return fetch(url, request);
      };
      const lossyStream = new Client({ endpoints, fetch: loseFirstAnswer }).getStream(stream.name);
      const error = await lossyStream
        .updateMetadata({ attributes: { title: "first" } })
        .catch((error) => error);
      assert.deepEqual([error?.code, await getAttributes(stream)], [expectedCode, { title: "later" }]);
    }
  });

  await context.test("refuses a bad patch, which changes nothing", async () => {
    const stream = await createStream();
    await stream.updateMetadata({ attributes: { count: 1 }, ttlSeconds: 3600 });
    const entry = await stream.getEntry();
    for (const [patch, expectedError] of [
      [{ title: "a" }, /no key title/],
      [{ ttlSeconds: Number.NaN }, /ttl_seconds is NaN/],
      [{ expiresAt: new Date("never") }, /expires_at is Invalid Date/],
      [{ attributes: { count: 1 / 0 } }, /count is Infinity/],
      [{ attributes: { title: "a".repeat(1024) } }, { code: "attributes_too_large" }],
      [{ ttlSeconds: -1 }, { code: "invalid_patch" }],
    ])
      await assert.rejects(stream.updateMetadata(patch), expectedError);
    await assert.rejects(stream.updateMetadata({}, { ifUnchanged: await stream.getMetadata() }), /getEntry/);
    await assert.rejects(stream.updateMetadata({ attributes: null }, { ifUnchanged: undefined }), /omit it/);
    assert.deepEqual(await stream.getEntry(), entry);
  });

  await context.test("addresses and purges names with dot segments", async () => {
    const names = ["dots/../a", "dots/./a", "dots/a", "dots/a/..", "dots/b/.//"];
    for (const name of names) await (await createStream(name)).createProducer().append(name);
    const entries = await collectChunks(client.listStreams({ prefix: "dots/" }));
    const readText = async ({ name }) => (await client.getStream(name).readTextPage()).data;
    assert.deepEqual(await Promise.all(entries.map(readText)), names);
    const removeDotSegments = (url, request) => fetch(url.replaceAll("%2F", "/"), request);
    const proxiedStream = new Client({ endpoints, fetch: removeDotSegments }).getStream("dots/./a");
    await assert.rejects(proxiedStream.delete(), { code: "name_changed_by_proxy" });
    await client.purgePrefix("dots/");
    assert.deepEqual(await collectChunks(client.listStreams({ prefix: "dots/" })), []);
  });

  await context.test("purges a prefix with its soft-deleted streams and their forks", async () => {
    const streams = await Promise.all(
      Array.from({ length: 70 }, (_, index) => createStream(`user/3/~/${index}`)),
    );
    const [fork, neighbor] = [await streams[0].fork("outside"), await createStream("user/30/~/a")];
    await streams[0].delete();
    await assert.rejects(client.purgePrefix(""), /every stream/);
    await client.purgePrefix("user/3/~/");
    assert.deepEqual(
      (await collectChunks(client.listStreams({ prefix: "user/3" }))).map(({ name }) => name),
      [neighbor.name],
    );
    assert.equal(await fork.getMetadata(), undefined);
  });
});
