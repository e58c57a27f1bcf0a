import { includeContinuedMessage } from "@tailwater/client/ai-sdk";

const USAGE = { inputTokens: { total: 1 }, outputTokens: { total: 1 } };

function buildTextParts(delta) {
  return ["text-start", "text-delta", "text-end"].map((type) => ({ type, id: "text", delta }));
}

/**
 * The README's routes, with `streamText` and a scripted model. Its first step calls the tool `lookUp`, and its
 * second step answers. Each step pauses until `gates[stepIndex]` resolves.
 */
export class ChatBackend {
  gates = [];
  /** The messages of the last request, which an application would save and load. */
  savedMessages = [];
  responses = [];

  constructor(sdk, client, { tool = {}, includesMessage = true, setsMessageId, textAfterCall } = {}) {
    Object.assign(this, { sdk, client, tool, includesMessage, setsMessageId, textAfterCall });
  }

  fetch = async (_, { method, body }) => {
    if (method === "POST") await this.#startResponse(JSON.parse(body));
    return Response.json({ stream: this.responses.at(-1).stream.name });
  };

  async *#generateParts(stepIndex) {
    yield* buildTextParts(stepIndex === 0 ? "Checking." : " It is");
    if (stepIndex === 0) {
      yield { type: "tool-input-start", id: "call", toolName: "lookUp" };
      yield { type: "tool-input-delta", id: "call", delta: '{"city":"Oslo"}' };
      yield { type: "tool-call", toolCallId: "call", toolName: "lookUp", input: '{"city":"Oslo"}' };
    }
    await this.gates[stepIndex];
    const text = stepIndex === 0 ? this.textAfterCall : " cold.";
    if (text) yield* buildTextParts(text);
    yield {
      type: "finish",
      finishReason: { unified: stepIndex === 0 ? "tool-calls" : "stop" },
      usage: USAGE,
    };
  }

  async #startResponse(request) {
    const { sdk } = this;
    const stepIndex = this.responses.length;
    this.savedMessages = request.messages;
    const stream = this.client.getStream(`chat/${request.id}/${crypto.randomUUID()}`);
    await stream.create({ contentType: "application/json", writerTimeoutSeconds: 60 });
    const producer = stream.createMessageProducer();
    const doStream = async () => ({ stream: ReadableStream.from(this.#generateParts(stepIndex)) });
    const result = sdk.streamText({
      model: { specificationVersion: "v3", provider: "test", modelId: "test", supportedUrls: {}, doStream },
      tools: { lookUp: { inputSchema: sdk.jsonSchema({ type: "object" }), ...this.tool } },
      messages: await sdk.convertToModelMessages(request.messages),
      abortSignal: producer.signal,
      onError() {},
    });
    const idOptions = { originalMessages: request.messages, generateMessageId: sdk.generateId };
    const chunks = result.toUIMessageStream(this.setsMessageId ? idOptions : {});
    const source = this.includesMessage ? includeContinuedMessage(request, chunks) : chunks;
    this.responses.push({ stream, outcome: producer.pipeFrom(source).catch((error) => error) });
  }
}
