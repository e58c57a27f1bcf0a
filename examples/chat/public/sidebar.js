// The user's newest conversations, each with the live state of its last response. All readers share one connection.

import { getConversationName, getNoticesName, getResponseName } from "/names.js";
import { sleep } from "/server-api.js";

const MAX_CONVERSATION_COUNT = 50;
/** Only a conversation that is not yet in the sidebar waits for the next listing. */
const LIST_INTERVAL_MS = 5000;
const STATE_LABELS = { cancelled: "Stopped", failed: "Failed", completed: "" };

const [list, readyNotice, template] = ["nav ul", "#ready", "#entry"].map((selector) =>
  document.querySelector(selector),
);

/** `localStorage` has the name of a conversation's ready response, until a tab shows that conversation. */
const getReadyKey = (conversationName) => `ready/${conversationName}`;

export class Sidebar {
  /** By stream name. Each has its `element`, and a `controller` that ends its readers. */
  #entries = new Map();
  /** The conversation in the notice below the log. */
  #announcedName;

  constructor(client, userId, currentName) {
    Object.assign(this, { client, currentName, prefix: getConversationName(userId, "") });
    this.notices = client.getStream(getNoticesName(userId));
    localStorage.removeItem(getReadyKey(currentName));
    addEventListener("storage", () => this.#updateReadyMarks());
    document.addEventListener("visibilitychange", () => this.#updateReadyMarks());
  }

  async followListing() {
    for (;;) {
      await this.refreshList();
      await sleep(LIST_INTERVAL_MS);
    }
  }

  async refreshList() {
    const listing = await this.client.listNewestStreams(this.prefix, { limit: MAX_CONVERSATION_COUNT });
    // A first message that has failed can leave a conversation without a turn.
    const streams = listing.streams.filter(({ startOffset, nextOffset }) => startOffset !== nextOffset);
    const names = new Set(streams.map(({ name }) => name));
    for (const name of this.#entries.keys()) if (!names.has(name)) this.#removeEntry(name);
    for (const [index, { name, attributes }] of streams.entries()) {
      const { element } = this.#entries.get(name) ?? this.#addEntry(name);
      element.querySelector(".title").textContent = attributes.title ?? "Untitled";
      // Moving an element would take the focus from it.
      if (list.children[index] !== element) list.insertBefore(element, list.children[index] ?? null);
    }
  }

  /** Continues after the last notice that any page of this browser has received. */
  async followNotices() {
    const { name } = this.notices;
    for (;;) {
      try {
        const offset = localStorage.getItem(name) ?? undefined;
        for await (const chunk of this.notices.readMessages({ offset, waitForCreation: true })) {
          const notices = chunk.data.filter((notice) => notice.conversationName !== this.currentName);
          for (const { conversationName, turnId } of notices)
            localStorage.setItem(getReadyKey(conversationName), getResponseName(conversationName, turnId));
          localStorage.setItem(name, chunk.offset);
          await this.#showNotices(notices);
        }
      } catch (error) {
        if (error.status !== 404 && error.status !== 410) throw error;
      }
      localStorage.removeItem(name);
      await sleep(LIST_INTERVAL_MS);
    }
  }

  #addEntry(name) {
    const element = template.content.firstElementChild.cloneNode(true);
    const entry = { name, element, controller: new AbortController() };
    element.querySelector("a").href = `/c/${name.slice(this.prefix.length)}`;
    if (name === this.currentName) element.querySelector("a").setAttribute("aria-current", "page");
    this.#entries.set(name, entry);
    // The next listing adds the conversation again, unless it was deleted.
    this.#followTurns(entry).catch(() => entry.controller.signal.aborted || this.#removeEntry(name));
    return entry;
  }

  #removeEntry(name) {
    const { element, controller } = this.#entries.get(name);
    controller.abort();
    element.remove();
    this.#entries.delete(name);
  }

  async #followTurns(entry) {
    const [stream, { signal }] = [this.client.getStream(entry.name), entry.controller];
    const { data, offset } = await stream.readMessagePage({ tailMessages: 1, signal });
    if (data.length > 0) void this.#followResponse(entry, data[0].turnId);
    for await (const { data } of stream.readMessages({ offset, signal })) {
      if (data.length === 0) continue;
      list.prepend(entry.element);
      void this.#followResponse(entry, data.at(-1).turnId);
    }
  }

  /** The cluster also reports a closure by the writer timeout, which the server could not announce. */
  async #followResponse(entry, turnId) {
    const stream = this.client.getStream(getResponseName(entry.name, turnId));
    const response = { name: stream.name, label: "" };
    entry.response = response;
    try {
      for await (const { closeReason } of stream.readText({
        offset: "now",
        signal: entry.controller.signal,
      })) {
        response.label = STATE_LABELS[closeReason] ?? "Answering…";
        this.#showState(entry);
      }
    } catch {
      // The response has expired, or the entry is gone.
      response.label = "";
      this.#showState(entry);
    }
  }

  #showState({ name, element, response }) {
    const isReady = localStorage.getItem(getReadyKey(name)) === response?.name;
    element.querySelector(".state").textContent = isReady ? "Ready" : (response?.label ?? "");
  }

  /** Follows the marks that other tabs have set or removed. */
  #updateReadyMarks() {
    if (!document.hidden) localStorage.removeItem(getReadyKey(this.currentName));
    for (const entry of this.#entries.values()) this.#showState(entry);
    if (!localStorage.getItem(getReadyKey(this.#announcedName))) readyNotice.replaceChildren();
  }

  async #showNotices(notices) {
    if (notices.some(({ conversationName }) => !this.#entries.has(conversationName)))
      await this.refreshList();
    for (const { conversationName } of notices) {
      const entry = this.#entries.get(conversationName);
      if (!entry) continue;
      this.#showState(entry);
      if (!localStorage.getItem(getReadyKey(conversationName))) continue;
      this.#announcedName = conversationName;
      const link = document.createElement("a");
      link.href = entry.element.querySelector("a").href;
      link.textContent = entry.element.querySelector(".title").textContent;
      readyNotice.replaceChildren("Your answer is ready: ", link);
    }
  }
}
