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
  const requestValue = () => {
    try {
      Promise.resolve(iterator.next()).then(addValue, onError);
    } catch (error) {
      onError(error);
    }
  };
  const addValue = (result: IteratorResult<T>) => {
    try {
      if (result.done) return onEnd();
      sequence.addValue(result.value, true);
    } catch (error) {
      return endSource(error);
    }
    return sequence.hasCapacity() ? requestValue() : sequence.waitForCapacity().then(requestValue, endSource);
  };
  requestValue();
}
