# Attributes, `PATCH` and the time of the last update

**Problem.** An independent tester (a model) built a chat sidebar on release 0.2, and needed an index stream beside the listing: entries had no
title and no time, and came only in the order of their names. That index took a second write, and stayed at "generating" after the writer timeout
had closed a response. "Keep this chat" needed a copy under a new name, because no expiry could change.

The decisions landed in 5c143dfb. None of the rejected options was built.

## Where attributes are

| Option | Result |
|---|---|
| In the stream's row | Each checkpoint after an append would rewrite up to 1 KiB more, and the row cache would hold it |
| A row keyed by stream ID | One user's 200 rows would be scattered among the group's, and cost 200 lookups |
| **A row keyed by name** | A listing reads them with one more scan. The stream's row gains a version and a segment |

Apply writes that row and never reads it. The gateway reads the metadata, merges the patch, and proposes the result on the condition that the version is
unchanged. So apply parses no JSON, whose number formats and key order could differ between releases. The price is a second round trip, and a retry when two
patches collide. The same condition makes a late attempt harmless.

A query is planned on the shard and reads the checkpointed rows later, so it can pair an unsaved stream row with newer attributes. Both rows therefore
have the version, and on a mismatch the query takes both from the checkpoint.

## Restore and erasure

A run's descriptor is how a restore learns about a stream, and when runs merge the last one wins. Repeating the attributes in every descriptor would need them
in memory for each append. So only the run that sets them has them, as a prefix that a merge carries forward.

The first design erased attributes only with their stream. That misses a soft-deleted stream, whose runs stay for as long as it has forks, and a title that a user has
replaced because it was sensitive. Each replacement now leaves a tombstone with the old value's segment, and erasure strips every earlier version.

The simulator's scenario `metadata` found one mistake in 700 seeds (seed 318): an interrupted restore applies runs again, which wrote one tombstone twice and
counted its bytes twice, so the group's garbage never reached zero. A restore now ignores a version that it has seen.

## The time of the last update

| Option | Result |
|---|---|
| The row's time of the last append | It is on the service clock, so its wall-clock value drifts with each outage. Keep-alives and postponements move it, and a restore resets it for all streams |
| The entry's wall-clock time | Writes within one millisecond tie, and a new leader's clock can be behind |
| The log index | It is exact, but starts again after a restore, and is no time |
| **Microseconds, at least one more than the group's previous update** | The order is that of the log, and survives a restore. It is stored as a difference from the time of the last append |

There is no index by that time, because each append would move its row. A listing that is newest first scans its prefix, and is refused above 100,000 streams.

## Other decisions

- A forced recovery or a restore can lose patches, after which one version could have two meanings. The version is therefore at least the first stream ID of the epoch,
  and no object has to record it.
- A router caches the expiry of a tailed stream, and renews by it. A change of the expiry ends the subscription, so the existing handling of lost subscriptions covers all its races.
- A client cannot tell its own lost success from another's patch. Treating an equal patch at the previous version as a duplicate would let two clients both increment a
  counter from 5 to 6. So a conditional update reports an unknown outcome, and a plain one repeats the patch.

## Rules in detail

The [manual](../docs/conversations.md) leaves out these details.

A stream's `updated_at` is the time of its creation, or of its last append, closure or `PATCH`. Reads, trims and keep-alives do not
change it. Within a partition key, a later write has a later time, unless the clocks of most replicas have been set back by more than 10 s.
For a stream that was last changed under release 0.2 or earlier, the time is that of its last append on the group's service clock. It is early by that clock's pauses until then.
Converting it to the wall clock at each read made it vary by up to 50 ms, and each later outage moved it forward, even past newer streams.

| Key | A value | `null` |
|---|---|---|
| `attributes` | An object that is merged into the attributes. In it, `null` removes a key. The result may have 1 KiB | Removes all attributes |
| `ttl_seconds` | Replaces the expiry by a `Stream-TTL` | Removes the TTL, if the stream has one |
| `expires_at` | Replaces the expiry by a `Stream-Expires-At` | Removes that time, if the stream has one |

Listings and `GET /v1/metadata/{name}` return the attributes. A fork starts without any. They survive a [restore](../docs/recovery.md#cluster-restore) once they
are uploaded, and [erasure](../docs/tiering.md#erasure) removes those that were replaced or whose stream is gone.

Every `PATCH` restarts a TTL, and none revives a stream that has expired. A stream whose expiry is removed has the cluster's
[retention](../docs/tiering.md#retention), which starts again then, as does a writer timeout. Open tails and downloads renew a new TTL.
A `PUT` confirms the stream only with its current expiry.

A `PATCH` needs a token that allows `write`. It also needs `delete` if the new expiry can remove the stream earlier. For that comparison, a TTL and the retention
count from now. A fixed time in place of either, and the retention in place of a TTL, [always can](bugs/write-token-fixes-expiry.md).

Concurrent patches are applied one after the other, so none loses another's keys. To keep a delayed attempt from undoing a later patch, or to
change a value only if nobody else has, send these headers:

| Header | Source | If it is not the current one |
|---|---|---|
| `Stream-Incarnation` | The [lookup](../docs/http-api.md#incarnations), or `incarnation` in a listing | 410 `stream_recreated` |
| `Stream-Metadata-Version` | The lookup, the last `PATCH`, or `metadata_version` in a listing | 412 `stale_metadata_version` |

The version is opaque. Each `PATCH`, forced recovery and restore changes it, and appends do not. After an attempt with an unknown outcome, a 412
can also mean that this attempt has succeeded.

Tailwater's clients always send both headers. Their plain update repeats the patch with the new version after a 412, so a lost answer can
make them apply it twice during the call. Their conditional update applies it at most once.

| | Rust | Python | TypeScript |
|---|---|---|---|
| List newest first | `Client::list_newest_streams` | `client.list_newest_streams(prefix, limit=)` | `client.listNewestStreams(prefix, { limit })` |
| Read one stream's entry | `Stream::get_entry` | `stream.get_metadata()` | `stream.getEntry()` |
| Update | `Stream::update_metadata` | `stream.update_metadata(patch)` | `stream.updateMetadata(patch)` |
| Conditional update | `Stream::update_metadata_if_unchanged` | `stream.update_metadata(patch, if_unchanged=)` | `stream.updateMetadata(patch, { ifUnchanged })` |
| Delete a user | `Client::list_purgeable_streams`, `Stream::purge` | `client.purge_prefix(prefix)` | `client.purgePrefix(prefix)` |
