import assert from "node:assert/strict";
import { test } from "node:test";

// The client looks for this when it is loaded.
globalThis.document = {};
const { MockNodes } = await import("./mock-nodes.js");

test("a page stops sending its ticket if the nodes refuse that header in a preflight", async () => {
  const nodes = new MockNodes();
  const stream = nodes.createClient({ token: "token" }).getStream("chat");
  nodes.buildHeaders = () => ({ "Stream-Resume-Ticket": "ticket" });
  await stream.readTextPage();
  nodes.buildHeaders = ({ headers }) => {
    if (headers["Stream-Resume-Ticket"]) throw new TypeError("Failed to fetch");
  };
  await stream.readTextPage();
  await stream.readTextPage();
  const tickets = nodes.requests.map(({ headers }) => headers["Stream-Resume-Ticket"]);
  assert.deepEqual(tickets, [undefined, "ticket", "ticket", undefined, undefined]);
});
