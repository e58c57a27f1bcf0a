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

## Rules in detail

The [manual](../docs/http-api.md#routing) leaves out these details.

A successful stream response names the leader, or the answering node if the leader is unready.
A line of a batch has `stream-route` only if its item was forwarded to a ready leader. Tailwater's clients use the node that a write's result names, until a poll changes the leader of that group.
`Stream-Preferred-Endpoint` is its `http.advertise`, for tokens that allow `routes`. `Stream-Route` is a key such as
`n3`, which reveals no address. Give browsers the stream's URL with `?route=KEY`, and let a
[load balancer](../deploy/haproxy/haproxy.cfg) map it to the node.

A stream's leader is `leaders[XXH3-64(key) % group_count]`, with seed 0. The key is the decoded name in UTF-8, through the
first occurrence of `partition_delimiter` if that is not `null` and [the name contains it](../docs/conversations.md). If that node is
unready or fails, use a ready one of its `peers`, and otherwise any ready node. Peers share groups with it, so they forward in packets that they send anyway, and
one of them will be the next leader. Do not leave a silent leader sooner than after about 700 ms: no other node can complete its requests before an
[election](../docs/architecture.md#placement-and-failure-detection), and forwarding them slows a busy cluster further. The map lags by about 0.5 s with up to 200 nodes, and does not change while the
metadata group has no leader.

The whole map has about 140 KB with 1,000 nodes. To get only its changes, also pass your map's `ETag` as `?since=`, as Tailwater's
clients do. Replace or add each changed node by its `id`, and set the leader of each listed group:

```json
{"changed_nodes": [{"id": 3, "url": "http://10.0.0.3:4437", "zone": "c", "ready": false, "route": "n3", "peers": [1, 2]}],
 "changed_leaders": [[2, 1], [5, 2]]}
```

The response's `ETag` names the result. You still get the whole map if yours is not among the node's last 32, if a node has been
removed, or if it is shorter.
