const EMPTY_SET: ReadonlySet<never> = new Set();

/** A set of values for each key. A key without values takes no memory. */
export class SetMap<K, V> {
  readonly #sets = new Map<K, Set<V>>();

  getKeys(): K[] {
    return [...this.#sets.keys()];
  }

  getValues(key: K): ReadonlySet<V> {
    return this.#sets.get(key) ?? EMPTY_SET;
  }

  addValue(key: K, value: V): void {
    this.#sets.set(key, (this.#sets.get(key) ?? new Set<V>()).add(value));
  }

  deleteValue(key: K, value: V): void {
    const values = this.#sets.get(key);
    if (values?.delete(value) && values.size === 0) this.#sets.delete(key);
  }
}
