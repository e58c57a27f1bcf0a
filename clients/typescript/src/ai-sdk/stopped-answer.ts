/**
 * The part of a response that a chat had at its `stop`. No resumption may undo the application's deletion or edit of
 * it. Messages that were loaded again may lack it too, but they are new objects. See journal/safe-defaults-typescript.md.
 */

import type { UIMessage } from "ai";
import type { RequestHistory } from "./request-history.js";
import type { ChatResponse } from "./response.js";

function joinText(message: UIMessage | null | undefined): string {
  return message?.parts.map((part) => (part.type === "text" ? part.text : "")).join("") ?? "";
}

export class StoppedAnswer {
  readonly #text: string;
  /** The message before the answer. Absent if the chat did not show the answer yet. */
  readonly #previousMessage: UIMessage | undefined;

  /** After the `stop`, the SDK may still add the rest of the `readTextLength` code units that it has read. */
  constructor(
    private readonly chat: { readonly messages: UIMessage[] },
    private readonly history: RequestHistory,
    private readonly response: ChatResponse,
    private readonly readTextLength: number,
  ) {
    const index = this.#findAnswerIndex();
    [this.#text, this.#previousMessage] = [joinText(chat.messages[index]), chat.messages[index - 1]];
    globalThis.addEventListener?.("pagehide", this.#dismissIfChanged);
  }

  /** Call it before the next resumption or request. */
  finishCheck(): void {
    globalThis.removeEventListener?.("pagehide", this.#dismissIfChanged);
    this.#dismissIfChanged();
  }

  readonly #dismissIfChanged = (): void => {
    const { chat, response } = this;
    if (!this.#previousMessage || !chat.messages.includes(this.#previousMessage)) return;
    const answer = chat.messages[this.#findAnswerIndex()];
    const [text, maxLength] = [joinText(answer), joinText(response.header.data).length + this.readTextLength];
    if (!answer || !text.startsWith(this.#text) || text.length > maxLength)
      this.history.dismissResponse(response);
  };

  #findAnswerIndex(): number {
    return this.chat.messages.findLastIndex(({ id }) => this.response.messageIds.has(id));
  }
}
