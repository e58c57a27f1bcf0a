/** Returns the chat logic of `sdk`, which `useChat` wraps. As in React, each change replaces the array. */
export function createMemoryChat(sdk, { messages = [], ...options }) {
  const state = {
    status: "ready",
    messages,
    pushMessage(message) {
      state.messages = [...state.messages, message];
    },
    replaceMessage(index, message) {
      state.messages = state.messages.with(index, structuredClone(message));
    },
    snapshot: (value) => structuredClone(value),
  };
  const chat = new sdk.AbstractChat({ ...options, state });
  chat.getResponseText = () =>
    chat.messages
      .filter(({ role }) => role === "assistant")
      .flatMap(({ parts }) => parts.map(({ text }) => text ?? ""))
      .join("");
  return chat;
}
