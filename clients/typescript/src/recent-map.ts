/** A map that keeps only the `maxSize` entries that `setValue` has set last. */
export class RecentMap<K, V> extends Map<K, V> {
  constructor(private readonly maxSize: number) {
    super();
  }

  setValue(key: K, value: V): V {
    this.delete(key);
    this.set(key, value);
    if (this.size > this.maxSize) this.delete(this.keys().next().value as K);
    return value;
  }
}
