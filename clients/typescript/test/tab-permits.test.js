// The Web Locks that limit the open responses of all tabs. Each import of the module stands for one tab.

import assert from "node:assert/strict";
import { test } from "node:test";

// The client detects a browser when it is loaded.
globalThis.document = { hasFocus: () => true };
const { createGate, TEST_OPTIONS, waitUntil } = await import("./support.js");

/** By lock name, the function that takes the lock from its holder. */
const holders = new Map();
const locks = {
  async request(name, { steal }, onGrant) {
    if (holders.has(name) && !steal) return onGrant(null);
    holders.get(name)?.();
    const loss = createGate();
    holders.set(name, loss.resolve);
    if (await Promise.race([onGrant({}), loss.then(() => true)])) throw new Error("the lock was stolen");
    holders.delete(name);
  },
};
Object.defineProperty(globalThis, "navigator", { value: { locks }, configurable: true });

test("a tab keeps at most four responses open, whatever its tokens are", TEST_OPTIONS, async () => {
  const { Client } = await import("@tailwater/client");
  const signals = [];
  const event = { index: 0, data: "", next_offset: "1_0", up_to_date: true };
  const fetch = async (_, { signal }) => {
    signals.push(signal);
    const start = (controller) => controller.enqueue(Buffer.from(`data:${JSON.stringify(event)}\n\n`));
    return new Response(new ReadableStream({ start }), { headers: { "Content-Type": "text/event-stream" } });
  };
  const client = new Client({ endpoints: ["http://node.invalid"], token: (name) => name, fetch });
  const readers = [..."abcdef"].map((name) => client.getStream(name).readText());
  await Promise.all(readers.map((reader) => reader.next()));
  try {
    await waitUntil("the requests without a permit poll", () => signals.length >= 8);
    assert.deepEqual(
      signals
        .slice(0, 6)
        .map(({ aborted }) => aborted)
        .sort(),
      [false, false, false, false, true, true],
    );
  } finally {
    await Promise.all(readers.map((reader) => reader.return()));
  }
  await waitUntil("the locks are released", () => holders.size === 0);
});

test("a tab that has lost a lock does not take one back at once", TEST_OPTIONS, async (context) => {
  context.mock.method(performance, "now", () => 0);
  const [first, second] = await Promise.all([1, 2].map((id) => import(`../dist/tab-permit.js?${id}`)));
  const permits = [];
  for (let index = 0; index < 4; index++) permits.push(await first.requestTabPermit());
  assert.ok(await second.requestTabPermit());
  await waitUntil("a permit is lost", () => permits.some(({ signal }) => signal.aborted));
  assert.equal(await first.requestTabPermit(), undefined);
});
