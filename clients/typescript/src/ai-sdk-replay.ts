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
type StartChunk = Extract<UIMessageChunk, { type: "start" }>;
type ToolCallChunk = Extract<UIMessageChunk, { type: "tool-input-available" }>;

/**
 * The type of the message that `includeContinuedMessage` stores first. Its `id` is that of the request's last
 * message, and its `data` is the assistant message that the response continues, or `null`.
 */
export const CONTINUATION_TYPE = "data-tailwater-continuation";

/**
 * If the continued message may exceed an append, chunks of this type follow instead. Their `data` are consecutive
 * pieces of its JSON text, and then `null`.
 */
export const FRAGMENT_TYPE = "data-tailwater-fragment";

export interface MessageVersion {
  id: string;
  textHash: number;
  /** Absent if no file has a name. */
  fileNameHash?: number;
  /** Covers the URLs of files and the values of data parts, which a database may change. */
  attachmentHash: number;
  /** The type and the hash of each data part without a URL, and of each file with a `data:` URL, if there are any. */
  embeddedHashes?: [string, number][];
}

/** The fields of the chunk with `CONTINUATION_TYPE`. All are absent if the stream has no such chunk. */
export interface Continuation {
  id?: string;
  /** The request's last user message. An edit keeps its ID. */
  userMessage?: MessageVersion;
  data?: unknown;
}

interface ToolCall {
  readonly chunk: ToolCallChunk;
  /** The index of `chunk` in the stream. */
  readonly index: number;
  /** The number of earlier calls with the same ID in the stream. */
  readonly callCount: number;
  /** The last replay that has passed the call to a chat. */
  replay: ResponseReplay;
  /** Whether the SDK has called `onToolCall`, or is about to. */
  isDelivered(): boolean;
  /** The part as a replay last found it in the chat. */
  part?: Part | undefined;
}

/** A read's access to the chat that consumes it. */
export interface ChatView {
  isChatKnown(): boolean;
  /** Whether a resumption of the same chat has replaced the read. */
  isReplaced(): boolean;
  /** May lack the response's message unless `isChatKnown`. */
  getChatMessages(): readonly UIMessage[];
  /** The SDK's own copy of the read's message, which outlasts its removal from the chat. */
  getStreamedMessage(): UIMessage | undefined;
  findChatAtNextChange(): void;
  /** Returns when a running `onToolCall` has ended and its output is in the messages, if the chat was found. */
  waitForToolCallback(): Promise<void>;
  /** Has no effect unless the chat was found, and has neither been stopped nor sent a request since. */
  addToolOutput(part: Part): void;
  /** Sets `isCancelled` if the response has been cancelled after the chunks that the read has received. */
  detectCancellation(signal: AbortSignal): Promise<void>;
  /** Returns the `start` chunk of a replay, and then empties the SDK's message unless the SDK has done that. */
  startEmptyMessage(messageId: string, metadata: unknown): Iterable<UIMessageChunk>;
}

/** What a transport remembers about one response between its reads. */
export interface ResponseHistory {
  /** The assistant message that the response extends, as it was before the response. */
  continuedMessage: UIMessage | undefined;
  /** Set by `cancelResponse`, after which the response may still complete, and by a closure as `cancelled`. */
  isCancelled: boolean;
  /** The calls that a read has passed to the SDK. */
  readonly toolCalls: Map<string, ToolCall>;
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

/** Returns chunks that give the call's part its input, but for which the SDK does not call `onToolCall`. */
function buildInputChunks({ input, ...fields }: ToolCallChunk): UIMessageChunk[] {
  return [
    { ...fields, type: "tool-input-start" },
    { type: "tool-input-delta", toolCallId: fields.toolCallId, inputTextDelta: JSON.stringify(input) ?? "" },
  ];
}

function findToolParts(message: UIMessage | undefined, toolCallId: string): Part[] {
  return message?.parts.filter((part) => "toolCallId" in part && part.toolCallId === toolCallId) ?? [];
}

function hasOutput(part: Part | undefined): boolean {
  return (
    part !== undefined && "toolCallId" in part && ["output-available", "output-error"].includes(part.state)
  );
}

function changesMessage(chunk: UIMessageChunk): boolean {
  if (chunk.type === "finish") return chunk.messageMetadata != null;
  if ("transient" in chunk && chunk.transient) return false;
  return !["finish-step", "abort", "error"].includes(chunk.type);
}

/** Converts the messages of one read, from the start of the stream, to chunks for the SDK. */
export class ResponseReplay {
  messageId: string | undefined;
  #chunkCount = 0;
  readonly #fragments: string[] = [];
  /** The number of completed calls in the stream for each ID. Some providers repeat IDs in every step. */
  readonly #callCounts = new Map<string, number>();
  readonly #restoredCallKeys = new Set<string>();
  readonly #restoredApprovalIds = new Set<string>();
  readonly #answeredApprovalIds = new Set<string>();
  /** The stream's messages, until `#canReplaceMessage` holds. */
  #deferredMessages: UIMessageChunk[] | undefined;
  #chatMessage: UIMessage | undefined;

  constructor(
    private readonly history: ResponseHistory,
    private readonly isResumption: boolean,
    private readonly chat: ChatView,
    /** Aborted when the SDK no longer processes this read's chunks. */
    private readonly signal: AbortSignal,
  ) {
    if (isResumption) this.#deferredMessages = [];
    // After an unmount, the application's `getMessages` may throw.
    signal.addEventListener("abort", () => this.#keepToolOutputs().catch(() => {}));
  }

  /** `defaultMessageId` must be the same in every read, or a replay would add a second message. */
  async *convertMessages(
    newMessages: UIMessageChunk[],
    defaultMessageId: string,
    readSignal: AbortSignal,
  ): AsyncGenerator<UIMessageChunk> {
    const messages = this.#deferredMessages ?? newMessages;
    if (this.#deferredMessages) {
      for (const message of newMessages) messages.push(message);
      if (!this.#canReplaceMessage(messages, defaultMessageId)) return;
      this.#deferredMessages = undefined;
      // These change nothing. The first waits for a running `onToolCall`, and the second for its `addToolOutput`.
      if (this.history.toolCalls.size > 0) yield* [{ type: "finish-step" }, { type: "finish-step" }] as const;
    }
    for (const message of messages) {
      const index = this.#chunkCount++;
      if (message.type === CONTINUATION_TYPE) {
        if (message.data) this.history.continuedMessage = message.data as UIMessage;
        continue;
      }
      if (message.type === FRAGMENT_TYPE) {
        if (typeof message.data === "string") this.#fragments.push(message.data);
        else this.history.continuedMessage = JSON.parse(this.#fragments.splice(0).join(""));
        continue;
      }
      if (this.#isLateCall(message)) await this.chat.detectCancellation(readSignal);
      if (this.messageId === undefined && changesMessage(message))
        yield* this.#startMessage(messages, defaultMessageId);
      // The lookup of a resumption needs the chat's messages. The SDK sets the status at these chunks.
      if (message.type === "text-start" || message.type === "reasoning-start")
        this.chat.findChatAtNextChange();
      if (message.type === "start") yield* this.#convertStart(message, defaultMessageId);
      else yield* this.#convertChunk(message, index);
    }
  }

  /** Follows the last message of a closed stream. A replay that is still deferred leaves the message unchanged. */
  *convertEnd(): Generator<UIMessageChunk> {
    const laterMessages = this.#deferredMessages?.slice(this.#getLastCallIndex() + 1) ?? [];
    const errorText =
      "A resumption would discard a client tool's output. Set the transport's option getMessages.";
    yield* laterMessages.some(changesMessage) ? [{ type: "error", errorText } as const] : laterMessages;
  }

  /** Whether `chunk` starts `onToolCall`, and may have waited behind an earlier call or a replay. */
  #isLateCall(chunk: UIMessageChunk): boolean {
    if (chunk.type !== "tool-input-available" || chunk.providerExecuted) return false;
    const { toolCalls } = this.history;
    const isDelivered = toolCalls.get(this.#getCallKey(chunk.toolCallId))?.isDelivered();
    return !isDelivered && (this.isResumption || toolCalls.size > 0);
  }

  /** Returns the key in `toolCalls` of the first incomplete call with `toolCallId`. */
  #getCallKey(toolCallId: string): string {
    return `${this.#callCounts.get(toolCallId) ?? 0} ${toolCallId}`;
  }

  #listDeliveredCalls(): ToolCall[] {
    return [...this.history.toolCalls.values()].filter((call) => call.isDelivered());
  }

  #getLastCallIndex(): number {
    return Math.max(-1, ...this.#listDeliveredCalls().map(({ index }) => index));
  }

  /**
   * A replay empties the chat's message, and the SDK discards an output whose call is absent. The replay must
   * therefore reach all delivered calls without waiting for the network, and must know their outputs.
   */
  #canReplaceMessage(messages: UIMessageChunk[], defaultMessageId: string): boolean {
    if (messages.length <= this.#getLastCallIndex()) return false;
    if (this.chat.isChatKnown() || this.#findChatMessage(this.#selectMessageId(messages, defaultMessageId)))
      return true;
    // The stream has further chunks only for the calls that the server handles.
    return this.#listDeliveredCalls().every(
      ({ chunk, index }) =>
        chunk.providerExecuted ||
        messages
          .slice(index + 1)
          .some((message) => "toolCallId" in message && message.toolCallId === chunk.toolCallId),
    );
  }

  #findChatMessage(messageId: string): UIMessage | undefined {
    return this.chat.getChatMessages().find(({ id }) => id === messageId);
  }

  #selectMessageId(messages: UIMessageChunk[], defaultMessageId: string): string {
    const startChunk = messages.find((chunk) => chunk.type === "start");
    return startChunk?.messageId ?? this.history.continuedMessage?.id ?? defaultMessageId;
  }

  /** Returns whether the chat had a message with `oldId`. Under another ID, the SDK would add a second one. */
  #changeMessageId(oldId: string, newId: string): boolean {
    const message = this.#findChatMessage(oldId);
    return message !== undefined && Reflect.set(message, "id", newId);
  }

  *#startMessage(messages: UIMessageChunk[], defaultMessageId: string): Generator<UIMessageChunk> {
    const { continuedMessage } = this.history;
    const messageId = this.#selectMessageId(messages, defaultMessageId);
    this.messageId = messageId;
    if (!messages.some(({ type }) => type === "start")) this.chat.findChatAtNextChange();
    if (!this.isResumption) return yield { type: "start", messageId };
    this.#changeMessageId(defaultMessageId, messageId);
    this.#chatMessage = this.#findChatMessage(messageId);
    yield* this.#rebuildMessage(messageId, continuedMessage);
  }

  *#rebuildMessage(messageId: string, content: UIMessage | undefined): Generator<UIMessageChunk> {
    const restoringChunks = buildRestoringChunks(content?.parts ?? [], messageId);
    yield* this.chat.startEmptyMessage(messageId, content?.metadata);
    yield* restoringChunks;
  }

  /** A route can set the message ID after the first part, when the message already has `defaultMessageId`. */
  *#convertStart(chunk: StartChunk, defaultMessageId: string): Generator<UIMessageChunk> {
    const { messageId, ...otherFields } = chunk;
    if (!messageId || messageId === defaultMessageId || this.messageId !== defaultMessageId)
      return yield chunk;
    if (!this.#changeMessageId(defaultMessageId, messageId)) return yield otherFields;
    this.messageId = messageId;
    // In a resumption, another ID makes the SDK empty the message.
    if (this.isResumption) yield* this.#rebuildMessage(messageId, this.#findChatMessage(messageId));
    yield chunk;
  }

  #convertChunk(chunk: UIMessageChunk, index: number): UIMessageChunk[] {
    if (chunk.type === "tool-approval-request" && this.#restoredApprovalIds.has(chunk.approvalId)) return [];
    if ("approvalId" in chunk && this.#answeredApprovalIds.has(chunk.approvalId)) return [];
    if (!chunk.type.startsWith("tool-input-") || !("toolCallId" in chunk)) return [chunk];
    const { toolCallId } = chunk;
    const callCount = this.#callCounts.get(toolCallId) ?? 0;
    const isLastChunk = chunk.type === "tool-input-available" || chunk.type === "tool-input-error";
    const callKey = this.#getCallKey(toolCallId);
    if (isLastChunk) this.#callCounts.set(toolCallId, callCount + 1);
    const call = this.history.toolCalls.get(callKey);
    if (!call?.isDelivered()) {
      if (chunk.type !== "tool-input-available") return [chunk];
      if (this.history.isCancelled && !chunk.providerExecuted) return buildInputChunks(chunk);
      return [this.#trackDelivery(callKey, chunk, index, callCount)];
    }
    // The part has the position of the call's first chunk.
    if (this.#restoredCallKeys.has(callKey)) return [];
    this.#restoredCallKeys.add(callKey);
    return this.#restoreToolCall(call);
  }

  #findToolPart(call: ToolCall, message: UIMessage | undefined): Part | undefined {
    const { toolCallId } = call.chunk;
    const partIndex = findToolParts(this.history.continuedMessage, toolCallId).length + call.callCount;
    return findToolParts(message, toolCallId)[partIndex];
  }

  #findCurrentPart(call: ToolCall): Part | undefined {
    const part = this.#findToolPart(call, this.#findChatMessage(this.messageId ?? ""));
    const message = this.chat.getStreamedMessage();
    return part ?? (message?.id === this.messageId ? this.#findToolPart(call, message) : undefined);
  }

  /** An unmount stops the chat, which then sends no output. The next mount resumes with a new chat object. */
  async #keepToolOutputs(): Promise<void> {
    // The SDK does not abort the read of a send that this resumption has replaced.
    const calls = [...this.history.toolCalls.values()].filter(
      ({ replay }) => replay === this || replay.chat.isReplaced(),
    );
    await Promise.all(calls.map((call) => call.replay.#keepToolOutput(call)));
  }

  async #keepToolOutput(call: ToolCall): Promise<void> {
    call.part = this.#findCurrentPart(call) ?? call.part;
    await this.chat.waitForToolCallback();
    const [part, { replay }] = [this.#findCurrentPart(call), call];
    if (!part || !hasOutput(part) || hasOutput(call.part)) return;
    call.part = part;
    if (!replay.signal.aborted && !hasOutput(replay.#findCurrentPart(call))) replay.chat.addToolOutput(part);
  }

  #restoreToolCall(call: ToolCall): UIMessageChunk[] {
    const { chunk } = call;
    if (call.replay.chat.isReplaced() && !hasOutput(call.part))
      call.part = call.replay.#findCurrentPart(call) ?? call.part;
    const chatPart = this.#findToolPart(call, this.#chatMessage);
    if (hasOutput(chatPart) || !hasOutput(call.part)) call.part = chatPart ?? call.part;
    call.replay = this;
    const part = call.part ?? buildToolPart(chunk);
    if ("approval" in part && part.approval) {
      this.#restoredApprovalIds.add(part.approval.id);
      if (part.approval.approved !== undefined) this.#answeredApprovalIds.add(part.approval.id);
    }
    return buildRestoringChunks([part], this.messageId ?? "");
  }

  /** `stop` discards a chunk that the SDK has pulled, unless the SDK has read its input. */
  #trackDelivery(callKey: string, chunk: ToolCallChunk, index: number, callCount: number): ToolCallChunk {
    const { signal } = this;
    let isInputRead = false;
    // A cancellation must know whether the call has an output.
    this.chat.findChatAtNextChange();
    this.history.toolCalls.set(callKey, {
      chunk,
      index,
      callCount,
      replay: this,
      isDelivered: () => isInputRead || !signal.aborted,
    });
    return {
      ...chunk,
      get input() {
        isInputRead = true;
        return chunk.input;
      },
    };
  }
}
