/**
 * A request that had no answer when its page was reloaded. The new page cannot know whether it has arrived, and
 * sending it again could run it twice. So the page asks the resume route until that names the response.
 */

import type { UIMessage } from "ai";
import type { Stream } from "../stream.js";
import { buildHeader, buildRequestKey, cloneJson, type Header, parseHeader } from "./header.js";
import { computeVersion, isSameVersion } from "./message-version.js";
import { type Page, parseIncarnation } from "./response.js";

/** After this time, a request without a response counts as lost. */
const RESPONSE_TIMEOUT_MS = 60_000;
const POLL_INTERVAL_MS = { min: 250, max: 2000 };

export interface UnansweredRequest {
  header: Header;
  sendTimeMs: number;
  isRegeneration: boolean;
  /** The stream of the last response that the tab has read. A route may use one name for several responses. */
  previousStream: [name: string, incarnation: number] | undefined;
  /**
   * For a regeneration without `previousStream`, the last response that the resume route named when the request was
   * sent, or `null` if it named none. In a race, that is already the response to this request.
   */
  replacedStreamName?: string | null;
  /** The request's last message, if that is the user's and fits into the tab's storage. */
  question: UIMessage | undefined;
}

/** Returns the delay before the next lookup, or `undefined` if `request` counts as lost at `timeMs`. */
export function getPollDelayMs(request: UnansweredRequest, timeMs: number): number | undefined {
  const ageMs = timeMs - request.sendTimeMs;
  if (ageMs >= RESPONSE_TIMEOUT_MS) return undefined;
  return Math.min(Math.max(ageMs / 4, POLL_INTERVAL_MS.min), POLL_INTERVAL_MS.max);
}

/**
 * Whether the page must go on waiting although the route has named `stream`, which starts with `storedPage`. It may
 * show the response to `request`, and an earlier step of the same answer, whose replay sends a lost request again.
 */
export function isUnrelatedResponse(
  request: UnansweredRequest,
  stream: Stream,
  storedPage: Page,
  messages: readonly UIMessage[],
): boolean {
  const header = parseHeader(storedPage.data);
  const isFinished = header !== undefined && storedPage.closeReason !== undefined;
  if (request.header.data)
    return isFinished && !isSameVersion(header.userMessage, request.header.userMessage);
  const [key, requestKey] = [header && buildRequestKey(header), buildRequestKey(request.header)];
  // The saved messages end with an earlier question, and lack this answer to it.
  if (key !== requestKey && key === buildRequestKey(buildHeader({ messages }))) return false;
  const [previousName, previousIncarnation] = request.previousStream ?? [];
  if (stream.name === previousName && parseIncarnation(storedPage.offset) === previousIncarnation)
    return true;
  // The answer that a regeneration replaces has an equal header, so only its stream can exclude it.
  const { isRegeneration, previousStream, replacedStreamName = stream.name } = request;
  const mayBeReplaced = isRegeneration && !previousStream && replacedStreamName === stream.name;
  return isFinished && (key !== requestKey || mayBeReplaced);
}

/** If `storedPage` starts a step of the answer to `request`, adds its question to `messages` from before its arrival. */
export function restoreQuestion(
  request: UnansweredRequest,
  storedPage: Page,
  messages: UIMessage[],
): UIMessage[] {
  const { userMessage, previousUserMessageId } = request.header;
  const hasQuestion = isSameVersion(computeVersion(messages.findLast(isUserMessage)), userMessage);
  const isAnswer = isSameVersion(parseHeader(storedPage.data)?.userMessage, userMessage);
  if (!request.question || hasQuestion || !isAnswer) return messages;
  const previousIndex = messages.findIndex(({ id }) => id === previousUserMessageId);
  if (previousUserMessageId !== undefined && previousIndex < 0) return messages;
  // An edit or a regeneration has replaced the messages from this index on.
  const endIndex = messages.findIndex((message, index) => index > previousIndex && isUserMessage(message));
  return [...(endIndex < 0 ? messages : messages.slice(0, endIndex)), cloneJson(request.question)];
}

/** Returns the parts with the approvals or denials that `request` has sent. */
export function listAnsweredParts({ header }: UnansweredRequest) {
  return (header.data?.parts ?? []).flatMap((part) =>
    "toolCallId" in part && part.state === "approval-responded" ? [part] : [],
  );
}

/** Returns `message` with the approvals of `request` in `state`. It is the same object if that changes nothing. */
export function setApprovalState(
  request: UnansweredRequest,
  message: UIMessage,
  state: "approval-requested" | "approval-responded",
): UIMessage {
  if (message.id !== request.header.data?.id) return message;
  const answeredParts = listAnsweredParts(request);
  const parts = message.parts.map((part) => {
    if (!("toolCallId" in part) || !part.state.startsWith("approval-") || part.state === state) return part;
    const answeredPart = answeredParts.find(({ approval }) => approval.id === part.approval?.id);
    if (!answeredPart) return part;
    const { approved: _approved, reason: _reason, ...approval } = answeredPart.approval;
    return cloneJson(state === "approval-responded" ? answeredPart : { ...answeredPart, state, approval });
  });
  return parts.every((part, index) => part === message.parts[index]) ? message : { ...message, parts };
}

function isUserMessage({ role }: UIMessage): boolean {
  return role === "user";
}
