import type { AppendSequence } from "./append-sequence.js";

async function* iterateAsynchronously<T>(source: Iterable<T>): AsyncGenerator<T> {
  for await (const value of source) yield value;
}

/**
 * Adds each value of `source` when `sequence` has capacity. It behaves like a `for await` loop, which would
 * allocate more for each value. See journal/typescript-batching.md.
 */
export function submitValues<T>(
  source: AsyncIterable<T> | Iterable<T>,
  sequence: AppendSequence<T>,
): Promise<void> {
  return new Promise((resolve, reject) => {
    const iterator =
      (source as AsyncIterable<T>)[Symbol.asyncIterator]?.() ?? iterateAsynchronously(source as Iterable<T>);
    pumpValues(iterator, sequence, resolve, reject);
  });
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
  onEnd: () => void,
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
      if (result.done) return onEnd();
      sequence.addValue(result.value, true);
    } catch (error) {
      return endSource(error);
    }
    if (sequence.hasCapacity()) return requestValue(iterator, addValue, onError);
    return sequence.waitForCapacity().then(resumeSource, endSource);
  };
  resumeSource();
}
