/** Values that outlast a reload of the tab. The storage may be absent, disabled or full. */

/** Removes `key` if `value` is `undefined`. */
export function saveTabValue(key: string, value: unknown): void {
  try {
    if (value === undefined) sessionStorage.removeItem(key);
    else sessionStorage.setItem(key, JSON.stringify(value));
  } catch {
    // A resumption then works as on another device.
  }
}

export function loadTabValue<T>(key: string): T | undefined {
  try {
    return JSON.parse(sessionStorage.getItem(key) ?? "null") ?? undefined;
  } catch {
    return undefined;
  }
}
