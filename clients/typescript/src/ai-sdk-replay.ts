/**
 * Rebuilds an assistant message from the stream of its response.
 *
 * The SDK resumes with an empty message, and calls `onToolCall` for every `tool-input-available` chunk. A
 * replay must therefore restore the parts that precede the stream, and the tool calls that the chat has already
 * received. The SDK's chunks cannot express those parts, but it stores a data chunk in the message by
 * reference. Each is sent as a data chunk, which becomes the part when the SDK reads the next chunk.
 */

import type { UIMessage, UIMessageChunk } from "ai";

type Part = UIMessage["parts"][number];
type ToolCallChunk = Extract<UIMessageChunk, { type: "tool-input-available" }>;

/** The type of a stream's first message if the response continues an assistant message, which is its `data`. */
export const CONTINUATION_TYPE = "data-tailwater-continuation";

/** What a transport remembers about one response between its reads. */
export interface ResponseHistory {
  /** The assistant message that the response extends, as it was before the response. */
  continuedMessage: UIMessage | undefined;
  /** The chunks for which the SDK has called `onToolCall`, with their index in the stream. */
  readonly deliveredCalls: Map<string, { chunk: ToolCallChunk; index: number }>;
}

/** `structuredClone` rejects the proxies in which Vue and Svelte keep messages. */
export function cloneJson<T>(value: T): T {
  return JSON.parse(JSON.stringify(value));
}

function buildRestoringChunks(parts: Part[], messageId: string): UIMessageChunk[] {
  const placeholders = cloneJson(parts).map((data) => ({ type: "data-tailwater-part" as const, data }));
  const conversion = {
    type: "start" as const,
    get messageId() {
      for (const placeholder of placeholders.splice(0)) {
        const part = placeholder.data;
        Reflect.deleteProperty(placeholder, "data");
        Object.assign(placeholder, part);
      }
      return messageId;
    },
  };
  return [...placeholders, conversion];
}

function buildToolPart({ type: _, toolName, dynamic, providerMetadata, ...fields }: ToolCallChunk): Part {
  const kind = dynamic ? { type: "dynamic-tool", toolName } : { type: `tool-${toolName}` };
  return { ...kind, ...fields, state: "input-available", callProviderMetadata: providerMetadata } as Part;
}

function findToolParts(message: UIMessage | undefined, toolCallId: string): Part[] {
  return message?.parts.filter((part) => "toolCallId" in part && part.toolCallId === toolCallId) ?? [];
}

function changesMessage(chunk: UIMessageChunk): boolean {
  if (chunk.type === "finish") return chunk.messageMetadata != null;
  if ("transient" in chunk && chunk.transient) return false;
  return !["finish-step", "abort", "error"].includes(chunk.type);
}

/** Converts the messages of one read, from the start of the stream, to chunks for the SDK. */
export class ResponseReplay {
  #messageId: string | undefined;
  #chunkCount = 0;
  /** The number of completed calls in the stream for each ID. Some providers repeat IDs in every step. */
  readonly #callCounts = new Map<string, number>();
  /** The index of the last call that an earlier read has delivered, or -1. */
  readonly #lastCallIndex: number;
  readonly #restoredCallKeys = new Set<string>();
  readonly #restoredApprovalIds = new Set<string>();
  /**
   * If the chat's messages are unknown, a replay discards the tool outputs that the page has added. The chunks
   * are then deferred until one after the last delivered call changes the message.
   */
  #deferredChunks: UIMessageChunk[] | undefined;
  #chatMessage: UIMessage | undefined;

  constructor(
    private readonly history: ResponseHistory,
    private readonly isResumption: boolean,
    private readonly getChatMessages: () => readonly UIMessage[],
  ) {
    this.#lastCallIndex = [...history.deliveredCalls.values()].at(-1)?.index ?? -1;
  }

  /** `defaultMessageId` must be the same in every read, or a replay would add a second message. */
  convertMessages(messages: UIMessageChunk[], defaultMessageId: string): UIMessageChunk[] {
    const chunks: UIMessageChunk[] = [];
    for (const message of messages) {
      const index = this.#chunkCount++;
      if (message.type === CONTINUATION_TYPE) {
        this.history.continuedMessage = message.data as UIMessage;
        continue;
      }
      const isFirstChange = this.#messageId === undefined && changesMessage(message);
      const converted = isFirstChange ? this.#startMessage(messages, defaultMessageId) : [];
      converted.push(...this.#convertChunk(message, index));
      if (index > this.#lastCallIndex && changesMessage(message)) {
        for (const chunk of this.#deferredChunks ?? []) chunks.push(chunk);
        this.#deferredChunks = undefined;
      }
      const isTerminal = ["finish", "abort", "error"].includes(message.type) && !changesMessage(message);
      (isTerminal ? chunks : (this.#deferredChunks ?? chunks)).push(...converted);
    }
    return chunks;
  }

  #startMessage(messages: UIMessageChunk[], defaultMessageId: string): UIMessageChunk[] {
    const { continuedMessage } = this.history;
    const startChunk = messages.find((chunk) => chunk.type === "start");
    const messageId = startChunk?.messageId ?? continuedMessage?.id ?? defaultMessageId;
    this.#messageId = messageId;
    if (!this.isResumption) return [{ type: "start", messageId }];
    this.#chatMessage = this.getChatMessages().find(({ id }) => id === messageId);
    if (!this.#chatMessage && this.#lastCallIndex >= 0) this.#deferredChunks = [];
    return [
      { type: "start", messageId, messageMetadata: continuedMessage?.metadata },
      ...buildRestoringChunks(continuedMessage?.parts ?? [], messageId),
    ];
  }

  #convertChunk(chunk: UIMessageChunk, index: number): UIMessageChunk[] {
    if (chunk.type === "tool-approval-request" && this.#restoredApprovalIds.has(chunk.approvalId)) return [];
    if (!chunk.type.startsWith("tool-input-") || !("toolCallId" in chunk)) return [chunk];
    const { toolCallId } = chunk;
    const callCount = this.#callCounts.get(toolCallId) ?? 0;
    const isLastChunk = chunk.type === "tool-input-available" || chunk.type === "tool-input-error";
    if (isLastChunk) this.#callCounts.set(toolCallId, callCount + 1);
    const callKey = `${callCount} ${toolCallId}`;
    const deliveredCall = this.history.deliveredCalls.get(callKey);
    if (!deliveredCall)
      return [chunk.type === "tool-input-available" ? this.#trackDelivery(callKey, chunk, index) : chunk];
    // The part has the position of the call's first chunk.
    if (this.#restoredCallKeys.has(callKey)) return [];
    this.#restoredCallKeys.add(callKey);
    return this.#restoreToolCall(deliveredCall.chunk, callCount);
  }

  #restoreToolCall(chunk: ToolCallChunk, callCount: number): UIMessageChunk[] {
    const partIndex = findToolParts(this.history.continuedMessage, chunk.toolCallId).length + callCount;
    const part = findToolParts(this.#chatMessage, chunk.toolCallId)[partIndex] ?? buildToolPart(chunk);
    if ("approval" in part && part.approval) this.#restoredApprovalIds.add(part.approval.id);
    return buildRestoringChunks([part], this.#messageId ?? "");
  }

  /** `stop` discards queued chunks, so a call counts as delivered only when the SDK reads its input. */
  #trackDelivery(callKey: string, chunk: ToolCallChunk, index: number): ToolCallChunk {
    const { deliveredCalls } = this.history;
    return {
      ...chunk,
      get input() {
        deliveredCalls.set(callKey, { chunk, index });
        return chunk.input;
      },
    };
  }
}
