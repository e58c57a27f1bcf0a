// A resumption shows a response only below the message that it answers.

import assert from "node:assert/strict";
import { TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import { createMemoryChat } from "../memory-chat.js";
import { createGate, waitUntil } from "../support.js";
import {
  buildCall,
  buildText,
  installSessionStorage,
  resumeTexts,
  START_CHUNKS,
  waitForText,
} from "./fixtures.js";

export async function testMatching(
  context,
  { ChatClass, isExtended, backendClient, startChat, createEchoRoutes },
) {
  await context.test("a resumption that overlaps a send repeats no tool call", async () => {
    const [resumptionGate, laterRouteGate] = [createGate(), createGate()];
    let callCount = 0;
    const { chat, producer, streams } = await startChat([...START_CHUNKS, buildCall("a")], {
      laterRouteGate,
      resumptionGate,
      onToolCall: () => void callCount++,
    });
    await waitUntil("the call is delivered", () => callCount === 1);
    await chat.stop();
    await producer.close();
    const resumption = chat.resumeStream();
    await waitUntil("the route has named the first response", () => resumptionGate.isAwaited);
    const completion = chat.sendMessage({ text: "Next" });
    await waitUntil("the second response exists", () => streams.length === 2);
    await streams[1].createMessageProducer().pipeFrom(buildText("Second."));
    laterRouteGate.resolve();
    await completion;
    resumptionGate.resolve();
    await resumption;
    // A route can also name the first response because that ends last.
    streams.reverse();
    await chat.resumeStream();
    assert.deepEqual([callCount, chat.messages.length, chat.getResponseText()], [1, 4, "Second."]);
  });

  for (const isSecondRefused of [false, true]) {
    await context.test(
      `a resumption ignores a stopped message, isSecondRefused = ${isSecondRefused}`,
      async () => {
        const [first, second] = [0, 1].map(() => backendClient.getStream(crypto.randomUUID()));
        for (const stream of [first, second]) await stream.create({ contentType: "application/json" });
        await second.createMessageProducer().pipeFrom(buildText("Second."));
        const firstGate = createGate();
        let requestCount = 0;
        const answerRoute = async () => {
          if (++requestCount === 1) await firstGate;
          else if (requestCount === 2)
            return Response.json({ stream: second.name }, { status: isSecondRefused ? 429 : 200 });
          return Response.json({ stream: first.name });
        };
        const transport = new TailwaterChatTransport({ client: backendClient, fetch: answerRoute });
        const chat = createMemoryChat(ChatClass, { transport });
        const completion = chat.sendMessage({ text: "First" });
        await waitUntil("the first request has arrived", () => requestCount === 1);
        await chat.stop();
        await completion;
        const answerFirstRequest = async () => {
          firstGate.resolve();
          await first.createMessageProducer().pipeFrom(buildText("First."));
        };
        if (isSecondRefused) await answerFirstRequest();
        await chat.sendMessage({ text: "Second" });
        if (!isSecondRefused) await answerFirstRequest();
        const expectedMessages = structuredClone(chat.messages);
        await chat.resumeStream();
        assert.deepEqual([requestCount, chat.messages], [3, expectedMessages]);
      },
    );
  }

  for (const includesMessage of [false, true]) {
    for (const secondStatus of [200, 429, 502]) {
      const parameters = `includesMessage = ${includesMessage}, secondStatus = ${secondStatus}`;
      await context.test(`a resumption ignores a response whose name was lost, ${parameters}`, async () => {
        const routes = createEchoRoutes([502, secondStatus], includesMessage);
        const chat = routes.createChat();
        for (const text of ["a", "b"]) await chat.sendMessage({ text });
        assert.equal(await resumeTexts(chat), secondStatus === 200 ? "a,b,Re: b" : "a,b");
        if (secondStatus !== 502 || !includesMessage) return;
        routes.resumedIndex = 1;
        assert.equal(await resumeTexts(chat), "a,b,Re: b");
      });
    }

    await context.test(
      `a resumption recovers each lost name, includesMessage = ${includesMessage}`,
      async () => {
        const routes = createEchoRoutes([502, 502, 429], includesMessage);
        const chat = routes.createChat();
        await chat.sendMessage({ text: "a" });
        assert.equal(await resumeTexts(chat), "a,Re: a");
        await chat.sendMessage({ text: "b" });
        await chat.regenerate();
        routes.resumedIndex = 1;
        assert.equal(await resumeTexts(chat), "a,Re: a,b,Re: b");
      },
    );

    const name = `a resumption ignores the response to an edited message, includesMessage = ${includesMessage}`;
    await context.test(name, async () => {
      const chat = createEchoRoutes([502, 429], includesMessage).createChat();
      await chat.sendMessage({ text: "a" });
      await chat.sendMessage({ text: "b", messageId: chat.lastMessage.id });
      assert.equal(await resumeTexts(chat), "b");
    });

    for (const isReloaded of [false, true]) {
      const parameters = `includesMessage = ${includesMessage}, isReloaded = ${isReloaded}`;
      await context.test(
        `a resumption shows no answer from before a failed edit, ${parameters}`,
        async () => {
          const routes = createEchoRoutes([200, 429, 200], includesMessage);
          let chat = routes.createChat();
          await chat.sendMessage({ text: "a" });
          if (isReloaded) chat = routes.createChat(chat.messages);
          await chat.sendMessage({ text: "b", messageId: chat.messages[0].id });
          assert.equal(await resumeTexts(chat), "b");
          await chat.regenerate();
          routes.resumedIndex = 1;
          assert.equal(await resumeTexts(chat), "b,Re: b");
        },
      );
    }

    await context.test(
      `a refused chat follows another device, includesMessage = ${includesMessage}`,
      async () => {
        const routes = createEchoRoutes([429, 429, 502], includesMessage);
        const [chat, otherChat] = [routes.createChat(), routes.createChat()];
        for (const text of ["a", "b"]) await chat.sendMessage({ text });
        await otherChat.sendMessage({ text: "c" });
        assert.equal(await resumeTexts(chat), "a,b");
        chat.messages = otherChat.messages;
        assert.equal(await resumeTexts(chat), "c,Re: c");
      },
    );
  }

  await context.test("a resumption recovers the lost answer to an edit", async () => {
    const routes = createEchoRoutes([502, 502]);
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    await chat.sendMessage({ text: "b", messageId: chat.messages[0].id });
    assert.equal(await resumeTexts(chat), "b");
    routes.resumedIndex = 1;
    assert.equal(await resumeTexts(chat), "b,Re: b");
  });

  await context.test("a resumption shows no answer to another version of the question", async () => {
    const routes = createEchoRoutes([200, 429, 200]);
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    const [question] = structuredClone(chat.messages);
    const regeneratingChat = routes.createChat([{ ...question, parts: [{ type: "text", text: "b" }] }]);
    await regeneratingChat.regenerate();
    const texts = [await resumeTexts(regeneratingChat)];
    await chat.sendMessage({ text: "b", messageId: question.id });
    routes.resumedIndex = 1;
    for (const message of [question, chat.messages[0]])
      texts.push(await resumeTexts(routes.createChat([message])));
    assert.deepEqual(texts, ["b", "a", "b,Re: b"]);
  });

  for (const isReloaded of [false, true]) {
    const name = `a resumption shows no answer to a replaced file, isReloaded = ${isReloaded}`;
    await context.test(name, async () => {
      const routes = createEchoRoutes([502, 429]);
      let chat = routes.createChat();
      const buildFiles = (content) => [{ type: "file", mediaType: "image/png", url: `data:,${content}` }];
      await chat.sendMessage({ files: buildFiles("a") });
      await chat.sendMessage({ files: buildFiles("b"), messageId: chat.messages[0].id });
      if (isReloaded) chat = routes.createChat(chat.messages);
      await chat.resumeStream();
      assert.equal(chat.messages.length, 1);
    });
  }

  const buildFile = (url) => ({ type: "file", mediaType: "image/png", url });
  const buildQuestion = (attachments) => ({ parts: [{ type: "text", text: "a" }, ...attachments] });

  /** Edits a question's attachments. Returns a function that resumes it with `savedParts` in a new transport. */
  async function editAttachments(oldParts, newParts, editStatus) {
    const routes = createEchoRoutes([200, editStatus]);
    const chat = routes.createChat();
    await chat.sendMessage(buildQuestion(oldParts));
    const oldId = chat.messages[0].id;
    await chat.sendMessage({ ...buildQuestion(newParts), messageId: oldId });
    return (savedParts, resumedIndex) => {
      const id = savedParts === newParts || resumedIndex === 1 ? chat.messages[0].id : oldId;
      routes.resumedIndex = resumedIndex;
      return resumeTexts(routes.createChat([{ id, role: "user", ...buildQuestion(savedParts) }], chat.id));
    };
  }

  const [oldFile, newFile, savedFile] = ["/old", "/new", "/saved"].map(buildFile);
  for (const [description, oldParts, newParts] of [
    ["replaces a link", [oldFile], [newFile]],
    ["adds the first file", [], [newFile]],
    ["adds an embedded file", [buildFile("data:,a")], ["data:,a", "data:,b"].map(buildFile)],
    ["removes the last file", [oldFile], []],
  ]) {
    await context.test(
      `a reloaded tab remembers its unanswered edit that ${description}`,
      async (subtest) => {
        installSessionStorage(subtest);
        const resumeQuestion = await editAttachments(oldParts, newParts, 502);
        assert.equal(await resumeQuestion(newParts, 0), "a");
        assert.equal(await resumeQuestion(oldParts, 0), "a,Re: a");
        assert.equal(await resumeQuestion([savedFile], 1), "a,Re: a");
      },
    );

    if (isExtended)
      await context.test(`another tab recognizes an edit that ${description}`, async () => {
        const resumeQuestion = await editAttachments(oldParts, newParts, 429);
        assert.equal(await resumeQuestion(newParts, 0), "a");
      });
  }

  await context.test("a resumption compares data parts and embedded files", async () => {
    const buildData = (data) => ({ type: "data-form", data });
    const oldParts = [buildData({ x: 1, y: [2] }), buildFile("data:,a")];
    const resumeQuestion = await editAttachments(oldParts, [], 200);
    assert.equal(await resumeQuestion([buildData({ x: 1, y: [3] })], 0), "a");
    assert.equal(await resumeQuestion([...oldParts, buildData({}), buildFile("data:,b")], 0), "a,Re: a");
    assert.equal(await resumeQuestion([savedFile, buildData({ y: [2], x: 1 })], 0), "a,Re: a");
    const resumeUpload = await editAttachments([buildData({ url: "data:,a" })], [], 200);
    assert.equal(await resumeUpload([buildData({ fileId: 1 })], 0), "a,Re: a");
  });

  for (const [description, savedFields, expectedCount] of [
    ["no file", undefined, 2],
    ["an unnamed file", {}, 2],
    ["another file", { filename: "b.png" }, 1],
  ]) {
    await context.test(`a resumption compares a question that is saved with ${description}`, async () => {
      const routes = createEchoRoutes([200]);
      const [sender, file] = [routes.createChat(), { type: "file", mediaType: "image/png", url: "data:,a" }];
      await sender.sendMessage({ text: "a", files: [{ ...file, filename: "a.png" }] });
      const parts = [...(savedFields ? [{ ...file, ...savedFields }] : []), { type: "text", text: "a" }];
      const chat = routes.createChat([{ ...sender.messages[0], parts }]);
      await chat.resumeStream();
      assert.equal(chat.messages.length, expectedCount);
    });
  }

  await context.test("a reload after a failed edit resumes no earlier answer", async () => {
    const routes = createEchoRoutes([200, 429]);
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    await chat.sendMessage({ text: "b", messageId: chat.messages[0].id });
    assert.equal(await resumeTexts(routes.createChat(chat.messages)), "b");
  });

  /** Returns a chat with an answered message, and another that has edited that message. */
  async function editOnOtherDevice(resumedIndex) {
    const routes = Object.assign(createEchoRoutes([200, 200, 200]), { resumedIndex });
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    const otherChat = routes.createChat(chat.messages);
    await otherChat.sendMessage({ text: "b", messageId: chat.messages[0].id });
    return [chat, otherChat];
  }

  await context.test("a chat follows another device's edit of its message", async () => {
    const [chat, otherChat] = await editOnOtherDevice(1);
    chat.messages = otherChat.messages.slice(0, 1);
    assert.equal(await resumeTexts(chat), "b,Re: b");
  });

  await context.test("a resumption shows no later step of another version's answer", async () => {
    const [chat, otherChat] = await editOnOtherDevice(2);
    await otherChat.sendMessage();
    assert.equal(await resumeTexts(chat), "a,Re: a");
  });

  await context.test("a chat follows another device's regeneration of its edit", async () => {
    const routes = Object.assign(createEchoRoutes([200, 200, 200]), { resumedIndex: 2 });
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    await chat.sendMessage({ text: "b", messageId: chat.messages[0].id });
    await routes.createChat(chat.messages).regenerate();
    chat.messages = chat.messages.slice(0, 1);
    assert.equal(await resumeTexts(chat), "b,Re: b");
  });

  await context.test("a resumption repeats no finished response after a refused message", async () => {
    const chat = createEchoRoutes([200, 429]).createChat();
    for (const text of ["a", "b"]) await chat.sendMessage({ text });
    assert.equal(await resumeTexts(chat), "a,Re: a,b");
  });

  await context.test("a resumption after a reload ignores the response to an earlier message", async () => {
    const routes = createEchoRoutes([502, 429]);
    const chat = routes.createChat();
    for (const text of ["a", "b"]) await chat.sendMessage({ text });
    assert.equal(await resumeTexts(routes.createChat(chat.messages)), "a,b");
    assert.equal(await resumeTexts(routes.createChat(chat.messages.slice(0, 1))), "a,Re: a");
  });

  await context.test("a remounted chat checks a response with its own messages", async () => {
    const routes = Object.assign(createEchoRoutes([]), { keepsStreamsOpen: true, resumedIndex: 1 });
    const chat = routes.createChat();
    const completion = chat.sendMessage({ text: "a" });
    await waitForText(chat, "Re: a");
    routes.keepsStreamsOpen = false;
    const otherChat = routes.createChat(chat.messages);
    await otherChat.sendMessage({ text: "b", messageId: chat.messages[0].id });
    const { id, givenTransport: transport } = chat;
    const remountedChat = createMemoryChat(ChatClass, {
      id,
      transport,
      messages: otherChat.messages.slice(0, 1),
    });
    await remountedChat.resumeStream();
    await Promise.all([routes.streams[0].close(), completion]);
    assert.equal(remountedChat.getResponseText(), "Re: b");
  });

  await context.test("a resumption ignores the response to a message that the chat lacks", async () => {
    const routes = Object.assign(createEchoRoutes([200, 200]), { resumedIndex: 1 });
    const chat = routes.createChat();
    for (const text of ["a", "b"]) await chat.sendMessage({ text });
    assert.equal(await resumeTexts(routes.createChat(chat.messages.slice(0, 1))), "a");
  });

  await context.test("a resumption adds no second response after a repeated request", async () => {
    const chat = createEchoRoutes([502, 200]).createChat();
    await chat.sendMessage({ text: "a" });
    await chat.regenerate();
    assert.equal(await resumeTexts(chat), "a,Re: a");
  });

  await context.test("a resumption recovers a step that follows a refused one", async () => {
    const chat = Object.assign(createEchoRoutes([200, 429, 200, 502]), { resumedIndex: 2 }).createChat();
    await chat.sendMessage({ text: "a" });
    for (let index = 0; index < 3; index++) await chat.sendMessage();
    await chat.resumeStream();
    assert.equal(chat.lastMessage.parts.length, 3);
  });
}
