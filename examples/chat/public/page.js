import { Client } from "/client/index.js";
import { followStream, requestPoll } from "/shared-reader.js";

const SEND_TIMEOUT_MS = 10_000;
const RETRY_INTERVAL_MS = 1000;
const IDLE_CHECK_INTERVAL_MS = 3000;
const UNCONFIRMED_NOTICE = "Your message is not confirmed. Send it again: it appears only once.";
const STATUS_LABELS = { completed: "Completed", cancelled: "Stopped", failed: "The generation failed" };
const SELECTORS = ["main", "#notice", "form", "input", "#send", "#stop", "template"];
const [log, notice, form, input, sendButton, stopButton, template] = SELECTORS.map((selector) =>
  document.querySelector(selector),
);

const conversationId = location.pathname.split("/")[2];
const conversationName = `chat/${conversationId}`;
const conversationPath = `/api/conversations/${conversationId}`;
const client = new Client({
  endpoints: await fetchEndpoints(),
  retryTimeoutMs: Number.POSITIVE_INFINITY,
  onConnectionStateChange: () => updatePage(),
});

/** By turn ID. Each has the `stream` of its response, its `element` and, after its end, its `finalStatus`. */
const turns = new Map();
/** The message that is not yet in the conversation. A repeated or corrected send keeps its `turnId`. */
let unsentMessage = JSON.parse(sessionStorage.getItem(conversationName));
let isSending = false;
let isConversationLoaded = false;
let isConversationDeleted = false;
let isAtEnd = true;
let lastLogSize;
let errorText = unsentMessage ? UNCONFIRMED_NOTICE : "";

async function callServer(method, path, body) {
  const response = await fetch(path, { method, body, signal: AbortSignal.timeout(SEND_TIMEOUT_MS) });
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.error), { status: response.status });
  return answer;
}

function waitForRetry() {
  return new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
}

async function fetchEndpoints() {
  for (;;) {
    try {
      return (await callServer("GET", "/api/endpoints")).endpoints;
    } catch {
      setText(notice, "Reconnecting…");
      await waitForRetry();
    }
  }
}

function listOpenTurns() {
  return [...turns.values()].filter(({ finalStatus, isStopping }) => !finalStatus && !isStopping);
}

/** A change of the log's size, as in a rotation, moves its end although the user has not scrolled. */
function recordScrollPosition() {
  const logSize = `${log.clientWidth}x${log.clientHeight}`;
  if (logSize === lastLogSize) isAtEnd = log.scrollHeight - log.scrollTop - log.clientHeight < 4;
  lastLogSize = logSize;
}

/** Applies `change` and the current state. The log follows its end only if the user has not scrolled up. */
function updatePage(change = () => {}) {
  recordScrollPosition();
  const isReconnecting = client.connectionState === "reconnecting";
  change();
  const openStatus = isReconnecting ? "Reconnecting…" : "Streaming";
  for (const { element, finalStatus, isStopping } of turns.values()) {
    setText(element.querySelector(".status"), finalStatus ?? (isStopping ? "Stopping…" : openStatus));
  }
  setText(notice, errorText || (isReconnecting ? "Reconnecting…" : ""));
  input.readOnly = isSending;
  stopButton.disabled = listOpenTurns().length === 0;
  sendButton.disabled = isSending || !isConversationLoaded || !stopButton.disabled;
  if (isAtEnd) log.scrollTop = log.scrollHeight;
  recordScrollPosition();
}

/** A screen reader would announce an unchanged text again. */
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function showError(error) {
  errorText = `Error: ${error.message}`;
  updatePage();
}

/** If the stored `prompt` precedes a correction, the corrected text stays in the input. */
function confirmMessage(turnId, prompt) {
  if (turnId !== unsentMessage?.turnId) return;
  if (input.value === prompt) form.reset();
  [isSending, errorText] = [false, ""];
  setUnsentMessage(null);
}

function setUnsentMessage(message) {
  unsentMessage = message;
  sessionStorage.setItem(conversationName, JSON.stringify(message));
}

/** The readers continue to the closure, so every tab shows exactly the stored text. */
function stopResponse(turn) {
  const { stream } = turn;
  turn.isStopping = true;
  // A reload repeats an unanswered request.
  sessionStorage.setItem(stream.name, "stopping");
  // During an outage of the cluster, only the server can stop the model.
  callServer("DELETE", `${conversationPath}/turns/${turn.turnId}`).catch(() => {});
  stream.close("cancelled").then(
    () => sessionStorage.removeItem(stream.name),
    (error) => {
      sessionStorage.removeItem(stream.name);
      turn.isStopping = false;
      showError(error);
    },
  );
}

/** A restarted server closes the responses that it no longer generates, well before their writer timeout. */
function reportIdleResponses() {
  for (const turn of listOpenTurns()) {
    if (turn.isIdle && client.connectionState === "connected")
      callServer("POST", `${conversationPath}/turns/${turn.turnId}`).catch(() => {});
    turn.isIdle = true;
  }
}

function addTurn({ turnId, prompt }) {
  confirmMessage(turnId, prompt);
  // A send that is repeated after a restart of the server can append its turn again.
  if (turns.has(turnId)) return;
  const element = log.appendChild(template.content.firstElementChild.cloneNode(true));
  element.querySelector(".prompt").textContent = prompt;
  const stream = client.getStream(`${conversationName}/${turnId}`);
  const turn = { turnId, stream, element };
  turns.set(turnId, turn);
  if (sessionStorage.getItem(stream.name)) stopResponse(turn);
  followStream({
    name: stream.name,
    readChunks: (options) => stream.readText(options),
    poolName: "responses",
    pollIntervalMs: 500,
    onChunk({ data, closeReason }) {
      if (data) turn.isIdle = false;
      turn.finalStatus = STATUS_LABELS[closeReason];
      updatePage(() => data && element.querySelector(".response").append(data));
    },
  }).catch((error) => {
    turn.finalStatus = error.code === "stream_not_found" ? "Expired" : `Error: ${error.message}`;
    updatePage();
  });
}

async function followConversation() {
  const stream = client.getStream(conversationName);
  let metadata = await stream.getMetadata();
  for (; !metadata; metadata = await stream.getMetadata())
    await (isConversationDeleted ? waitForRetry() : callServer("PUT", conversationPath).catch(waitForRetry));
  await followStream({
    name: stream.name,
    readChunks: (options) => stream.readMessages(options),
    poolName: "conversations",
    pollIntervalMs: 2000,
    onChunk({ data, offset }) {
      isConversationLoaded ||= offset >= metadata.nextOffset;
      updatePage(() => data.forEach(addTurn));
    },
  }).catch((error) => {
    if (error.status !== 404 && error.status !== 410) throw error;
    [isConversationDeleted, errorText] = [true, "This conversation was deleted. A message starts it again."];
    turns.clear();
    updatePage(() => log.replaceChildren());
    return followConversation();
  });
}

// The text stays in the input until the conversation's stream confirms it.
form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const prompt = input.value;
  const earlierMessage = unsentMessage;
  const turnId = earlierMessage?.turnId ?? crypto.randomUUID();
  setUnsentMessage({ turnId, prompt });
  [isSending, errorText] = [true, ""];
  log.scrollTop = log.scrollHeight;
  updatePage();
  try {
    await callServer("PUT", `${conversationPath}/turns/${turnId}`, prompt);
    requestPoll(conversationName);
  } catch (error) {
    if (unsentMessage?.turnId !== turnId) return;
    const isTooLong = error.status === 413;
    if (isTooLong) setUnsentMessage(earlierMessage);
    [isSending, errorText] = [
      false,
      isTooLong ? `Your message is too long: ${error.message}.` : UNCONFIRMED_NOTICE,
    ];
    updatePage();
  }
});

stopButton.addEventListener("click", () => updatePage(() => listOpenTurns().forEach(stopResponse)));
log.addEventListener("scrollend", () => updatePage());
new ResizeObserver(() => updatePage()).observe(log, { box: "border-box" });
setInterval(reportIdleResponses, IDLE_CHECK_INTERVAL_MS);

if (unsentMessage) input.value = unsentMessage.prompt;
updatePage();
followConversation().catch(showError);
