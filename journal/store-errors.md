# What the object store refuses

An independent tester (a model) put a proxy between the nodes and the store, and found three faults.

| The store | Effect |
|---|---|
| Answers create-only PUTs with 501 | `cluster init` and status looked healthy. A later clean restart beside a dead node left all groups unavailable |
| Answers GETs with 403 `InvalidObjectState` | Reads got "the object store is unreachable", and no log or status named the cause |
| Allows 60 requests a second | The cluster kept sending about 350 |

## Testing features

| Option | Verdict |
|---|---|
| A warning in `cluster init` | The fault shows months later, in a recovery |
| A test at each start | Would stop existing clusters, and make every start depend on more requests |
| `cluster init` fails | Chosen. A restore skips the test, because the data is already in that store |

## One wrapper for all requests

Claims, heartbeats and recovery records use the store directly, and not through `Bucket`. So `MonitoredStore` wraps the client itself, where it sees every request.
It does not see a timeout, which is the caller's: a dropped request looks like a hedge that has lost.

## Slowing down

| Option | Verdict |
|---|---|
| Longer backoff in each caller | Each of thousands of groups and readers backs off alone, so the sum stays high |
| Fail a share of the requests locally | An upload with four checks would rarely finish |
| An interval between requests, which shrinks with each success | Recovery from 500 ms would take about 25 s, by calculation |
| An interval that doubles with a refusal, and halves each second | Chosen. It settles at about one refusal a second, and ends within 13 s of the last |

Each method has its own interval, so that cold reads cannot delay uploads. A request that would wait for over a second fails at once.
In the unit test, a store that accepts 60 of 350 requests a second gets over 55 a second, and refuses fewer than 2. No real provider was tested.

[One unreadable object](bugs/one-unreadable-object-throttles-all-reads.md) then slowed down all reads of its node. So up to eight refused objects have intervals of their own, and only
their first refusal counts for the method. Without that limit, a real rate limit would cost a refusal a second for each object in use.

## Rules in detail

The [manual](../docs/deployment.md#the-bucket) leaves out these details.

`cluster init` first tests that the store and the credentials allow PUT, create-only PUT (`If-None-Match: *`), HEAD of a missing key, LIST
and bulk DELETE, and names the first that fails. For a store without bulk deletions, set `object_store.use_ambient_credentials` and
`AWS_DISABLE_BULK_DELETE=true`. Do not move objects to an archive class that needs a restore before a GET.

`cluster status` shows a node's last error from the store for five minutes, and the node logs one every 10 s at most. After `SlowDown`, `ServerBusy`
or a 429, a node spaces out its requests of that method until the store refuses only about one a second. Repeated refusals of up to eight objects slow down only
the requests for those. MinIO's `SlowDownRead` and `SlowDownWrite` report a lost quorum, and slow down nothing.

Every request has the `User-Agent` `tailwater/VERSION`. With ambient credentials, `AWS_USER_AGENT` replaces it.
