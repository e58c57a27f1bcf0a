/** Tool outputs and approvals. A client adds them to its chat, so a response's stream lacks them. */

import type { AbstractChat, DynamicToolUIPart, ToolUIPart, UIMessage, UIMessageChunk } from "ai";

type ToolPart = ToolUIPart | DynamicToolUIPart;

/** A key counts the earlier parts with the same call ID, because some providers repeat IDs in every step. */
function listToolParts(message: UIMessage | undefined): [key: string, part: ToolPart][] {
  const callCounts = new Map<string, number>();
  return (message?.parts ?? []).flatMap((part) => {
    if (!("toolCallId" in part)) return [];
    const callCount = callCounts.get(part.toolCallId) ?? 0;
    callCounts.set(part.toolCallId, callCount + 1);
    return [[`${callCount} ${part.toolCallId}`, part]];
  });
}

type ToolOutput = Parameters<AbstractChat<UIMessage>["addToolOutput"]>[0];
export type SavedOutputs = [key: string, output: ToolOutput][];

/** The results in the message of one response. */
export class ToolResults {
  readonly #outputs = new Map<string, ToolOutput>();
  readonly #approvals = new Map<string, { id: string; approved: boolean; reason?: string }>();

  /** The IDs whose last call has its output in the stream. `addToolOutput` would overwrite earlier calls too. */
  readonly #streamedCallIds = new Set<string>();
  readonly #callIds = new Set<string>();

  recordChunk(chunk: UIMessageChunk): void {
    if (chunk.type === "tool-input-available") {
      this.#callIds.add(chunk.toolCallId);
      this.#streamedCallIds.delete(chunk.toolCallId);
    }
    if (chunk.type === "tool-output-available" || chunk.type === "tool-output-error")
      this.#streamedCallIds.add(chunk.toolCallId);
  }

  /** Returns whether `message` has a new result. */
  saveResults(message: UIMessage | undefined): boolean {
    const resultCount = this.#outputs.size + this.#approvals.size;
    for (const [key, part] of listToolParts(message)) {
      const call = { tool: part.type, toolCallId: part.toolCallId };
      if (part.approval?.approved !== undefined) this.#approvals.set(key, part.approval);
      if (part.state === "output-available") this.#outputs.set(key, { ...call, output: part.output });
      if (part.state === "output-error")
        this.#outputs.set(key, { ...call, state: part.state, errorText: part.errorText });
    }
    return this.#outputs.size + this.#approvals.size > resultCount;
  }

  /** Returns the outputs that a client has added to the calls of this response. */
  listClientOutputs(): SavedOutputs {
    return [...this.#outputs].filter(
      ([, { toolCallId }]) => this.#callIds.has(toolCallId) && !this.#streamedCallIds.has(toolCallId),
    );
  }

  addOutputs(outputs: SavedOutputs): void {
    for (const [key, output] of outputs) this.#outputs.set(key, output);
  }

  /** Whether an output is saved for the last call with `toolCallId` in `message`. */
  hasOutput(message: UIMessage | undefined, toolCallId: string): boolean {
    const [key = ""] = listToolParts(message).findLast(([, part]) => part.toolCallId === toolCallId) ?? [];
    return this.#outputs.has(key);
  }

  /** Returns `message` without the values that `restoreResults` would add. The states of its parts stay. */
  omitResults(message: UIMessage): UIMessage {
    const parts = [...message.parts];
    for (const [key, part] of listToolParts(message)) {
      const saved: Record<string, unknown> = {
        ...this.#outputs.get(key),
        approval: this.#approvals.get(key),
      };
      const fields = ["approval", "output", "errorText"] as const;
      const savedFields = fields.filter((name) => JSON.stringify(part[name]) === JSON.stringify(saved[name]));
      parts[parts.indexOf(part)] = {
        ...part,
        ...Object.fromEntries(savedFields.map((name) => [name, undefined])),
      };
    }
    return { ...message, parts };
  }

  /** Adds the saved results that `message` lacks to `chat`. */
  async restoreResults(message: UIMessage | undefined, chat: AbstractChat<UIMessage>): Promise<void> {
    for (const [key, { state, toolCallId }] of listToolParts(message)) {
      const [approval, output] = [this.#approvals.get(key), this.#outputs.get(key)];
      if (approval && state === "approval-requested") await chat.addToolApprovalResponse(approval);
      if (!output || state === "input-streaming" || state.startsWith("output-")) continue;
      if (!this.#streamedCallIds.has(toolCallId)) await chat.addToolOutput(output);
    }
  }
}
