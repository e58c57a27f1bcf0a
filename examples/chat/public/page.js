import { Client } from "/client/index.js";
import { followStream, requestPoll } from "/shared-reader.js";

const SEND_TIMEOUT_MS = 10_000;
const STATUS_LABELS = { completed: "Completed", cancelled: "Stopped", failed: "The generation failed" };
const SELECTORS = ["main", "#notice", "form", "input", "#send", "#stop", "template"];
const [log, notice, form, input, sendButton, stopButton, template] = SELECTORS.map((selector) =>
  document.querySelector(selector),
);

const conversationId = location.pathname.split("/")[2];
const conversationName = `chat/${conversationId}`;
const { endpoints } = await callServer("GET", "/api/endpoints");
const client = new Client({
  endpoints,
  retryTimeoutMs: Number.POSITIVE_INFINITY,
  onConnectionStateChange: () => updatePage(),
});

/** By turn ID. Each has the `stream` of its response, its `element` and, after its end, its `finalStatus`. */
const turns = new Map();
/** The message that the server has not confirmed. A repeated send keeps its `turnId`, so it is stored once. */
let unsentMessage = JSON.parse(sessionStorage.getItem(conversationName));
let isSending = false;
let errorText = unsentMessage ? "Your message was not sent. Send it again." : "";

async function callServer(method, path, body) {
  const response = await fetch(path, { method, body, signal: AbortSignal.timeout(SEND_TIMEOUT_MS) });
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error);
  return answer;
}

function listOpenTurns() {
  return [...turns.values()].filter(({ finalStatus }) => !finalStatus);
}

/** Applies `change` and the current state. The log follows its end only if the user has not scrolled up. */
function updatePage(change = () => {}) {
  const isAtEnd = log.scrollHeight - log.scrollTop - log.clientHeight < 4;
  const isReconnecting = client.connectionState === "reconnecting";
  change();
  for (const { element, finalStatus } of turns.values()) {
    setText(
      element.querySelector(".status"),
      finalStatus ?? (isReconnecting ? "Reconnecting…" : "Streaming"),
    );
  }
  setText(notice, errorText || (isReconnecting ? "Reconnecting…" : ""));
  input.readOnly = isSending;
  stopButton.disabled = listOpenTurns().length === 0;
  sendButton.disabled = isSending || !stopButton.disabled;
  if (isAtEnd) log.scrollTop = log.scrollHeight;
}

/** A screen reader would announce an unchanged text again. */
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function showError(error) {
  errorText = `Error: ${error.message}`;
  updatePage();
}

function confirmMessage(turnId) {
  if (turnId !== unsentMessage?.turnId) return;
  if (input.value === unsentMessage.prompt) form.reset();
  [unsentMessage, errorText] = [null, ""];
  sessionStorage.removeItem(conversationName);
}

function addTurn({ turnId, prompt }) {
  confirmMessage(turnId);
  // A send that is repeated after a restart of the server can append its turn again.
  if (turns.has(turnId)) return;
  const element = log.appendChild(template.content.firstElementChild.cloneNode(true));
  element.querySelector(".prompt").textContent = prompt;
  const stream = client.getStream(`${conversationName}/${turnId}`);
  const turn = { stream, element };
  turns.set(turnId, turn);
  followStream({
    name: stream.name,
    readChunks: (options) => stream.readText(options),
    poolName: "responses",
    pollIntervalMs: 500,
    onChunk({ data, closeReason }) {
      turn.finalStatus = STATUS_LABELS[closeReason];
      updatePage(() => data && element.querySelector(".response").append(data));
    },
  }).catch((error) => {
    turn.finalStatus = `Error: ${error.message}`;
    updatePage();
  });
}

async function followConversation() {
  const stream = client.getStream(conversationName);
  while (!(await stream.getMetadata())) {
    const waitForRetry = () => new Promise((resolve) => setTimeout(resolve, 1000));
    await callServer("PUT", `/api/conversations/${conversationId}`).catch(waitForRetry);
  }
  await followStream({
    name: stream.name,
    readChunks: (options) => stream.readMessages(options),
    poolName: "conversations",
    pollIntervalMs: 2000,
    onChunk: ({ data }) => updatePage(() => data.forEach(addTurn)),
  });
}

// The text stays in the input until the server or the conversation's stream confirms it.
form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const prompt = input.value;
  if (unsentMessage?.prompt !== prompt) unsentMessage = { turnId: crypto.randomUUID(), prompt };
  const { turnId } = unsentMessage;
  sessionStorage.setItem(conversationName, JSON.stringify(unsentMessage));
  [isSending, errorText] = [true, ""];
  log.scrollTop = log.scrollHeight;
  updatePage();
  try {
    await callServer("PUT", `/api/conversations/${conversationId}/turns/${turnId}`, prompt);
    confirmMessage(turnId);
    requestPoll(conversationName);
  } catch (error) {
    if (unsentMessage) errorText = `Your message was not sent (${error.message}). Send it again.`;
  }
  isSending = false;
  updatePage();
});

// The readers continue to the closure, so every tab shows exactly the stored text.
stopButton.addEventListener("click", () => {
  for (const { stream } of listOpenTurns()) stream.close("cancelled").catch(showError);
});

if (unsentMessage) input.value = unsentMessage.prompt;
updatePage();
followConversation().catch(showError);
