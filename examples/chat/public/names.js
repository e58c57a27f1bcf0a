// The names of a user's streams, for the server and the page. They share the partition key `user/{userId}/~/`, so
// listing them is one query, and one token covers them.

export const getUserPrefix = (userId) => `user/${userId}/~/`;

/** A conversation is a JSON stream with one message `{ turnId, prompt }` for each turn, and the attribute `title`. */
export const getConversationName = (userId, conversationId) =>
  `${getUserPrefix(userId)}chat/${conversationId}`;

/** A turn's response is a text stream. Its own prefix keeps it out of the listing of conversations. */
export const getResponseName = (conversationName, turnId) =>
  `${conversationName.replace("/~/chat/", "/~/response/")}/${turnId}`;

/** The start of the names of all of a user's responses. */
export const getResponsePrefix = (userId) => `${getUserPrefix(userId)}response/`;

/** Returns `undefined` for any other stream than a response. */
export function parseResponseName(name) {
  const [, userId, conversationId, turnId] =
    /^user\/([^/]+)\/~\/response\/([^/]+)\/([^/]+)$/.exec(name) ?? [];
  return turnId && { userId, conversationName: getConversationName(userId, conversationId), turnId };
}

/** A JSON stream with one message `{ conversationName, turnId }` for each completed response. */
export const getNoticesName = (userId) => `${getUserPrefix(userId)}notices`;
