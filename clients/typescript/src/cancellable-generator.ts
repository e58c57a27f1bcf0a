/**
 * A native generator queues `return` behind a pending `next`, which on an idle stream never settles. Streams and web
 * frameworks call only `return` when their consumer disconnects, so the reader's connection would stay open.
 */

import { CAN_SHARE_WORK } from "./runtime.js";
import { Abortable, getAbortReason } from "./signals.js";

interface Source<S, T> {
  /** Must release its resources when `signal` aborts, also while it is suspended. */
  readValues(signal: AbortSignal): AsyncIterable<S>;
  mapValue(value: S): T;
  /** Returns a function that is called once when the generator has ended, for any reason. */
  onStart: (() => () => void) | undefined;
}

/** The abort reason of a generator that its consumer has ended or dropped. It is never thrown to the consumer. */
const END_REASON = new Error("the reader has ended");

/** It must not refer to its generator, which could then not be collected. */
class GeneratorScope extends Abortable {
  isWaiting = false;
}

/** React Native has no `FinalizationRegistry`, and Cloudflare's runtime refuses I/O in its callbacks. */
const droppedGenerators =
  globalThis.FinalizationRegistry && CAN_SHARE_WORK
    ? new FinalizationRegistry<GeneratorScope>((scope) => scope.abort(END_REASON))
    : undefined;

async function* generateValues<S, T>(
  { readValues, mapValue, onStart }: Source<S, T>,
  scope: GeneratorScope,
  callerSignal: AbortSignal | undefined,
): AsyncGenerator<T> {
  const forwardAbort = () => scope.abort(getAbortReason(callerSignal));
  if (callerSignal?.aborted) forwardAbort();
  callerSignal?.addEventListener("abort", forwardAbort);
  scope.addAbortHandler(() => callerSignal?.removeEventListener("abort", forwardAbort));
  if (onStart) scope.addAbortHandler(onStart());
  try {
    scope.isWaiting = true;
    for await (const value of readValues(scope.signal)) {
      scope.isWaiting = false;
      yield mapValue(value);
      scope.isWaiting = true;
    }
  } catch (error) {
    if (error !== END_REASON) throw error;
  } finally {
    scope.abort(END_REASON);
  }
}

/** Returns a generator whose `return` and `throw` end a pending `next`, and whose collection releases `source`. */
export function createCancellableGenerator<S, T>(
  source: Source<S, T>,
  callerSignal: AbortSignal | undefined,
): AsyncGenerator<T> {
  const scope = new GeneratorScope();
  const generator = generateValues(source, scope, callerSignal);
  for (const methodName of ["return", "throw"] as const) {
    const method = generator[methodName].bind(generator);
    generator[methodName] = (value) => {
      if (scope.isWaiting) scope.abort(END_REASON);
      return method(value);
    };
  }
  droppedGenerators?.register(generator, scope);
  return generator;
}
