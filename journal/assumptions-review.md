# Assumptions about libraries, protocols and the kernel

The code was read against the source of `object_store` 0.14.3 and `lsm-tree` 3.1.14, against the Durable Streams protocol,
and against the manual's own caveats. HTTP framing and kernel behavior were reasoned about, without the RFCs or the kernel's
source at hand. Every finding came from reading; none was seen in a fault run. Each fix has a test.

## What was wrong

| Assumption | Fact | Fix |
|---|---|---|
| Every node uses the cluster's bucket | Only joining nodes were checked. A founder with one seed, a replaced node, or a node that restarted without `object_store.url` used its own directory. Its uploads were committed, and all replicas dropped their copies. | Only the first founder creates `cluster.json`. A data directory must find it once, and again when its settings change. |
| `object_store.endpoint` selects the server | With ambient credentials, `AWS_ENDPOINT_URL_S3` takes precedence over `with_endpoint`. | The setting uses that key. |
| If the first 1,000 listed entries are sorted, they are a page | The local backend lists in directory order. A smaller key after them was skipped, which could end a restore early. | The local bucket sorts its listings. |
| Erasure reaches every file of a local bucket | A crash during a PUT leaves `<key>#1`, which listings omit and DELETE refuses. | A listing removes those older than 10 minutes. |
| An operator can remove what `cluster recover` left | Unreferenced objects of an earlier epoch look like the ones in use. | `tiering.accepted_epoch` |
| No frame follows a lost one on the same connection | The link's task took the overflow error and reset the link under two locks. Another worker could write in between. | Taking the error closes the socket. |

`tiering.accepted_epoch` is a number, not a switch. A switch that was left on would make the next recovery delete the only copy
of a group that started empty.

The check of the bucket could have compared URLs in the peer handshake. Equal `file://` URLs name different directories on
different machines, though, and endpoints may differ for one bucket. Refusing every start without `cluster.json` would
have put a request to the store into each restart. Both were reasoned about, not built.

## What held

| Area | Checked |
|---|---|
| Conditional PUT | S3 sends `If-None-Match` by default, the local backend uses a hard link, and the built-in server implements it. |
| Row store | `Writer::finish` syncs the table and its directory before the manifest names it. A file is removed only after a manifest without it is durable, and by its last reader. Tombstones are dropped only in the oldest run, whose inputs are masked before `next_key`. The merge iterators pass errors on. |
| Direct I/O | Offsets, lengths and addresses are multiples of 4 KiB, every commit still syncs, and `EINVAL` falls back to buffered writes. The disk tests pass on tmpfs; overlayfs was not run. |
| `unsafe` | The allocation cache gives a class one layout on every thread, and its thread-local has no destructor. Prefetches use wrapping arithmetic. The marker's mapping holds only atomics. |
| HTTP | Conflicting lengths, repeated `Transfer-Encoding`, bare LF in chunks, `Expect`, `Content-Length` against DATA, CONTINUATION, windows and GOAWAY. |
| Reading ahead | Pages stay in order, name their incarnation, and stop at a deletion or trim. |

## What remains

- The check of the bucket is skipped if the store does not answer within 2 s, unless the URL has changed. It also passes for a
  stale copy of the bucket.
- `streams.retention` is a setting of each node. A leader applied its own, so one node without the setting removed streams after
  90 days. Heartbeats now carry the value and the longest applies. That needs no stored state and no new command, unlike a
  value in the cluster map, but it does not help if every reachable replica of a group has the wrong value.
- The local backend omits a file whose `stat` fails from its listing, which a restore takes for a missing upload.
- S3 directory buckets list in any order. Paging detects that only if the first 1,000 entries are unsorted. A restore no longer pages
  (`restore_objects_that_are_listed_out_of_order`). The sweep still does, and deletes only listed orphans, so a missed one is only deleted late.
- A server that ignores `If-None-Match` does not keep two concurrent `cluster recover` commands apart.
