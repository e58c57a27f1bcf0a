// Lets any number of tabs follow streams, although a browser opens only six HTTP/1.1 connections to a host.
//
// For each stream, one tab holds a live connection and broadcasts its chunks. Web Locks select that tab, and
// limit the live connections of all tabs together. A tab without a broadcast polls, which also covers a frozen
// lock holder and the streams beyond the limit.

const CONNECTIONS_PER_POOL = 2;

/** Resolves with a function that releases the first free lock among `names`, or with `undefined`. */
async function acquireFreeLock(names) {
  for (const name of navigator.locks ? names : []) {
    const releaseLock = await new Promise((resolve) => {
      navigator.locks.request(name, { ifAvailable: true }, (lock) =>
        lock ? new Promise(resolve) : resolve(),
      );
    });
    if (releaseLock) return releaseLock;
  }
}

/**
 * Calls `onChunk` with each chunk of a stream, once and in order, until its closure. `readChunks` takes the
 * client's `ReadOptions`. Streams with the same `poolName` share `CONNECTIONS_PER_POOL` live connections.
 */
export async function followStream({ name, readChunks, poolName, pollIntervalMs, onChunk }) {
  const channel = new BroadcastChannel(name);
  const poolLockNames = Array.from({ length: CONNECTIONS_PER_POOL }, (_, index) => `${poolName}/${index}`);
  let offset;
  let isClosed = false;
  let endWait = () => {};

  /** Returns whether `chunk` continues at this tab's offset. */
  function applyChunk(startOffset, chunk) {
    if (isClosed || startOffset !== offset) return false;
    offset = chunk.offset;
    isClosed = chunk.closeReason !== undefined;
    onChunk(chunk);
    return true;
  }

  async function readFromCluster(live) {
    let startOffset = offset;
    for await (const chunk of readChunks({ offset, live })) {
      // A broadcast has overtaken this read.
      if (!applyChunk(startOffset, chunk)) return;
      if (chunk.data.length > 0 || chunk.closeReason) channel.postMessage({ startOffset, chunk });
      startOffset = chunk.offset;
    }
  }

  /** Returns whether this tab could open the stream's live connection. */
  async function readLive() {
    const releaseStream = await acquireFreeLock([name]);
    const releaseConnection = releaseStream && (await acquireFreeLock(poolLockNames));
    try {
      if (releaseConnection) await readFromCluster(true);
      return releaseConnection !== undefined;
    } finally {
      releaseConnection?.();
      releaseStream?.();
    }
  }

  /** Resolves with whether a broadcast has advanced the offset before the next poll is due. */
  function waitForBroadcast() {
    return new Promise((resolve) => {
      endWait = resolve;
      setTimeout(resolve, pollIntervalMs, false);
    });
  }

  // After a missed broadcast, this tab polls at once. Offset tokens sort like their positions.
  channel.onmessage = ({ data: { startOffset, chunk } }) => {
    if (chunk && applyChunk(startOffset, chunk)) endWait(true);
    else if (!chunk || chunk.offset > offset) endWait(false);
  };
  try {
    while (!isClosed) {
      if (await readLive()) continue;
      await readFromCluster(false);
      while (!isClosed && (await waitForBroadcast()));
    }
  } finally {
    channel.close();
  }
}

/** Makes the tabs that poll the stream `name` read it now. */
export function requestPoll(name) {
  const channel = new BroadcastChannel(name);
  channel.postMessage({});
  channel.close();
}
