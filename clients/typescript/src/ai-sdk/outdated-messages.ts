/**
 * An application gives a remounted chat a snapshot of its messages, while the earlier chat goes on reading and
 * sending. This tells an outdated snapshot from messages that the application has changed or loaded.
 */

import type { UIMessage } from "ai";

type Part = UIMessage["parts"][number];

/** Whether `later` only adds keys, elements and text to `value`. */
function isJsonPrefix(value: unknown, later: unknown): boolean {
  if (typeof value === "string") return typeof later === "string" && later.startsWith(value);
  if (!value || typeof value !== "object") return value === undefined || value === later;
  return Object.entries(value).every(([key, field]) =>
    isJsonPrefix(field, (later as Record<string, unknown> | undefined)?.[key]),
  );
}

function isStreaming(part: Part): boolean {
  return "state" in part && part.state?.endsWith("streaming") === true;
}

/** A chunk replaces the state of a part, and the data of a part that has an ID. */
function isEarlierPart(part: Part, later: Part): boolean {
  return isJsonPrefix({ ...part, state: undefined, ...("id" in part && { data: undefined }) }, later);
}

/** Whether further chunks, outputs or approvals can turn `message` into `later`, or the two are equal. */
export function isEarlierState(message: UIMessage, later: UIMessage): boolean {
  if (message.parts.some(isStreaming)) return true;
  // An application may save a message without some of its parts.
  let matchCount = 0;
  for (const laterPart of later.parts) {
    const part = message.parts[matchCount];
    if (part && isEarlierPart(part, laterPart)) matchCount++;
  }
  return matchCount === message.parts.length && isJsonPrefix(message.metadata, later.metadata);
}

/** Returns the messages up to the last user message, and those that follow it. */
export function splitAfterQuestion(messages: readonly UIMessage[]): [UIMessage[], UIMessage[]] {
  const answerIndex = messages.findLastIndex(({ role }) => role === "user") + 1;
  return [messages.slice(0, answerIndex), messages.slice(answerIndex)];
}
