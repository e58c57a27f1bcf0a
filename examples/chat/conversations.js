// Stores conversations and their responses in the streams that public/names.js describes.

import { StreamClosedError } from "@tailwater/client";
import { getResponseName } from "./public/names.js";

/** If this process dies, the cluster closes its responses after this time, so that pages stop waiting. */
const WRITER_TIMEOUT_SECONDS = 60;
const MAX_TITLE_LENGTH = 80;

async function collectData(reader) {
  const parts = [];
  for await (const { data } of reader) parts.push(data);
  return parts.flat();
}

/** A response can expire before its conversation, which each turn renews. */
async function readResponse(stream) {
  try {
    return (await collectData(stream.readText({ live: false }))).join("");
  } catch (error) {
    if (error.code === "stream_not_found") return "";
    throw error;
  }
}

export class Conversations {
  /** For each response that this process generates, the promise of its `start`, its last `request` and its `cancellation`. */
  #activeTurns = new Map();

  constructor(client, generateResponse) {
    this.client = client;
    this.generateResponse = generateResponse;
  }

  /**
   * Resolves when the turn is durable; its generation continues. A repeated call for `turnId` starts no second
   * generation. Until the turn's append is sent, that call replaces `prompt`, and `signal` withdraws the turn.
   * With several servers, send a conversation's requests to one of them.
   */
  startTurn(conversationName, turnId, prompt, signal) {
    const stream = this.client.getStream(getResponseName(conversationName, turnId));
    const turn = this.#activeTurns.get(stream.name) ?? { turnId, cancellation: new AbortController() };
    turn.request = { prompt, signal };
    if (!turn.start) {
      turn.start = this.#storeTurn(conversationName, stream, turn);
      this.#activeTurns.set(stream.name, turn);
      turn.start
        .then((needsResponse) => needsResponse && this.#writeResponse(conversationName, stream, turn))
        .catch((error) => {
          const isStopped = error instanceof StreamClosedError || turn.cancellation.signal.aborted;
          if (!isStopped) console.error(`${stream.name}: ${error}`);
        })
        .finally(() => this.#activeTurns.delete(stream.name));
    }
    return turn.start;
  }

  /** Stops the model at once, also while the cluster is unavailable, and then closes the response. */
  async cancelResponse(conversationName, turnId) {
    const stream = this.client.getStream(getResponseName(conversationName, turnId));
    this.#activeTurns.get(stream.name)?.cancellation.abort();
    await stream.close("cancelled");
  }

  /** Closes a response as `failed` unless this process generates it, which it does not after a restart. */
  async closeInterruptedResponse(conversationName, turnId) {
    const stream = this.client.getStream(getResponseName(conversationName, turnId));
    if (!this.#activeTurns.has(stream.name)) await stream.close("failed");
  }

  /** Returns whether the response is still empty and open. */
  async #storeTurn(conversationName, stream, turn) {
    const metadata = await stream.getMetadata();
    // The response's stream exists before any page learns of the turn.
    if (!metadata) await stream.create({ writerTimeoutSeconds: WRITER_TIMEOUT_SECONDS });
    else if (metadata.nextOffset !== metadata.startOffset) return false;
    const conversation = this.client.getStream(conversationName);
    await conversation.create({ contentType: "application/json" });
    const { nextOffset, startOffset } = await conversation.getMetadata();
    if (nextOffset === startOffset) {
      const title = [...turn.request.prompt.trim()].slice(0, MAX_TITLE_LENGTH).join("");
      await conversation.updateMetadata({ attributes: { title } });
    }
    const { prompt, signal } = turn.request;
    if (signal?.aborted) {
      // The writer timeout would close the response before a repeated send.
      if (!metadata) await stream.delete();
      throw signal.reason;
    }
    await conversation.createMessageProducer().append({ turnId: turn.turnId, prompt });
    return !metadata?.closeReason;
  }

  /** Returns the stored `prompt` of `turnId`, and as `history` the `prompt` and `response` of each earlier turn. */
  async #readModelInput(conversationName, turnId) {
    const conversation = this.client.getStream(conversationName);
    // A repeated send can have appended its turn twice. Pages show the first.
    const promptsByTurnId = new Map();
    for (const turn of await collectData(conversation.readMessages({ live: false }))) {
      if (!promptsByTurnId.has(turn.turnId)) promptsByTurnId.set(turn.turnId, turn.prompt);
      if (turn.turnId === turnId) break;
    }
    const readTurn = async ([earlierTurnId, prompt]) => {
      const stream = this.client.getStream(getResponseName(conversationName, earlierTurnId));
      return { prompt, response: await readResponse(stream) };
    };
    const history = await Promise.all([...promptsByTurnId].slice(0, -1).map(readTurn));
    return { history, prompt: promptsByTurnId.get(turnId) };
  }

  async *#generateText(conversationName, turnId, signal) {
    yield* this.generateResponse({ ...(await this.#readModelInput(conversationName, turnId)), signal });
  }

  #writeResponse(conversationName, stream, { turnId, cancellation }) {
    const producer = stream.createProducer({ signal: cancellation.signal });
    const completion = new AbortController();
    this.#cancelAfterDeletion(conversationName, turnId, completion.signal).catch((error) => {
      if (!completion.signal.aborted) console.error(`${conversationName}: ${error}`);
    });
    // The signal aborts after a page has closed the stream.
    const text = this.#generateText(conversationName, turnId, producer.signal);
    return producer.pipeFrom(text).finally(() => completion.abort());
  }

  /** Follows the conversation until `signal` aborts. */
  async #cancelAfterDeletion(conversationName, turnId, signal) {
    try {
      await collectData(this.client.getStream(conversationName).readMessages({ offset: "now", signal }));
    } catch (error) {
      if (error.status !== 404 && error.status !== 410) throw error;
      await this.cancelResponse(conversationName, turnId);
    }
  }
}
