// The ways in which an application holds a chat. Each function returns an `openView` for `DisturbedChat`.

import { extendChat } from "@tailwater/client/ai-sdk";
import { createElement, StrictMode, useEffect } from "react";
import { create as createRenderer } from "react-test-renderer";
import { createGate } from "../support.js";

// Without this, each renderer prints a deprecation notice.
globalThis.IS_REACT_NATIVE_TEST_ENVIRONMENT = true;

/** A remount replaces the chat. As in `useChat`, it stops the old one unless that is extended. */
export function defineObjectView({ Chat }, isExtended) {
  return (buildOptions) => {
    const createChat = () => {
      const chat = new (isExtended ? extendChat(Chat) : Chat)(buildOptions(() => chat));
      return chat;
    };
    return {
      chat: createChat(),
      close() {
        void this.chat.stop();
      },
      remount() {
        if (!isExtended) this.close();
        this.chat = createChat();
      },
    };
  };
}

function ChatComponent({ reactSdk, chat, buildOptions, view, commit }) {
  const options = chat ? { chat } : buildOptions(() => helpers);
  const helpers = reactSdk.useChat({ ...options, resume: true });
  useEffect(() => {
    view.chat = helpers;
    commit.resolve();
  });
}

/** The view's `chat` is the result of `useChat` in the last committed render. */
export function defineRenderedView(reactSdk, isExtended) {
  return async (buildOptions) => {
    const { chat } = isExtended ? defineObjectView(reactSdk, true)(buildOptions) : {};
    const renderer = createRenderer(null, { unstable_isConcurrent: true });
    const view = {
      close() {
        void view.chat.stop();
        renderer.unmount();
      },
      remount() {
        const commit = createGate();
        const component = createElement(ChatComponent, {
          key: crypto.randomUUID(),
          reactSdk,
          chat,
          buildOptions,
          view,
          commit,
        });
        renderer.update(createElement(StrictMode, null, component));
        return commit;
      },
    };
    await view.remount();
    return view;
  };
}
