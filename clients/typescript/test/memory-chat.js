/** `ChatClass` is `AbstractChat` or its extension. As in React, each change replaces the array of messages. */
export function createMemoryChat(ChatClass, { messages = [], ...options }) {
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
  const chat = new ChatClass({ ...options, state });
  chat.givenTransport = options.transport;
  chat.getResponseText = () =>
    chat.messages
      .filter(({ role }) => role === "assistant")
      .flatMap(({ parts }) => parts.map(({ text }) => text ?? ""))
      .join("");
  return chat;
}
