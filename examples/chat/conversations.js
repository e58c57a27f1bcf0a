// A conversation is the JSON stream `chat/{conversationId}`, with one message `{ turnId, prompt }` for each
// turn. The turn's response is the text stream `chat/{conversationId}/{turnId}`.

import { StreamClosedError } from "@tailwater/client";

/** If this process dies, the cluster closes its responses after this time, so that pages stop waiting. */
const WRITER_TIMEOUT_SECONDS = 60;

async function collectData(reader) {
  const parts = [];
  for await (const { data } of reader) parts.push(data);
  return parts.flat();
}

export class Conversations {
  /** For each response that this process generates, the promise of its start. */
  #activeTurns = new Map();

  constructor(client, generateResponse) {
    this.client = client;
    this.generateResponse = generateResponse;
  }

  async createConversation(conversationId) {
    const conversation = this.client.getStream(`chat/${conversationId}`);
    await conversation.create({ contentType: "application/json" });
    return conversation;
  }

  /**
   * Resolves when the turn is durable; its generation continues. A repeated call for `turnId` starts no second
   * generation. With several servers, send a conversation's requests to one of them.
   */
  startTurn(conversationId, turnId, prompt) {
    const stream = this.client.getStream(`chat/${conversationId}/${turnId}`);
    if (!this.#activeTurns.has(stream.name)) {
      const turn = { turnId, prompt };
      const start = this.#storeTurn(conversationId, stream, turn);
      this.#activeTurns.set(stream.name, start);
      start
        .then((needsResponse) => needsResponse && this.#writeResponse(conversationId, stream, turn))
        .catch((error) => error instanceof StreamClosedError || console.error(`${stream.name}: ${error}`))
        .finally(() => this.#activeTurns.delete(stream.name));
    }
    return this.#activeTurns.get(stream.name);
  }

  /** Returns whether the response is still empty and open. */
  async #storeTurn(conversationId, stream, turn) {
    const metadata = await stream.getMetadata();
    // The response's stream exists before any page learns of the turn.
    if (!metadata) await stream.create({ writerTimeoutSeconds: WRITER_TIMEOUT_SECONDS });
    else if (metadata.nextOffset !== metadata.startOffset) return false;
    const conversation = await this.createConversation(conversationId);
    await conversation.createMessageProducer().append(turn);
    return !metadata?.closeReason;
  }

  /** Returns the `prompt` and the stored `response` of each turn before `turnId`. */
  async #readHistory(conversationId, turnId) {
    const conversation = this.client.getStream(`chat/${conversationId}`);
    const turns = await collectData(conversation.readMessages({ live: false }));
    const earlierTurns = turns.slice(
      0,
      turns.findIndex((turn) => turn.turnId === turnId),
    );
    // A repeated send can have appended its turn twice.
    const promptsByTurnId = new Map(earlierTurns.map((turn) => [turn.turnId, turn.prompt]));
    const readTurn = async ([earlierTurnId, prompt]) => {
      const stream = this.client.getStream(`${conversation.name}/${earlierTurnId}`);
      return { prompt, response: (await collectData(stream.readText({ live: false }))).join("") };
    };
    return Promise.all(Array.from(promptsByTurnId, readTurn));
  }

  async #writeResponse(conversationId, stream, { turnId, prompt }) {
    const history = await this.#readHistory(conversationId, turnId);
    const producer = stream.createProducer();
    // The signal aborts after a page has closed the stream.
    return producer.pipeFrom(this.generateResponse({ history, prompt, signal: producer.signal }));
  }
}
