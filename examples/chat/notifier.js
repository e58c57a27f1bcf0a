// Consumes a feed of closures, and tells each user about completed answers, also while no page is open.
// Run it in one process. A notice can be repeated after a restart, because the offset is saved after it.

import { setTimeout } from "node:timers/promises";
import { Client } from "@tailwater/client";
import { getNoticesName, parseResponseName } from "./public/names.js";
import { createTokenSigner } from "./tokens.js";

const FEED_SETTINGS = { prefix: "user/", events: ["closed"], destination: "chat-notifier/closures" };
/** Its attribute `offset` is the position in the feed. */
const CHECKPOINT_NAME = "chat-notifier/checkpoint";
const RESTART_DELAY_MS = 1000;
const TOKEN_LIFETIME_SECONDS = 900;

/** Replace or extend this with a push message or an email. */
async function sendNotice(client, { userId, conversationName, turnId }) {
  const notices = client.getStream(getNoticesName(userId));
  await notices.create({ contentType: "application/json" });
  await notices.createMessageProducer().append({ conversationName, turnId });
}

/** One user's refused notice, as for a closed stream, must not stop the notices of all others. */
function skipRefusedNotice(error, { userId }) {
  // A refused token concerns every user.
  if (!error.status || error.status === 401) throw error;
  console.error(`${getNoticesName(userId)}: a notice was skipped after ${error}`);
}

async function consumeFeed(client, offset, signal) {
  const partition = client.getStream(`${FEED_SETTINGS.destination}/0`);
  for await (const chunk of partition.readMessages({ offset, signal, waitForCreation: true })) {
    // A gap needs no action: the answers that it hides only get no notice.
    const completions = chunk.data.filter((event) => event.close_reason === "completed");
    const responses = completions.map((event) => parseResponseName(event.stream)).filter(Boolean);
    await Promise.all(
      responses.map((response) =>
        sendNotice(client, response).catch((error) => skipRefusedNotice(error, response)),
      ),
    );
    if (chunk.data.length === 0) continue;
    // The creation replaces a checkpoint that has expired.
    await client.getStream(CHECKPOINT_NAME).create();
    await client.getStream(CHECKPOINT_NAME).updateMetadata({ attributes: { offset: chunk.offset } });
  }
}

/** Resolves once the feed exists. The result's `completion` resolves after `signal` has aborted. */
export async function startNotifier({ endpoints, keysPath, signal }) {
  const signToken = createTokenSigner(keysPath, TOKEN_LIFETIME_SECONDS);
  const token = () => signToken("chat-notifier", { prefix: "", operations: ["admin", "read", "write"] });
  const client = new Client({ endpoints, token, retryTimeoutMs: Number.POSITIVE_INFINITY });
  await client.createFeed("chat-closures", { ...FEED_SETTINGS, signal });
  const checkpoint = await client.getStream(CHECKPOINT_NAME).getEntry();
  async function runConsumer() {
    for (let offset = checkpoint?.attributes.offset; !signal?.aborted; offset = undefined) {
      try {
        await consumeFeed(client, offset, signal);
      } catch (error) {
        // After 410, the events were trimmed or a recovery has replaced the partition.
        if (!signal?.aborted && ![404, 410].includes(error.status)) throw error;
      }
      await setTimeout(RESTART_DELAY_MS);
    }
  }
  return { completion: runConsumer() };
}
