// The user's newest conversations, each with the live state of its last response. All readers share one connection.

import { getConversationName, getResponseName } from "/names.js";
import { sleep } from "/server-api.js";

const MAX_CONVERSATION_COUNT = 50;
/** Only a conversation that is not yet in the sidebar waits for the next listing. */
const LIST_INTERVAL_MS = 5000;
const STATE_LABELS = { cancelled: "Stopped", failed: "Failed", completed: "" };

const [list, readyNotice, template] = ["nav ul", "#ready", "#entry"].map((selector) =>
  document.querySelector(selector),
);

export class Sidebar {
  /** By stream name. Each has its `element`, and a `controller` that ends its readers. */
  #entries = new Map();
  /** The newest update in the first listing. An answer that was ready by then gets no notice. */
  #startTime;

  constructor(client, userId, currentName) {
    Object.assign(this, { client, currentName, prefix: getConversationName(userId, "") });
  }

  async followListing() {
    for (;;) {
      await this.refreshList();
      await sleep(LIST_INTERVAL_MS);
    }
  }

  async refreshList() {
    const { streams } = await this.client.listNewestStreams(this.prefix, { limit: MAX_CONVERSATION_COUNT });
    this.#startTime ??= streams[0]?.updatedAt ?? 0;
    const names = new Set(streams.map(({ name }) => name));
    for (const name of this.#entries.keys()) if (!names.has(name)) this.#removeEntry(name);
    for (const [index, { name, attributes, updatedAt }] of streams.entries()) {
      const { element } = this.#entries.get(name) ?? this.#addEntry(name, updatedAt > this.#startTime);
      element.querySelector(".title").textContent = attributes.title ?? "Untitled";
      // Moving an element would take the focus from it.
      if (list.children[index] !== element) list.insertBefore(element, list.children[index] ?? null);
    }
  }

  #addEntry(name, isNew) {
    const element = template.content.firstElementChild.cloneNode(true);
    const entry = { name, element, controller: new AbortController() };
    element.querySelector("a").href = `/c/${name.slice(this.prefix.length)}`;
    if (name === this.currentName) element.querySelector("a").setAttribute("aria-current", "page");
    this.#entries.set(name, entry);
    // The next listing adds the conversation again, unless it was deleted.
    this.#followTurns(entry, isNew).catch(() => entry.controller.signal.aborted || this.#removeEntry(name));
    return entry;
  }

  #removeEntry(name) {
    const { element, controller } = this.#entries.get(name);
    controller.abort();
    element.remove();
    this.#entries.delete(name);
  }

  async #followTurns(entry, isNew) {
    const [stream, { signal }] = [this.client.getStream(entry.name), entry.controller];
    const { data, offset } = await stream.readMessagePage({ tailMessages: 1, signal });
    if (data.length > 0) void this.#followResponse(entry, data[0].turnId, isNew);
    for await (const { data } of stream.readMessages({ offset, signal })) {
      if (data.length === 0) continue;
      list.prepend(entry.element);
      void this.#followResponse(entry, data.at(-1).turnId, true);
    }
  }

  /** The cluster also reports a closure by the writer timeout, which the server could not announce. */
  async #followResponse(entry, turnId, isNew) {
    const stream = this.client.getStream(getResponseName(entry.name, turnId));
    const showState = (text) => {
      if (entry.turnId === turnId) entry.element.querySelector(".state").textContent = text;
    };
    entry.turnId = turnId;
    let needsNotice = isNew;
    try {
      for await (const { closeReason } of stream.readBytes({
        offset: "now",
        signal: entry.controller.signal,
      })) {
        needsNotice ||= !closeReason;
        const isReady = needsNotice && closeReason === "completed" && entry.name !== this.currentName;
        showState(isReady ? "Ready" : (STATE_LABELS[closeReason] ?? "Answering…"));
        if (isReady) this.#showNotice(entry);
      }
    } catch {
      // The response has expired, or the entry is gone.
      showState("");
    }
  }

  #showNotice({ element }) {
    const link = document.createElement("a");
    link.href = element.querySelector("a").href;
    link.textContent = element.querySelector(".title").textContent;
    readyNotice.replaceChildren("Your answer is ready: ", link);
  }
}
