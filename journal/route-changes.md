# The route map as changes

## Problem

Every routing client polls `/v1/routes` once a second. Any change of a leader or of a node's readiness made all of them fetch and parse the whole map, at the moment of a failure.

## Options

| Option | Verdict |
|---|---|
| The coordinator's change counter as the version | A node overrides its own readiness and merges the cluster map, so equal counters do not mean equal maps |
| A stream of events | A connection for each client, and new failure handling in three libraries |
| Changes relative to `If-None-Match` alone | Older clients would get a body that they cannot read, and a cache could store it as the map |
| **`?since=ETAG`, where the tag is a hash of the content** | Chosen. Any node that has had the same map can answer, so it works behind a load balancer. An older server ignores it |

A worker remembers its last 32 maps, also those that nobody has polled, and encodes each answer once.

## Result

One run with 12 nodes and 3,072 groups, in which one node was killed and each poll went to another node: the whole map had 7,972 B, and the two
answers with changes 2,409 B and 125 B. The whole map grows with the nodes, to about 100 KB at 1,000 (calculated), while a failure's changes shrink with the groups of one node.

## Next things to try

- Clients still rebuild their table of all groups after each change.
- `tailwater bench` still fetches whole maps.
