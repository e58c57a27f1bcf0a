// What a resumption must neither repeat nor undo.

import assert from "node:assert/strict";
import { waitUntil } from "../support.js";
import {
  addOutput,
  buildCall,
  buildText,
  getOutputs,
  installSessionStorage,
  START_CHUNKS,
  waitForText,
} from "./fixtures.js";

const editAnswer =
  (editText) =>
  ([question, answer]) => [
    question,
    { ...answer, parts: [{ type: "text", text: editText(answer.parts[1].text) }] },
  ];

/** Each returns the messages that an application sets after a `stop`. */
const CHANGES = {
  deleted: (messages) => messages.slice(0, 1),
  replaced: editAnswer(() => "Two."),
  annotated: editAnswer((text) => `${text} [stopped]`),
};

/** Returns a function that starts a reload. */
function installPage(context) {
  installSessionStorage(context);
  const page = new EventTarget();
  for (const name of ["addEventListener", "removeEventListener"]) {
    globalThis[name] = page[name].bind(page);
    context.after(() => delete globalThis[name]);
  }
  return () => page.dispatchEvent(new Event("pagehide"));
}

export async function testSafeDefaults(context, { startChat }) {
  for (const isStreaming of [false, true]) {
    await context.test(
      `a reload does not run a finished tool again, isStreaming = ${isStreaming}`,
      async (subtest) => {
        const hidePage = installPage(subtest);
        const callIds = [];
        const onToolCall = ({ toolCall: { toolCallId } }) => void callIds.push(toolCallId);
        const chunks = [...START_CHUNKS, buildCall("finished"), buildCall("interrupted")];
        const { chat, producer, createChat, completion } = await startChat(chunks, {
          id: "chat",
          onToolCall,
        });
        await waitUntil("both tools have started", () => callIds.length === 2);
        if (!isStreaming) await Promise.all([producer.close(), completion]);
        await addOutput(chat, "finished");
        hidePage();
        const reloadedChat = createChat();
        reloadedChat.messages = structuredClone(chat.messages.slice(0, 1));
        await Promise.all([reloadedChat.resumeStream(), producer.close(), completion]);
        assert.deepEqual(getOutputs(reloadedChat), ["finished", undefined]);
        assert.deepEqual(callIds, ["finished", "interrupted", "interrupted"]);
      },
    );
  }

  async function stopChat(options) {
    const started = await startChat([...START_CHUNKS, ...buildText("One.")], { id: "chat", ...options });
    await waitForText(started.chat, "One.");
    await Promise.all([started.chat.stop(), started.completion]);
    for (const chunk of buildText(" More.")) await started.producer.submit(chunk);
    await started.producer.close();
    return started;
  }

  for (const [change, changeMessages] of Object.entries(CHANGES)) {
    for (const omitsClosedResponse of [false, true]) {
      await context.test(
        `a stopped answer stays ${change}, omitsClosedResponse = ${omitsClosedResponse}`,
        async (subtest) => {
          installSessionStorage(subtest);
          const { chat, createChat } = await stopChat({ omitsClosedResponse });
          chat.messages = changeMessages(chat.messages);
          const expectedMessages = structuredClone(chat.messages);
          await chat.resumeStream();
          const reloadedChat = createChat();
          reloadedChat.messages = structuredClone(expectedMessages);
          await reloadedChat.resumeStream();
          assert.deepEqual([chat.messages, reloadedChat.messages], [expectedMessages, expectedMessages]);
        },
      );
    }
  }

  await context.test("a deleted answer stays deleted if a reload is the next resumption", async (subtest) => {
    const hidePage = installPage(subtest);
    const { chat, createChat } = await stopChat();
    chat.messages = CHANGES.deleted(chat.messages);
    hidePage();
    const reloadedChat = createChat();
    reloadedChat.messages = structuredClone(chat.messages);
    await reloadedChat.resumeStream();
    assert.deepEqual(reloadedChat.messages, chat.messages);
  });

  await context.test("messages that are loaded again after a stop get their answer", async () => {
    const { chat } = await stopChat();
    chat.messages = structuredClone(chat.messages.slice(0, 1));
    await chat.resumeStream();
    assert.equal(chat.getResponseText(), "One. More.");
  });
}
