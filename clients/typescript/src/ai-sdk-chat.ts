/**
 * The messages of a chat that resumes a response. A replay replaces the response's message, so it must know
 * the parts that the stream lacks. The SDK passes no messages to `reconnectToStream`.
 */

import { AbstractChat, type UIMessage, type UIMessageChunk } from "ai";
import { CONTINUATION_TYPE, cloneJson } from "./ai-sdk-replay.js";
import type { Stream } from "./stream.js";

export interface Chat {
  readonly id: string;
  readonly status: string;
  readonly messages: readonly UIMessage[];
  /** The SDK's private state of the last request. */
  activeResponse?: { state: { message: UIMessage }; abortController: AbortController } | undefined;
  /** The SDK's private state of the last resumption, from before its call of `reconnectToStream`. */
  activeResumeRequest?: { abortController: AbortController } | undefined;
  /** Private in version 7, which sets it at the end of an aborted request. */
  isQueuePaused?: boolean | undefined;
  /** Private in version 7. Sends the next queued message if the chat is idle. */
  settleQueue?(): Promise<void>;
  /** Private. The number of calls of `stop`. */
  readonly stopGeneration?: number;
  /** Private. Runs `onToolCall` and `addToolOutput` in order. */
  readonly jobExecutor?: { waitForIdle?(): Promise<void> };
  /** Takes the `toolCallId`, `state`, `output` and `errorText` of `part`. */
  addToolOutput(part: UIMessage["parts"][number]): Promise<void>;
  setStatus(change: { status: string }): void;
}

const searches = new Set<ChatSearch>();
let removeWrapper: (() => void) | undefined;

/** Returns a function that undoes the change. A frozen prototype stays unchanged. */
function wrapSetStatus(): () => void {
  const prototype = AbstractChat.prototype as unknown as Chat;
  const { setStatus } = prototype;
  const wrapper: Chat["setStatus"] = function (this: Chat, ...parameters) {
    // If two chats have one ID, they set their status in the order of their searches.
    [...searches]
      .find(({ chatId, status }) => chatId === this.id && status === parameters[0].status)
      ?.endSearch(this);
    return setStatus.apply(this, parameters);
  };
  Reflect.set(prototype, "setStatus", wrapper);
  // Other code that has wrapped the method meanwhile keeps its wrapper.
  return () => prototype.setStatus === wrapper && Reflect.set(prototype, "setStatus", setStatus);
}

/**
 * Finds the next chat of `chatId` that sets `status`: `submitted` directly after `reconnectToStream`, and
 * `streaming` at each change of its message. The SDK's `setStatus` has a wrapper only during a search, which
 * usually ends within the same task.
 */
export class ChatSearch {
  chat: Chat | undefined;
  /** The chat's active request when it was found. At `submitted`, that is still the previous one. */
  activeResponse: Chat["activeResponse"];
  /** The chat's value when it was found. */
  stopGeneration: number | undefined;

  constructor(
    readonly chatId: string,
    readonly status: "submitted" | "streaming",
  ) {
    removeWrapper ??= wrapSetStatus();
    searches.add(this);
  }

  endSearch(chat?: Chat): void {
    this.chat ??= chat;
    this.stopGeneration ??= chat?.stopGeneration;
    this.activeResponse ??= chat?.activeResponse;
    if (!searches.delete(this) || searches.size > 0) return;
    removeWrapper?.();
    removeWrapper = undefined;
  }
}

/**
 * Empties the message of a resumption without access to its chat, and returns whether the SDK supports that.
 * Such an SDK reads the ID of a `start` chunk twice to detect a change, after which it empties the message, and
 * at least three more times to set the ID.
 */
export function* forceMessageReset(messageId: string, metadata: unknown): Generator<UIMessageChunk, boolean> {
  let readCount = 0;
  yield {
    type: "start",
    get messageId() {
      return ++readCount <= 2 ? `${messageId}/reset` : messageId;
    },
    messageMetadata: metadata,
  };
  return readCount >= 5;
}

/** Waits until the stream has a message ID or any content, and returns all of its current chunks. */
async function readStoredChunks(stream: Stream, signal: AbortSignal): Promise<UIMessageChunk[]> {
  for await (const { data } of stream.readMessages<UIMessageChunk>({ signal })) {
    const chunks = data.filter((chunk) => chunk.type !== CONTINUATION_TYPE || chunk.data);
    if (chunks.some((chunk) => chunk.type !== "start" || chunk.messageId)) break;
  }
  const pages: UIMessageChunk[][] = [];
  for await (const { data } of stream.readMessages<UIMessageChunk>({ signal, live: false })) pages.push(data);
  return pages.flat();
}

/**
 * Returns the steps of `message` that precede the response in `stream`, if the response has that message's ID
 * or the output of one of its tool calls. An application may have saved `message` with later steps too.
 */
export async function inferContinuedMessage(
  message: UIMessage | undefined,
  stream: Stream,
  signal: AbortSignal,
): Promise<UIMessage | undefined> {
  if (!message?.parts.some((part) => "toolCallId" in part)) return undefined;
  const chunks = await readStoredChunks(stream, signal);
  const collectCallIds = (typePrefix: string) =>
    new Set(
      chunks.map((chunk) => chunk.type.startsWith(typePrefix) && "toolCallId" in chunk && chunk.toolCallId),
    );
  const [inputIds, outputIds] = [collectCallIds("tool-input-"), collectCallIds("tool-output-")];
  const { parts } = message;
  const earlierCalls = parts.flatMap((part) =>
    "toolCallId" in part && !inputIds.has(part.toolCallId) ? [part] : [],
  );
  const lastCall = earlierCalls.at(-1);
  const hasMessageId = chunks.some((chunk) => chunk.type === "start" && chunk.messageId === message.id);
  if (!lastCall || !(hasMessageId || earlierCalls.some(({ toolCallId }) => outputIds.has(toolCallId))))
    return undefined;
  const lastCallIndex = parts.indexOf(lastCall);
  const endIndex = parts.findIndex(({ type }, index) => index > lastCallIndex && type === "step-start");
  return cloneJson({ ...message, parts: endIndex < 0 ? parts : parts.slice(0, endIndex) });
}
