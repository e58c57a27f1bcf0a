// The heavy clients. `prepare` runs before the measurement, and `run` during it.
import { randomBytes, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const MIB = 1 << 20;
const TEXT = "text/plain";
const JSON_TYPE = "application/json";

const buildText = (length) => Buffer.from(randomBytes(length / 2).toString("hex"));
const buildMessage = (length) => `"${buildText(length)}"`;
const mapIndexes = (count, action) => Promise.all(Array.from({ length: count }, (_, index) => action(index)));
const createLargeStream = (client) => client.createStream("large", TEXT, Array(16).fill(buildText(4 * MIB)));

/** `writerCount` loops append `body`, each to a stream of its own. */
function defineWriters(writerCount, contentType, body) {
  return {
    prepare: (client) => mapIndexes(writerCount, (index) => client.createStream(`s${index}`, contentType)),
    run: (client) =>
      client.repeatRequests(writerCount, (index) =>
        client.sendRequest("POST", `s${index}`, { "content-type": contentType }, body),
      ),
  };
}

export const scenarios = {
  alone: {},
  "large-message-replay": {
    async prepare(client) {
      await client.createStream("message", JSON_TYPE, [buildMessage(7_000_000)]);
      await client.sendRequest("POST", "message", { "stream-closed": "true" });
    },
    run: (client) =>
      mapIndexes(300, async () =>
        client.countOutcome(await client.sendRequest("GET", "message?offset=-1&live=sse")),
      ),
  },
  "large-message-live": {
    prepare: (client) => client.createStream("message", JSON_TYPE),
    async run(client) {
      const responses = await mapIndexes(300, () =>
        client.openResponse("GET", "message?offset=now&live=sse"),
      );
      await sleep(2000);
      const headers = { "content-type": JSON_TYPE, "stream-closed": "true" };
      await client.sendRequest("POST", "message", headers, buildMessage(MIB));
      await mapIndexes(300, async (index) =>
        client.countOutcome(await client.drainResponse(responses[index])),
      );
    },
  },
  "stalled-resumes": {
    prepare: createLargeStream,
    run: (client) =>
      client.openStalledRequests(10_000, (index) => ({
        ":path": `/v1/stream/large?offset=${index * 6000}&live=sse`,
      })),
  },
  "awaited-bodies": {
    run: (client) => mapIndexes(100, () => client.openBodilessPosts(10_000, "/v1/stream/s")),
  },
  "slow-downloads": {
    prepare: createLargeStream,
    async run(client) {
      const downloads = mapIndexes(44, async () => {
        const outcome = await client.drainResponse(await client.openResponse("GET", "large"), 500);
        client.countOutcome(`slow ${outcome}`);
      });
      await sleep(1000);
      const readMegabyte = () => client.sendRequest("GET", `large?offset=${63 * MIB}`);
      await Promise.all([downloads, client.repeatRequests(1, readMegabyte)]);
    },
  },
  "fast-downloads": {
    prepare: createLargeStream,
    run: (client) => client.repeatRequests(44, () => client.sendRequest("GET", "large")),
  },
  handshakes: {
    usesTls: true,
    run: (client) => mapIndexes(4000, () => client.openTlsConnection()),
  },
  forks: {
    prepare: createLargeStream,
    run: (client) =>
      client.repeatRequests(8, () =>
        client.sendRequest("PUT", randomUUID(), { "stream-forked-from": "/v1/stream/large" }),
      ),
  },
  "large-appends": defineWriters(1, TEXT, buildText(8 * MIB)),
  "many-large-appends": defineWriters(16, TEXT, buildText(8 * MIB)),
  "json-arrays": defineWriters(2, JSON_TYPE, Buffer.from(`[${"[1],".repeat(2_000_000)}1]`)),
  "large-batches": {
    prepare: (client) => mapIndexes(1000, (index) => client.createStream(`s${index}`, TEXT)),
    async run(client) {
      const buildItem = (index) =>
        `{"stream":"s${index}","length":8000,"content-type":"${TEXT}"}\n${buildText(8000)}`;
      const body = Buffer.from((await mapIndexes(1000, buildItem)).join(""));
      await client.repeatRequests(4, () => client.sendRequest("POST", "/v1/batch", {}, body));
    },
  },
  "after-overload": {
    async prepare(_client, runGenerator) {
      const load = "--workload spread --streams 4000000 --rate 200000 --duration 25s --drain-timeout 3s";
      await runGenerator("overload", `${load} --threads 2 --retry-policy backoff`);
      await sleep(10_000);
    },
  },
  "after-chat-overload": {
    groupCount: 3072,
    async prepare(_client, runGenerator) {
      const load = "--streams 800000 --idle-tails 70000 --rate 300000 --max-in-flight 5 --duration 25s";
      await runGenerator("overload", `${load} --drain-timeout 10s --threads 2 --retry-policy immediate`);
      await sleep(10_000);
    },
  },
};
