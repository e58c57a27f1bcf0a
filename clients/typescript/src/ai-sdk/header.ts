/** The first chunk of a response's stream, which describes the request that the response answers. */

import type { UIMessage, UIMessageChunk } from "ai";
import { SourceEnd } from "../pipe.js";
import { buildFragments, encodeChunk, MAX_FRAGMENT_LENGTH } from "./fragments.js";
import { computeVersion, isSameVersion, type MessageVersion } from "./message-version.js";
import { ResponseOutcome } from "./outcome.js";

const HEADER_TYPE = "data-tailwater-continuation";
/** The fragments of the continued message. */
const FRAGMENT_TYPE = "data-tailwater-fragment";

export interface ChatRequest {
  messages: readonly UIMessage[];
  messageId?: string | undefined;
  trigger?: string;
}

export interface Header {
  /** The ID of the request's last message. */
  id?: string;
  /** The request's last user message. */
  userMessage?: MessageVersion;
  previousUserMessageId?: string;
  /** The assistant message that the response continues, as it was before the response. */
  data: UIMessage | null;
}

/** `structuredClone` rejects the proxies in which Vue and Svelte keep messages. */
export function cloneJson<T>(value: T): T {
  return JSON.parse(JSON.stringify(value));
}

export function buildHeader({ messages, messageId, trigger }: ChatRequest): Header {
  const userMessages = messages.filter(({ role }) => role === "user");
  const message = messages.find(({ id }) => id === messageId) ?? messages.at(-1);
  return {
    id: messages.at(-1)?.id,
    userMessage: computeVersion(userMessages.at(-1)),
    previousUserMessageId: userMessages.at(-2)?.id,
    data: trigger !== "regenerate-message" && message?.role === "assistant" ? cloneJson(message) : null,
  };
}

/** Two requests have the same key if they ask for the same step of the answer to the same message. */
export function buildRequestKey({ id, userMessage, data }: Header): string {
  return JSON.stringify([id, userMessage?.textHash, userMessage?.attachmentHash, data?.parts.length]);
}

/**
 * For the route that writes a response. Before `chunks`, this stores the IDs of the request's last messages,
 * hashes of its last user message, and the assistant message that the response continues, as after a tool
 * approval or a client tool's output. Any device can then resume the response, and shows it only as the
 * answer to that request. With any producer, `pipeFrom` closes the stream with the reason that `chunks` show.
 */
export async function* includeContinuedMessage(
  request: ChatRequest,
  chunks: AsyncIterable<UIMessageChunk>,
): AsyncGenerator<UIMessageChunk> {
  const header = { type: HEADER_TYPE, ...buildHeader(request), transient: true } as const;
  const json = JSON.stringify(header.data);
  const isFragmented = json.length > MAX_FRAGMENT_LENGTH;
  yield { ...header, ...(isFragmented && { data: null, isFragmented }) };
  if (isFragmented) yield* buildFragments(FRAGMENT_TYPE, json);
  const outcome = new ResponseOutcome();
  for await (const chunk of chunks) {
    outcome.recordChunk(chunk);
    for (const message of encodeChunk(chunk)) yield message;
  }
  return new SourceEnd(outcome.closeReason);
}

export function isHeaderChunk({ type }: UIMessageChunk): boolean {
  return type === HEADER_TYPE || type === FRAGMENT_TYPE;
}

function listFragments(chunks: UIMessageChunk[]): unknown[] {
  return chunks.flatMap((chunk) => (chunk.type === FRAGMENT_TYPE ? [chunk.data] : []));
}

/** Whether the first `chunks` of a stream suffice for `parseHeader` or `inferHeader`. */
export function canDetermineHeader(chunks: UIMessageChunk[]): boolean {
  if (chunks.some((chunk) => "isFragmented" in chunk)) return listFragments(chunks).includes(null);
  return chunks.some((chunk) => chunk.type !== "start" || chunk.messageId);
}

export function parseHeader(chunks: UIMessageChunk[]): Header | undefined {
  const header = chunks.find(({ type }) => type === HEADER_TYPE) as Header | undefined;
  const fragments = listFragments(chunks);
  return fragments.includes(null) ? { ...header, data: JSON.parse(fragments.join("")) } : header;
}

function collectCallIds(chunks: UIMessageChunk[], typePrefix: string): Set<string> {
  return new Set(
    chunks.flatMap((chunk) =>
      chunk.type.startsWith(typePrefix) && "toolCallId" in chunk ? chunk.toolCallId : [],
    ),
  );
}

/**
 * For a stream without a header. The response continues the last of `messages` if it has that message's ID or
 * the output of one of its tool calls. An application may have saved that message with later steps too.
 */
export function inferHeader(chunks: UIMessageChunk[], messages: readonly UIMessage[]): Header {
  const message = messages.at(-1);
  const [inputIds, outputIds] = [
    collectCallIds(chunks, "tool-input-"),
    collectCallIds(chunks, "tool-output-"),
  ];
  const parts = message?.parts ?? [];
  const earlierCalls = parts.flatMap((part) =>
    "toolCallId" in part && !inputIds.has(part.toolCallId) ? [part] : [],
  );
  const lastCall = earlierCalls.at(-1);
  const isContinued =
    chunks.some((chunk) => chunk.type === "start" && chunk.messageId === message?.id) ||
    earlierCalls.some(({ toolCallId }) => outputIds.has(toolCallId));
  if (!message || !lastCall || !isContinued) return { data: null };
  const lastCallIndex = parts.indexOf(lastCall);
  const endIndex = parts.findIndex(({ type }, index) => index > lastCallIndex && type === "step-start");
  return { data: cloneJson({ ...message, parts: endIndex < 0 ? parts : parts.slice(0, endIndex) }) };
}

/** Whether a response answers the last user message in `messages`, or another device's next one. */
export function matchesMessages(
  header: Header,
  messages: readonly UIMessage[],
  responseIds: ReadonlySet<string>,
): boolean {
  const userMessage = messages.findLast(({ role }) => role === "user");
  if (!userMessage) return true;
  if (!header.userMessage) {
    const index = messages.findLastIndex(({ id }) => id === header.id || responseIds.has(id));
    return index < 0 || index >= messages.indexOf(userMessage);
  }
  if (userMessage.id === header.previousUserMessageId) return userMessage !== messages.at(-1);
  return isSameVersion(computeVersion(userMessage), header.userMessage);
}

/** Returns `messages` as they were before the response, whose own message has one of `responseIds`. */
export function rewindMessages(
  { id, userMessage, data }: Header,
  messages: readonly UIMessage[],
  responseIds: ReadonlySet<string>,
): UIMessage[] {
  const lastIndex = messages.findLastIndex((message) => [id, userMessage?.id].includes(message.id));
  const rewound = messages.filter((message, index) =>
    lastIndex < 0 ? !responseIds.has(message.id) : index <= lastIndex,
  );
  const continuedIndex = rewound.findIndex((message) => message.id === data?.id);
  if (data) rewound[continuedIndex < 0 ? rewound.length : continuedIndex] = cloneJson(data);
  return rewound;
}
