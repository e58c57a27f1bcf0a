import { Client } from "/client/index.js";
import { getConversationName, getResponseName } from "/names.js";
import { callServer, fetchToken, REQUEST_TIMEOUT_MS, RETRY_INTERVAL_MS, sleep } from "/server-api.js";
import { Sidebar } from "/sidebar.js";

const TURNS_PER_PAGE = 10;
/** Earlier turns are loaded when the log is scrolled this close to its start. */
const LOAD_DISTANCE_PIXELS = 200;
const IDLE_CHECK_INTERVAL_MS = 3000;
const UNCONFIRMED_NOTICE = "Your message is not confirmed. Send it again: it appears only once.";
const DELETED_NOTICE = "This conversation was deleted. A message starts it again.";
const OTHER_USER_NOTICE = "This address is that of another user's conversation. A message starts your own.";
const STATUS_LABELS = { completed: "Completed", cancelled: "Stopped", failed: "The generation failed" };
const SELECTORS = ["main", "#notice", "form", "input", "#send", "#stop", "#turn"];
const [log, notice, form, input, sendButton, stopButton, template] = SELECTORS.map((selector) =>
  document.querySelector(selector),
);

const conversationId = location.pathname.split("/")[2];
const { userId, ownerTag, endpoints } = await fetchSession();
const conversationName = getConversationName(userId, conversationId);
const conversationPath = `/api/conversations/${conversationId}`;
const client = new Client({
  endpoints,
  token: fetchToken,
  retryTimeoutMs: Number.POSITIVE_INFINITY,
  onConnectionStateChange: () => updatePage(),
});
const conversation = client.getStream(conversationName);
const sidebar = new Sidebar(client, userId, conversationName);

/**
 * By turn ID. Each has the `stream` of its response, its `element` and, after its end, its `finalStatus`. A turn that
 * precedes another has usually ended, so it `isLoading` instead of open until its first chunk.
 */
const turns = new Map();
/** The message that is not yet in the conversation. A repeated or corrected send keeps its `turnId`. */
let unsentMessage = JSON.parse(sessionStorage.getItem(conversationName));
/** The last turn, while its response is open. It lets a page that is reloaded during an outage stop the model. */
const openTurnKey = `open-turn/${conversationName}`;
let savedTurn = JSON.parse(sessionStorage.getItem(openTurnKey));
let isSending = false;
let isConversationLoaded = false;
/** The position of the first turn in the log, if there are earlier ones that are not being loaded. */
let earlierOffset;
let endCreationWait = () => {};
let isAtEnd = true;
let lastLogSize;
let errorText = unsentMessage ? UNCONFIRMED_NOTICE : "";

async function fetchSession() {
  for (;;) {
    try {
      return await callServer("GET", "/api/session");
    } catch {
      setText(notice, "Reconnecting…");
      await sleep(RETRY_INTERVAL_MS);
    }
  }
}

function listOpenTurns() {
  return [...turns.values()].filter(
    ({ finalStatus, isLoading, isStopping }) => !finalStatus && !isLoading && !isStopping,
  );
}

function saveOpenTurn() {
  const turn = [...turns.values()].find(
    ({ element, finalStatus }) => !finalStatus && element === log.lastElementChild,
  );
  if (turn?.turnId === savedTurn?.turnId) return;
  savedTurn = turn
    ? { turnId: turn.turnId, prompt: turn.element.querySelector(".prompt").textContent }
    : null;
  sessionStorage.setItem(openTurnKey, JSON.stringify(savedTurn));
}

/** A change of the log's size, as in a rotation, moves its end although the user has not scrolled. */
function recordScrollPosition() {
  const logSize = `${log.clientWidth}x${log.clientHeight}`;
  if (logSize === lastLogSize) isAtEnd = log.scrollHeight - log.scrollTop - log.clientHeight < 4;
  lastLogSize = logSize;
}

/** Applies `change` and the current state. The log follows its end only if the user has not scrolled up, and
 * otherwise keeps the visible turns where they are. */
function updatePage(change = () => {}) {
  recordScrollPosition();
  const isReconnecting = client.connectionState === "reconnecting";
  const logTop = log.getBoundingClientRect().top;
  const anchor =
    [...log.children].find((turn) => turn.getBoundingClientRect().top >= logTop) ?? log.lastElementChild;
  const anchorTop = anchor?.offsetTop;
  change();
  saveOpenTurn();
  const openStatus = isReconnecting ? "Reconnecting…" : "Streaming";
  for (const { element, finalStatus, isLoading, isStopping } of turns.values()) {
    const status = isStopping ? "Stopping…" : isLoading ? "Loading…" : openStatus;
    setText(element.querySelector(".status"), finalStatus ?? status);
  }
  setText(notice, errorText || (isReconnecting ? "Reconnecting…" : ""));
  input.readOnly = isSending;
  stopButton.disabled = listOpenTurns().length === 0;
  sendButton.disabled = isSending || !isConversationLoaded || !stopButton.disabled;
  if (isAtEnd) log.scrollTop = log.scrollHeight;
  else if (anchor && anchor.offsetTop !== anchorTop) log.scrollTop += anchor.offsetTop - anchorTop;
  recordScrollPosition();
  if (earlierOffset && log.scrollTop < LOAD_DISTANCE_PIXELS) loadEarlierTurns().catch(showError);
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
    ({ closeReason }) => {
      sessionStorage.removeItem(stream.name);
      if (closeReason === "completed" && turn.element === log.lastElementChild)
        errorText = "The answer was complete before Stop arrived.";
      updatePage();
    },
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

async function followResponse(turn) {
  try {
    for await (const { data, closeReason } of turn.stream.readText()) {
      if (data) turn.isIdle = false;
      [turn.isLoading, turn.finalStatus] = [false, STATUS_LABELS[closeReason]];
      updatePage(() => data && turn.element.querySelector(".response").append(data));
    }
  } catch (error) {
    turn.finalStatus = error.code === "stream_not_found" ? "Expired" : `Error: ${error.message}`;
    updatePage();
  }
}

/** Adds a turn at the end of the log, or at its start if it `isEarlier`. */
function addTurn({ turnId, prompt }, isEarlier = false) {
  confirmMessage(turnId, prompt);
  if ([DELETED_NOTICE, OTHER_USER_NOTICE].includes(errorText)) errorText = "";
  // A send that is repeated after a restart of the server can append its turn again. The first one counts.
  if (turns.has(turnId) && !isEarlier) return;
  if (!turns.has(turnId)) {
    const stream = client.getStream(getResponseName(conversationName, turnId));
    const isLoading = isEarlier && log.children.length > 0;
    const turn = { turnId, stream, isLoading, element: template.content.firstElementChild.cloneNode(true) };
    turns.set(turnId, turn);
    if (sessionStorage.getItem(stream.name)) stopResponse(turn);
    void followResponse(turn);
  }
  const { element } = turns.get(turnId);
  element.querySelector(".prompt").textContent = prompt;
  log.insertBefore(element, isEarlier ? log.firstChild : null);
}

/** Shows the turns before `earlierOffset`, or the last ones. Returns the offset after them. */
async function loadEarlierTurns() {
  const before = earlierOffset;
  earlierOffset = undefined;
  const page = await conversation.readMessagePage({ tailMessages: TURNS_PER_PAGE, before });
  earlierOffset = page.hasEarlierData ? page.firstOffset : undefined;
  isConversationLoaded = true;
  updatePage(() => {
    // The log may have the saved turn, which other devices can have pushed out of the last page.
    if (!before) log.replaceChildren();
    for (const turn of page.data.reverse()) addTurn(turn, true);
  });
  return page.offset;
}

/** The first message creates the conversation, also after its deletion. */
async function followConversation() {
  for (;;) {
    try {
      for await (const { data } of conversation.readMessages({ offset: await loadEarlierTurns() }))
        updatePage(() => {
          for (const turn of data) addTurn(turn);
        });
      return;
    } catch (error) {
      if (error.status !== 404 && error.status !== 410) throw error;
    }
    const isOtherUser = /^\w{8}_/.test(conversationId) && !conversationId.startsWith(ownerTag);
    if (turns.size > 0) errorText = DELETED_NOTICE;
    else if (isOtherUser && !isConversationLoaded) errorText ||= OTHER_USER_NOTICE;
    [isConversationLoaded, earlierOffset] = [true, undefined];
    turns.clear();
    updatePage(() => log.replaceChildren());
    await new Promise((resolve) => {
      endCreationWait = resolve;
      setTimeout(resolve, RETRY_INTERVAL_MS);
    });
  }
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
  // The button is about to be disabled, which would move its focus to the body.
  if (document.activeElement === sendButton) input.focus();
  updatePage();
  try {
    const answer = await callServer("PUT", `${conversationPath}/turns/${turnId}`, prompt);
    // The user has changed, as after the deletion of the cookie, so the turn is in another conversation.
    if (answer.conversationName !== conversationName) return location.reload();
    endCreationWait();
    sidebar.refreshList().catch(showError);
    // The turn is stored, but a repeated one can precede the turns that the log has loaded.
    setTimeout(() => updatePage(() => confirmMessage(turnId, prompt)), REQUEST_TIMEOUT_MS);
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
updatePage(() => savedTurn && addTurn(savedTurn));
followConversation().catch(showError);
sidebar.followListing().catch(showError);
sidebar.followNotices().catch(showError);
