import type { AppendSequence } from "./append-sequence.js";
import type { CloseReason } from "./protocol.js";

/** The return value of a generator that chooses the close reason of `pipeFrom`. */
export class SourceEnd {
  constructor(readonly closeReason: CloseReason) {}
}

async function* iterateAsynchronously<T>(source: Iterable<T>): AsyncGenerator<T> {
  for await (const value of source) yield value;
}

export function getAsyncIterator<T>(source: AsyncIterable<T> | Iterable<T>): AsyncIterator<T> {
  return (
    (source as AsyncIterable<T>)[Symbol.asyncIterator]?.() ?? iterateAsynchronously(source as Iterable<T>)
  );
}

/**
 * Adds each value of `source` when `sequence` has capacity. It behaves like a `for await` loop, which would
 * allocate more for each value. See journal/typescript-batching.md.
 */
export function submitValues<T>(
  source: AsyncIterable<T> | Iterable<T>,
  sequence: AppendSequence<T>,
): Promise<CloseReason | undefined> {
  return new Promise((resolve, reject) => pumpValues(getAsyncIterator(source), sequence, resolve, reject));
}

function requestValue<T>(
  iterator: AsyncIterator<T>,
  onResult: (result: IteratorResult<T>) => void,
  onError: (error: unknown) => void,
): void {
  try {
    Promise.resolve(iterator.next()).then(onResult, onError);
  } catch (error) {
    onError(error);
  }
}

function pumpValues<T>(
  iterator: AsyncIterator<T>,
  sequence: AppendSequence<T>,
  onEnd: (closeReason: CloseReason | undefined) => void,
  onError: (error: unknown) => void,
): void {
  const endSource = async (error: unknown) => {
    try {
      await iterator.return?.();
    } catch {
      // `error` is the cause, so it takes precedence.
    }
    onError(error);
  };
  const resumeSource = () => requestValue(iterator, addValue, onError);
  const addValue = (result: IteratorResult<T>): unknown => {
    try {
      if (result.done) return onEnd(result.value instanceof SourceEnd ? result.value.closeReason : undefined);
      sequence.addValue(result.value, true);
    } catch (error) {
      return endSource(error);
    }
    if (sequence.hasCapacity()) return requestValue(iterator, addValue, onError);
    return sequence.waitForCapacity().then(resumeSource, endSource);
  };
  resumeSource();
}
