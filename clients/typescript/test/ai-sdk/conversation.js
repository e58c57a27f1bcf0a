// One seeded conversation of three turns in rendered React, with `streamText`, client tools and approvals.
// Unlike in `DisturbedChat`, a remount passes on the rendered messages, and leaves an extended chat running.

import * as reactSdk from "@ai-sdk/react";
import * as otherReactSdk from "@ai-sdk/react?copy";
import {
  claimResponse,
  extendChat,
  includeContinuedMessage,
  TailwaterChatTransport,
} from "@tailwater/client/ai-sdk";
import * as sdk from "ai";
import { createElement, Fragment, StrictMode, useEffect, useState } from "react";
import { create as createRenderer } from "react-test-renderer";
import { createGate, createRandom } from "../support.js";
import { sleep } from "./simulation.js";

const USAGE = { inputTokens: { total: 1 }, outputTokens: { total: 1 } };
const MAX_FAULTS_PER_TURN = 4;
const MAX_SNAPSHOT_AGE_MS = 1500;
/** Only detects a hang. */
const TURN_TIMEOUT_MS = Number(process.env.AI_SDK_TURN_TIMEOUT_MS ?? 120_000);

export const createSeededRandom = (seed) => createRandom(1 + ((seed * 2654435761) % 2147483646));
const normalizeMessages = (messages) =>
  JSON.stringify(
    messages.map(({ id: _, ...message }) => message),
    (key, value) => {
      if (key === "approval") return value && { approved: value.approved };
      return value?.constructor === Object ? Object.fromEntries(Object.entries(value).sort()) : value;
    },
  );

function generateModelParts(random, key, mayCallTools) {
  const buildText = (type, id) => [
    { type: `${type}-start`, id },
    ...[1, 2, 3].map((index) => ({ type: `${type}-delta`, id, delta: `${key}é${index} ` })),
    { type: `${type}-end`, id },
  ];
  const calls = Array.from({ length: mayCallTools ? random(3) : 0 }, (_, index) => {
    const [toolName, id] = [random(3) === 0 ? "guarded" : "client", `${key}c${index}`];
    return [
      { type: "tool-input-start", id, toolName },
      ...['{"n":', "1}"].map((delta) => ({ type: "tool-input-delta", id, delta })),
      { type: "tool-call", toolCallId: id, toolName, input: '{"n":1}' },
    ];
  });
  return [
    ...buildText("reasoning", "r"),
    ...buildText("text", "a"),
    ...calls.flat(),
    ...buildText("text", "b"),
    { type: "finish", finishReason: { unified: calls.length > 0 ? "tool-calls" : "stop" }, usage: USAGE },
  ];
}

const ALL_FAULTS = ["resume", "stop", "remount", "reload"];
export const CONVERSATION_CASES = [
  { reactSdk: otherReactSdk, isExtended: true, faults: ALL_FAULTS },
  { reactSdk: otherReactSdk, isExtended: true, faults: ["remount"] },
  { reactSdk, isExtended: true, faults: ["reload"] },
  { reactSdk, isExtended: false, faults: ALL_FAULTS },
  { reactSdk, isExtended: false, faults: ["remount"] },
];

/** Each seed of the simulation enables a random subset of these. */
export const VARIATIONS = [
  "awaitsTools",
  "delaysLookups",
  "delaysRequests",
  "delaysResumption",
  "disturbsIdleChat",
  "failsLookups",
  "hasFrequentFaults",
  "throttlesRendering",
];

/** Without `createClient`, the chat uses `DefaultChatTransport`, and is not rendered. */
export class Conversation {
  /** The messages after each turn, those of each request, and the tools that have run. */
  result = { turns: [], requests: [], executions: [], errors: [] };
  events = [];
  #id = crypto.randomUUID();
  #page;
  #view;
  #savedMessages = [];
  #activeName;
  #lastName;
  #pendingCount = 0;

  constructor(seed, { reactSdk, isExtended, faults = [], variations = {}, createClient, backendClient }) {
    Object.assign(this, { seed, reactSdk, isExtended, faults, variations, createClient, backendClient });
    this.random = createSeededRandom(seed);
  }

  /** A turn ends when it has the messages in `expectedResult`, or without that, when its last step has ended. */
  async runTurns(expectedResult) {
    await this.#loadPage();
    const editQuestion = ({ sendMessage, messages }) =>
      sendMessage({ text: "edited", messageId: messages.at(this.seed % 4 === 1 ? 0 : -2).id });
    const turnStarters = [
      ({ sendMessage }) => sendMessage({ text: "q1" }),
      ({ sendMessage }) => sendMessage({ text: "q2" }),
      this.seed % 4 === 0 ? ({ regenerate }) => regenerate() : editQuestion,
    ];
    for (const [index, startTurn] of turnStarters.entries()) {
      void startTurn(this.#view.helpers);
      const isComplete = await this.#disturbTurn(expectedResult?.turns[index]);
      const { turns, requests } = this.result;
      turns.push({ messages: normalizeMessages(this.#view.helpers.messages), requestCount: requests.length });
      if (!isComplete) break;
      this.#savedMessages = this.#view.helpers.messages;
    }
    this.#closePage();
    this.result.executions.sort();
    return this.result;
  }

  async #disturbTurn(expectedTurn) {
    const { requests } = this.result;
    const [deadline, requestCount] = [
      performance.now() + TURN_TIMEOUT_MS,
      expectedTurn?.requestCount ?? requests.length + 1,
    ];
    for (let [idleCount, faultCount] = [0, 0]; idleCount < 4; ) {
      await sleep(25);
      if (performance.now() > deadline) return false;
      const { messages, status, addToolApprovalResponse } = this.#view.helpers;
      const parts = messages.at(-1)?.parts ?? [];
      for (const { state, approval, toolCallId } of parts)
        if (state === "approval-requested" && this.random(3) === 0)
          addToolApprovalResponse({
            id: approval.id,
            approved: (this.seed + Number(toolCallId.at(-1))) % 3 > 0,
          });
      const isComplete = expectedTurn
        ? normalizeMessages(messages) === expectedTurn.messages
        : parts.length - parts.findLastIndex(({ type }) => type === "step-start") === 4;
      const isIdle = status === "ready" && !this.#pendingCount && requests.length >= requestCount;
      idleCount = isComplete && isIdle ? idleCount + 1 : 0;
      const { disturbsIdleChat, hasFrequentFaults } = this.variations;
      const mayDisturb =
        this.faults.length > 0 && (this.#activeName || status === "submitted" || disturbsIdleChat);
      if (!mayDisturb || this.random(hasFrequentFaults ? 3 : 6) > 0) continue;
      if (faultCount++ >= MAX_FAULTS_PER_TURN * (hasFrequentFaults ? 4 : 1)) continue;
      await this.#injectFault(this.faults[this.random(this.faults.length)]);
      idleCount = 0;
    }
    return true;
  }

  async #injectFault(fault) {
    const { helpers, renderer, renderTimeMs } = this.#view;
    // Responses are saved only at the end of a turn, so the tab's last one must be unfinished.
    const { streamName } = JSON.parse(sessionStorage.getItem(`tailwater-request/${this.#id}`));
    if (fault === "reload" && streamName && streamName !== this.#activeName) return;
    this.events.push(fault === "reload" && !streamName ? "reload before answer" : fault);
    if (fault === "stop") await helpers.stop();
    if (fault === "stop" && this.variations.delaysResumption) await sleep(this.random(400));
    if (fault === "stop" || fault === "resume") void helpers.resumeStream();
    if (fault === "reload") await this.#loadPage();
    if (fault === "remount") {
      renderer.unmount();
      await this.#mountView(() => this.#selectSnapshot(helpers.messages, renderTimeMs));
    }
  }

  /** In messages that are seconds older than their chat, a missing question counts as deleted. */
  #selectSnapshot(messages, snapshotTimeMs) {
    const isExpired = performance.now() - snapshotTimeMs > MAX_SNAPSHOT_AGE_MS;
    if (isExpired) this.events.push("expired snapshot");
    return isExpired ? this.#savedMessages : messages;
  }

  #closePage() {
    this.#view?.renderer?.unmount();
    for (const stop of this.#page?.stopFunctions ?? []) void stop();
    this.#page = undefined;
  }

  async #loadPage() {
    this.#closePage();
    const page = { callKeys: new Set(), stopFunctions: new Set(), requestedNames: new Set() };
    const fetch = async (url, request) => {
      const answer = this.#page === page && (await this.#answerRoute(page, url, request));
      return this.#page === page ? answer : new Promise(() => {});
    };
    page.transport = this.createClient
      ? new TailwaterChatTransport({ fetch, client: this.createClient() })
      : new sdk.DefaultChatTransport({ fetch });
    this.#page = page;
    await this.#mountView(() => this.#savedMessages);
  }

  async #mountView(getMessages) {
    const [page, view, firstCommit, { Chat, useChat }] = [this.#page, {}, createGate(), this.reactSdk];
    const buildOptions = () => ({
      id: this.#id,
      messages: structuredClone(getMessages()),
      transport: page.transport,
      onError: ({ message }) =>
        message === "lookup failed" ? void this.#resumeLater(view) : this.result.errors.push(message),
      onToolCall: ({ toolCall }) => {
        const completion = toolCall.toolName === "client" && this.#runTool(page, view, toolCall);
        return this.variations.awaitsTools ? completion : undefined;
      },
      sendAutomaticallyWhen: (state) =>
        sdk.lastAssistantMessageIsCompleteWithToolCalls(state) ||
        sdk.lastAssistantMessageIsCompleteWithApprovalResponses(state),
    });
    if (!this.createClient) {
      view.helpers = new Chat(buildOptions());
      this.#view = view;
      return;
    }
    const ChatView = () => {
      const [options] = useState(() =>
        this.isExtended ? { chat: new (extendChat(Chat))(buildOptions()) } : buildOptions(),
      );
      const throttleMs = this.variations.throttlesRendering ? 100 : undefined;
      view.helpers = useChat({ ...options, resume: true, experimental_throttle: throttleMs });
      view.renderTimeMs = performance.now();
      page.stopFunctions.add(view.helpers.stop);
      useEffect(() => void firstCommit.resolve());
    };
    view.renderer = createRenderer(
      createElement(this.seed % 3 ? Fragment : StrictMode, null, createElement(ChatView)),
      {
        unstable_isConcurrent: true,
      },
    );
    await firstCommit;
    view.isMounted = true;
    this.#view = view;
  }

  async #resumeLater(view) {
    await sleep(this.random(200));
    while (this.#page && !view.isMounted) await sleep(25);
    if (this.#page && this.#view === view) void view.helpers.resumeStream();
  }

  /** A tool may run again after a reload. Its output goes to the chat that has called it. */
  async #runTool(page, view, { toolCallId }) {
    const [key, { executions }] = [`${this.result.turns.length} ${toolCallId}`, this.result];
    if (page.callKeys.has(key) || !executions.includes(key)) executions.push(key);
    page.callKeys.add(key);
    this.#pendingCount++;
    await sleep(this.random(2) * this.random(400));
    this.#pendingCount--;
    if (this.#page === page)
      void view.helpers.addToolOutput({ tool: "client", toolCallId, output: toolCallId });
  }

  async #answerRoute(page, url, { method, body }) {
    if (method === "POST") return this.#answerRequest(page, JSON.parse(body));
    const stream = url.endsWith("?finished=true") ? this.#lastName : this.#activeName;
    await sleep(this.random(this.variations.delaysLookups ? 1000 : 60));
    if (this.variations.failsLookups && this.random(4) === 0)
      return new Response("lookup failed", { status: 502 });
    return stream ? Response.json({ stream }) : new Response(null, { status: 204 });
  }

  async #answerRequest(page, request) {
    this.#pendingCount++;
    if (this.variations.delaysRequests) await sleep(this.random(1000));
    const answer = await this.#startResponse(page, request);
    if (this.variations.delaysRequests) await sleep(this.random(1000));
    this.#pendingCount--;
    return answer;
  }

  async #startResponse(page, request) {
    const { stream, producer } = this.createClient
      ? await claimResponse(this.backendClient, `chat/${this.#id}/`, request)
      : {};
    // Only a reload may repeat a step's request. A route without `claimResponse` would run the step twice.
    if (page.requestedNames.has(stream?.name)) this.result.errors.push("a page has requested a step twice");
    if (stream) page.requestedNames.add(stream.name);
    if (stream && !producer) return Response.json({ stream: stream.name });
    this.result.requests.push(normalizeMessages(request.messages));
    const chunks = await this.#generateChunks(request.messages);
    if (!stream) return sdk.createUIMessageStreamResponse({ stream: chunks });
    [this.#activeName, this.#lastName, this.#savedMessages] = [stream.name, stream.name, request.messages];
    this.#pendingCount++;
    producer
      .pipeFrom(includeContinuedMessage(request, chunks))
      .catch(({ message }) => this.result.errors.push(message))
      .finally(() => {
        this.#pendingCount--;
        if (this.#activeName === stream.name) this.#activeName = undefined;
      });
    return Response.json({ stream: stream.name });
  }

  async #generateChunks(messages) {
    const stepIndex = messages.at(-1).parts.filter(({ type }) => type === "step-start").length;
    const key = `${messages.findLast(({ role }) => role === "user").parts[0].text}s${stepIndex}`;
    const random = createSeededRandom(
      [...key].reduce((sum, letter) => sum + letter.charCodeAt(0), this.seed * 977),
    );
    const chunks = generateModelParts(random, key, stepIndex < 2);
    const doStream = async () => ({
      stream: sdk.simulateReadableStream({ chunks, chunkDelayInMs: this.createClient ? 15 : null }),
    });
    const inputSchema = sdk.jsonSchema({ type: "object" });
    const execute = (_, { toolCallId }) => this.result.executions.push(`server ${toolCallId}`) > 0;
    const result = sdk.streamText({
      model: { specificationVersion: "v3", provider: "test", modelId: "test", supportedUrls: {}, doStream },
      messages: await sdk.convertToModelMessages(messages),
      tools: { client: { inputSchema }, guarded: { inputSchema, needsApproval: true, execute } },
      onError() {},
    });
    return result.toUIMessageStream(
      this.seed % 2 ? { originalMessages: messages, generateMessageId: sdk.generateId } : {},
    );
  }
}
