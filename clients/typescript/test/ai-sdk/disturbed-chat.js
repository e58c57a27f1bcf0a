// One seeded chat of up to three steps, with client tools and approvals. Random actions disturb its responses.

import { includeContinuedMessage, TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import * as sdk from "ai";
import { createRandom } from "../support.js";
import { sleep } from "./simulation.js";

const TOOL_NAMES = ["awaited", "detached", "failing", "approved", "denied", "server"];
/** Ends a chat that would send requests, or poll for an approval request, forever. */
const [MAX_REQUEST_COUNT, MAX_POLL_COUNT] = [6, 5000];

const normalizeMessages = (messages) =>
  JSON.parse(JSON.stringify(messages.map(({ id: _, ...message }) => message)));
const buildText = (id) =>
  ["text-start", "text-delta", "text-delta", "text-end"].map((type) => ({
    type,
    id,
    ...(type === "text-delta" && { delta: id }),
  }));
const needsApproval = ({ toolName }) => toolName === "approved" || toolName === "denied";

/** Returns the chunks of each step. */
function generateScript(random) {
  const [stepCount, repeatsCallIds, setsMessageId] = [1 + random(3), random(3) === 0, random(2) === 0];
  let calls = [];
  return Array.from({ length: stepCount }, (_, step) => {
    const buildOutput = ({ toolCallId, toolName }) =>
      toolName === "denied"
        ? { type: "tool-output-denied", toolCallId }
        : { type: "tool-output-available", toolCallId, output: "server" };
    const approvalOutputs = calls.filter(needsApproval).map(buildOutput);
    calls = Array.from({ length: step === stepCount - 1 ? 0 : 1 + random(2) }, (_, index) => ({
      toolCallId: `call-${repeatsCallIds ? 0 : step}-${index}`,
      toolName: TOOL_NAMES[random(TOOL_NAMES.length)],
    }));
    const buildCall = (call, index) => [
      { type: "tool-input-start", ...call },
      { type: "tool-input-available", ...call, input: { key: `${step}-${index}` } },
      ...(needsApproval(call)
        ? [{ type: "tool-approval-request", toolCallId: call.toolCallId, approvalId: `${step}-${index}` }]
        : []),
    ];
    return [
      { type: "start", messageMetadata: { [step]: true }, ...(setsMessageId && { messageId: "answer" }) },
      ...approvalOutputs,
      { type: "start-step" },
      { type: "data-step", data: step },
      ...buildText(`a${step}`),
      ...calls.flatMap(buildCall),
      ...calls.filter(({ toolName }) => toolName === "server").map(buildOutput),
      ...buildText(`b${step}`),
      { type: "finish-step" },
      { type: "finish" },
    ];
  });
}

/**
 * `openView(buildOptions)` returns `{ chat, remount(), close() }`, or a promise of that. Without `client`, the
 * chat uses `DefaultChatTransport`, and nothing disturbs it.
 */
export class DisturbedChat {
  requests = [];
  actionCount = 0;
  repeatedCallCount = 0;
  #page;
  #response;

  constructor(seed, openView, { client, backendClient = client, cutConnections } = {}) {
    Object.assign(this, { openView, client, backendClient, cutConnections });
    this.random = createRandom((seed * 2654435761) % 2147483647);
    this.script = generateScript(this.random);
  }

  async sendQuestion() {
    await this.#loadPage();
    void this.#page.view.chat.sendMessage({ text: "question" });
  }

  getResult() {
    const { status, error, messages = [] } = this.#page.view?.chat ?? {};
    return {
      status,
      error: error?.message,
      messages: normalizeMessages(messages),
      requests: this.requests.map(({ trigger, messages }) => [trigger, normalizeMessages(messages)]),
      repeatedCallCount: this.repeatedCallCount,
    };
  }

  closePage() {
    this.#page?.view?.close();
    this.#page = undefined;
  }

  async #loadPage() {
    this.closePage();
    const page = { callKeys: new Set(), hasReadResponse: false };
    this.#page = page;
    const fetch = (_, request) =>
      this.#page === page ? this.#answerRoute(page, request) : new Promise(() => {});
    const { client } = this;
    const transport = client
      ? new TailwaterChatTransport({ client, fetch })
      : new sdk.DefaultChatTransport({ fetch });
    page.buildOptions = (getChat) => ({
      id: "chat",
      messages: structuredClone(this.requests.at(-1)?.messages ?? []),
      transport,
      sendAutomaticallyWhen: (state) =>
        sdk.lastAssistantMessageIsCompleteWithToolCalls(state) ||
        sdk.lastAssistantMessageIsCompleteWithApprovalResponses(state),
      onData: () => Object.assign(page, { hasReadResponse: true }),
      onError: ({ message }) => message === "lookup failed" && this.#resumeLater(page),
      onToolCall: ({ toolCall }) => {
        const completion = this.#runTool(page, getChat, toolCall);
        return toolCall.toolName === "awaited" ? completion : undefined;
      },
    });
    page.view = await this.openView(page.buildOptions);
  }

  async #resumeLater(page) {
    await sleep(this.random(40));
    if (this.#page === page) void page.view?.chat.resumeStream();
  }

  /** A tool adds its output to the chat that has called it, and the user answers in the one that is mounted. */
  async #runTool(page, getChat, { toolCallId, toolName, input: { key } }) {
    if (page.callKeys.has(key)) this.repeatedCallCount++;
    page.callKeys.add(key);
    await sleep(this.random(80));
    if (needsApproval({ toolName })) {
      const isShown = () =>
        page.view.chat.messages.at(-1)?.parts.some(({ approval }) => approval?.id === key);
      for (let count = 0; count < MAX_POLL_COUNT && this.#page === page && !isShown(); count++)
        await sleep(25);
      void page.view.chat.addToolApprovalResponse({
        id: key,
        approved: toolName === "approved",
        reason: key,
      });
    } else if (toolName !== "server") {
      const result = toolName === "failing" ? { state: "output-error", errorText: key } : { output: key };
      void getChat().addToolOutput({ tool: toolName, toolCallId, ...result });
    }
  }

  async #answerRoute(page, { method, body }) {
    const answer = method === "POST" ? await this.#startResponse(JSON.parse(body)) : this.#answerLookup(page);
    await sleep(this.random(20));
    return answer;
  }

  /** A page that has read nothing gets a finished response too, because its saved messages lack that. */
  #answerLookup(page) {
    if (this.#response && this.random(6) === 0) return new Response("lookup failed", { status: 502 });
    if (!this.#response || (this.#response.isFinished && page.hasReadResponse))
      return new Response(null, { status: 204 });
    return Response.json({ stream: this.#response.name });
  }

  async #startResponse(request) {
    const chunks =
      this.script[request.messages.at(-1).parts.filter(({ type }) => type === "step-start").length];
    if (this.requests.push(request) > MAX_REQUEST_COUNT || !chunks)
      return new Response("no step", { status: 400 });
    if (!this.client)
      return new Response(chunks.map((chunk) => `data: ${JSON.stringify(chunk)}\n\n`).join(""));
    const stream = this.backendClient.getStream(crypto.randomUUID());
    await stream.create({ contentType: "application/json" });
    this.#response = { name: stream.name, isFinished: false };
    void stream
      .createMessageProducer()
      .pipeFrom(includeContinuedMessage(request, this.#generateChunks(this.#response, chunks)));
    return Response.json({ stream: stream.name });
  }

  async *#generateChunks(response, chunks) {
    for (const chunk of chunks) {
      if (this.random(2) === 0) await sleep(this.random(16));
      if (this.random(8) === 0) await this.#performAction();
      yield chunk;
    }
    response.isFinished = true;
    if (this.random(2) === 0) void this.#resumeLater(this.#page);
  }

  async #performAction() {
    const { view } = this.#page;
    const actions = [
      () => this.cutConnections?.(),
      () => view.chat.stop(),
      () => void view.chat.stop(),
      () => view.remount(),
      () => this.#loadPage(),
    ];
    this.actionCount++;
    await actions[this.random(actions.length)]();
    void this.#page.view.chat.resumeStream();
  }
}
