import { Client } from "/client/index.js";

const STATUS_LABELS = { completed: "Completed", cancelled: "Stopped", failed: "The generation failed" };
const [log, form, input, sendButton, stopButton, template] = [
  "main",
  "form",
  "input",
  "#send",
  "#stop",
  "template",
].map((selector) => document.querySelector(selector));

/** Each turn has `prompt`, `stream`, `text`, `offset` and `closeReason`. */
const turns = JSON.parse(sessionStorage.getItem("turns")) ?? [];
const endpoints = await (await fetch("/api/endpoints")).json();
const client = new Client({ endpoints, onRetry: () => showStatus("Reconnecting…") });

// One write saves the text together with its offset, so a reload cannot separate them.
function saveTurns() {
  sessionStorage.setItem("turns", JSON.stringify(turns));
}

function showStatus(status) {
  log.lastElementChild.querySelector(".status").textContent = status;
}

function showResponse({ text, offset, closeReason }) {
  log.lastElementChild.querySelector(".response").textContent = text;
  const byteCount = Number(offset?.split("_")[1] ?? 0);
  showStatus(`${STATUS_LABELS[closeReason] ?? "Streaming"} at byte ${byteCount}`);
  log.scrollTop = log.scrollHeight;
}

function showTurn(turn) {
  log.append(template.content.cloneNode(true));
  log.lastElementChild.querySelector(".prompt").textContent = turn.prompt;
  showResponse(turn);
}

async function readResponse(turn) {
  stopButton.disabled = false;
  const reader = client.getStream(turn.stream).readText({ offset: turn.offset });
  for await (const { data, offset, closeReason } of reader) {
    Object.assign(turn, { text: turn.text + data, offset, closeReason });
    saveTurns();
    showResponse(turn);
  }
}

async function sendPrompt(prompt) {
  const turn = { prompt, text: "" };
  showTurn(turn);
  showStatus("Sending…");
  const response = await fetch("/api/responses", { method: "POST", body: prompt });
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error);
  turn.stream = answer.stream;
  turns.push(turn);
  saveTurns();
  await readResponse(turn);
}

function showError(error) {
  showStatus(`Error: ${error.message}`);
}

async function lockForm(operation) {
  sendButton.disabled = true;
  await operation.catch(showError);
  sendButton.disabled = false;
  stopButton.disabled = true;
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  lockForm(sendPrompt(input.value));
  form.reset();
});

// The reader continues to the closure, so the page shows exactly the stored text.
stopButton.addEventListener("click", () => {
  client.getStream(turns.at(-1).stream).close("cancelled").catch(showError);
});

for (const turn of turns) showTurn(turn);
const lastTurn = turns.at(-1);
if (lastTurn && !lastTurn.closeReason) lockForm(readResponse(lastTurn));
else sendButton.disabled = false;
