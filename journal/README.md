# Journal

Each entry covers one design decision: the problem, the options with their measurements, and what failed. An entry
describes the system at the time of its decision. The [manual](../README.md#documentation) describes it as it is.
Some entries end with "Rules in detail": the current rules for rare cases, which the manual leaves out.

## Replication

| Entry | Topic |
|---|---|
| [Raft core](raft-core.md) | Why the Raft core is not raft-rs, and its cost for each entry |
| [Failure cases](failure-cases.md) | How similar systems have failed, the test for each, and the fault runs of release 0.1 |
| [Voter identity](voter-identity.md) | Generations, two processes with one ID, and the claim of a clean stop |
| [Reads at replicas](replica-reads.md) | Read indexes, when a follower applies for its tails, and when it drops them |
| [Follower commits](follower-commits.md) | The rejected design in which a follower commits by itself, and the two guarantees that it broke |
| [Restart protocol](restart-protocol.md) | Voting after an old or empty disk; the model checks and the holes that were found |
| [Cluster founding](cluster-founding.md) | Telling a new cluster from a replaced disk |
| [Cells](cells.md) | Spreading a failed node's leaders, with few peers for each node |
| [Triples](triples.md) | Two peers for each node: repairs, migration and leader weights |
| [Planner timers](planner-timers.md) | How a new coordinator continues the repair timeout |
| [Placement](placement.md) | The metadata group, and how replicas and leaders are assigned |
| [Membership runs](membership-runs.md) | Growth, shrinking and repair under load, and clusters of up to 984 machines |
| [Partial partitions](partial-partitions.md) | Relaying through a third node |
| [Disk repair](disk-repair.md) | Repairing damaged files from peers |
| [Row salvage](row-salvage.md) | Keeping the intact groups of a corrupt row store, and when a quarantine is deleted |
| [Delta snapshots](delta-snapshots.md) | Catch-up that sends only the changed rows |
| [Catch-up](catch-up.md) | Catching up with a group that overwrites its log during each snapshot, and repairs under load or over slow links |
| [Replica copies](replica-copies.md) | Snapshots as sorted tables, their pacing, and the estimates in the status |
| [Forced recovery](forced-recovery.md) | A new quorum that gives no offset two meanings |
| [Copied directories](copied-directories.md) | Fingerprints of the directory and the bucket, and the one trust function |
| [Restores in place](restores-in-place.md) | Change times reveal a backup that is written over its source |
| [Outdated state](outdated-state.md) | A new epoch for every acceptance of outdated disks, and the faults that the swarm found in it |
| [Kept entries](kept-entries.md) | Which uncommitted entries a recovery keeps, and which cases are indistinguishable |
| [Replica verdicts](replica-verdicts.md) | One saved verdict for votes, `recover` and `trust-disk`, and its model |
| [Copy before erasure](copy-before-erasure.md) | Keeping fenced replicas until a snapshot of the new epoch replaces them |
| [Version gate](version-gate.md) | Cluster versions, their activation, and the startup probe |
| [Rolling upgrade](rolling-upgrade.md) | The baseline commit, the test with two real binaries, and golden layouts |
| [State checksums](state-checksums.md) | How replicas compare their state, its cost, and what it does not detect |
| [Data checksums](data-checksums.md) | Verifying stream bytes from apply to the bucket |

## Local storage

| Entry | Topic |
|---|---|
| [Write-ahead log](wal.md) | The cost of a group commit, and telling a torn write from damage |
| [Checkpoints](checkpoints.md) | Moving all groups' bytes and rows out of memory and the WAL |
| [Row store](row-store.md) | The embedded key-value store, its compaction and its erasure |
| [Parity in row tables](row-table-parity.md) | Repairing one damaged page without a peer |
| [Many active streams](many-active-streams.md) | The table format, loads on the worker, and the missed goal |
| [Index layout](index-layout.md) | The rows of a stream, and the cost of applying an append |
| [Client budgets and the scheduler](client-budgets.md) | Backpressure for heavy clients, and what it costs them |
| [Memory budget](memory-budget.md) | Holding the resident size within `node.memory_budget` |
| [Segment format](segment-format.md) | Block size and compression of fragments and objects |
| [Full disks](full-disks.md) | The reserve and its division, dropped key ranges, and placement by space |

## Object storage

| Entry | Topic |
|---|---|
| [Tiering order](tiering-order.md) | The order of upload, commit, trim and deletion |
| [Tiering model](tiering-model.md) | The exhaustive model of that order |
| [Erasure plans](erasure-plans.md) | How erasure keeps up with little memory |
| [Compaction policy](compaction-policy.md) | When to flush, merge and erase, and what it costs |
| [Directory check](directory-check.md) | Old directories that no other voter can refuse, and which copies no protocol can detect |
| [Serving permit](serving-permit.md) | Why a cluster checks the bucket after a power loss, before it answers |
| [Bucket ownership](bucket-ownership.md) | Wrong buckets, and copies of a cluster on the original's bucket |
| [Restore](restore.md) | Telling live objects from late, abandoned and missing ones |
| [Mass expiry](mass-expiry.md) | How fast a backlog of expired streams is removed |
| [Expiry follows the state](expiry-follows-state.md) | Punctual expiry of archived streams, without a periodic pass |
| [Receipt lookups](receipt-lookups.md) | The cost of resending a stored batch |
| [The store stall](store-stall.md) | Ten minutes without the store, on one machine |
| [Cold reads](cold-reads.md) | Caches, shared fetches, hedged GETs, and an outage of the store |
| [Store errors](store-errors.md) | Testing the store at the start, showing its last error, and slowing down on request |
| [Retained segments](retained-segments.md) | Keeping the last copy of a lost object's bytes |
| [Row archive](row-archive.md) | Moving the rows of idle streams to the bucket: the model, the tables, and what remains |
| [Read admission](read-admission.md) | Queues instead of polling for reads, the request context, and fairness |
| [Waits for the bucket](cold-waits.md) | Keeping requests that wait for the store from starving the others |
| [Background pacing](background-pacing.md) | One pacer for replica copies, backlog uploads and merges |

## Requests

| Entry | Topic |
|---|---|
| [HTTP gateway](http-gateway.md) | JSON message boundaries, shared SSE frames and timeouts |
| [HTTP connections](http-connections.md) | Why client connections do not use hyper |
| [Batch endpoint](batch-endpoint.md) | Appends to many streams in one request |
| [Fan-out](fan-out.md) | Waking many readers without delaying other streams |
| [Large reads](large-reads.md) | Reading ahead, and the other gaps that timing every feature showed |
| [Reads from the end](reads-from-the-end.md) | The backward scan, and compression of catch-up reads |
| [Many tails](many-tails.md) | The events and the scheduling of many tails in one response |
| [TTL holds](ttl-holds.md) | How a tail keeps its stream across faults of its node and of the leader |
| [Partition keys](partition-keys.md) | Listing one user's streams with one query, and the share of other listings |
| [Stream metadata](stream-metadata.md) | Where attributes are stored, their erasure, and the time of the last update |
| [Feeds](feeds.md) | Outboxes, gaps and the registry of feeds |
| [TypeScript readers](typescript-readers.md) | Pages, the fallback to long-poll, and shared responses |
| [Overload](overload.md) | When to refuse writes and whose, and the collapse after an outage |
| [Routing and tails](routing-and-tails.md) | Retries through elections, and shared subscriptions |
| [Replica routing](replica-routing.md) | Which replica serves a read, the fallback to the leader, and subscriptions that move |
| [Receipt cache](receipt-cache.md) | Answering recent retries from memory |
| [Peer connections](peer-connections.md) | Shared connections and paced writes in a large cluster |
| [CPU per append](cpu-per-append.md) | Cache misses, compression and allocation on the append path; one hot stream |
| [Build settings](build-settings.md) | Profile-guided optimization, fat LTO, jemalloc and the allocation cache |
| [Follower bursts](follower-bursts.md) | What set the p99 of a small cluster, and why it was not the checkpoints |
| [Worker pacing](worker-pacing.md) | Batching in a worker's cycle, and the causes of slow requests |
| [Admission tick](admission-tick.md) | One batching tick for a node, and what limits the peak |
| [Write delay](write-delay.md) | One rule for when to write to a socket, short cycles, and polling |
| [Flow control](flow-control.md) | Credit from leaders in place of shedding |
| [Request permits](request-permits.md) | Charging every request its real memory, and the flood test |
| [Proposal permits](proposal-permits.md) | Why no path can exceed the WAL's batch limit |
| [Query cost](query-cost.md) | Listings that cost what they return, and their cancellation |
| [Fairness in an overload](overload-fairness.md) | A bounded backlog, a light client beside it, and large appends |
| [Fairness between writers](writer-fairness.md) | A flood on thousands of connections, and clients that share an address |
| [Shares of the hot budget](hot-budget-shares.md) | Which streams are refused first in a stall |
| [Throughput in an overload](overload-throughput.md) | Retries, session tags and held refusals beyond the capacity |
| [Node health](health.md) | Detecting and ejecting a slow node |
| [Leader weights](leader-weights.md) | Fewer leaderships for a moderately slow node |
| [Leadership moves](leadership-moves.md) | The cost of one move, of a zone's stop and of its power loss, and whether moves help |
| [Pacing catch-up](catch-up-pacing.md) | A returning node that does not saturate its peers |
| [Peer compression](peer-compression.md) | Compressing links between zones, and when it pauses |
| [Small machines](small-machines.md) | Long cycles under CPU pressure, and the runs on 96 machines with ordinary names |
| [The tail on small machines](tail-on-small-machines.md) | Failover, compression and leader weights on 48 and 96 machines |
| [The waits of the peak](peer-turns.md) | Where an append waits on two-core machines, and why peers take turns |
| [Split roles of workers](worker-roles.md) | One worker for groups and peers, and one for clients |
| [CPU time at the peak](cpu-at-the-peak.md) | The fixed cost of a cycle, uncompressed checkpoints, and what the build gains |
| [Forwarding grid](forwarding-grid.md) | Bounding the peer sockets of large clusters |
| [Route changes](route-changes.md) | Sending the route map as changes |
| [Stored read cost](stored-read-cost.md) | The CPU time of hot and cold reads, and prefetching for cold scans |
| [Mass resume](mass-resume.md) | The token queue, TLS tickets, and the shares of tails and gzip |
| [Resume tickets](resume-tickets.md) | Reconnecting without a signature check, why the watches stay, and a gate for idle readers that did not help |
| [Pacing reconnections](paced-reconnections.md) | How a stopping or slow node ends its tails, and a failure at full size |
| [Planned stops](planned-stops.md) | Leading until the tails have left, where they go, and when a cluster has settled |
| [Admitting reconnecting readers](reader-admission.md) | Verifying the tokens of active readers first, and what an unverified request may cause |
| [Cluster settings](cluster-settings.md) | Why overrides live in the cluster map |
| [Cluster top](cluster-top.md) | Finding the busiest streams by sampling on request |
| [Forks](forks.md) | Forks across groups, listing and writer timeouts |
| [Service clock](service-clock.md) | Inactivity timers that ignore outages and wall-clock steps |
| [Delay watermarks](delay-watermarks.md) | Holding timers until the reports of a congested node have arrived |
| [Tokens and TLS](access.md) | The cost of verifying tokens, and fuzzing |
| [Fuzzing](fuzzing.md) | An hour for each hand-written parser, with executions and coverage |
| [Reachable panics](reachable-panics.md) | The search for panics that input or load can reach |
| [Client libraries](client-libraries.md) | Why there are TypeScript and Python clients beside the official ones |
| [TypeScript batching](typescript-batching.md) | Thousands of conversations in one Node.js process |
| [Python client](python-client.md) | The HTTP library, and batching under chat load |
| [Safe defaults](safe-defaults.md) | The barrier that a restarted producer sends by itself, and verdicts on eleven other caveats |
| [Safe defaults in TypeScript](safe-defaults-typescript.md) | Client tools after a reload, and stopped answers |
| [Review of the clients](client-review.md) | A collapse after overload, lost tool outputs, and the official proxy's tests |
| [Append barrier](append-barrier.md) | Ending abandoned appends, the alternatives and the costs |
| [Request IDs](request-ids.md) | Recognizing a repeated patch, and two producers that claim one epoch |
| [AI SDK resumption](ai-sdk-resumption.md) | Resuming a response as a send |
| [Load balancer](load-balancer.md) | SSE delay, dead nodes' tails, and reserved connections |

## Testing and measurement

| Entry | Topic |
|---|---|
| [Baseline](baseline.md) | The figures of the first complete version |
| [The peak with release 0.1](peak-of-release-0.1.md) | Thirty minutes on 12 machines with faults, and other cluster sizes |
| [The peak with routed clients](peak-with-routing.md) | Five minutes beside release 0.1, thirty with faults, and other cluster sizes |
| [The peak with faults](peak-with-faults.md) | Thirty minutes on 48 small machines: a collapse, its three causes, and a second run |
| [The peak of release 0.4](peak-of-release-0.4.md) | Where the time goes after peers take turns, restarts and single requests beside 0.3, and the missed goals |
| [The peak with faults, in release 0.4](peak-with-faults-of-release-0.4.md) | Thirty minutes on 48 machines, with whole zones restarting |
| [The restart and a zone's loss at the peak](restart-at-the-peak.md) | Planned stops, tails at replicas, tickets and triples on 48 machines, beside release 0.4 |
| [Time profile](time-profile.md) | Where the time goes at the peak of release 0.3, in a rolling restart, and with single requests |
| [Time profile of release 0.4](time-profile-of-release-0.4.md) | The peak beside a program that only moves and syncs its bytes, with triples, on 168 machines and in a restart |
| [Three small nodes](small-cluster-runs.md) | Every run of the small cluster, with its target |
| [Comparison with peers](comparison-with-peers.md) | Tailwater, NATS JetStream, Valkey, Ursula and Electric's server on the same machine |
| [Cost of release 0.3](cost-of-release-0.3.md) | The small cluster beside release 0.2 and the first version, and where the added CPU time goes |
| [Cost of release 0.4](cost-of-release-0.4.md) | Its fixes beside release 0.3, on three small nodes |
| [Cost of reads at replicas](cost-of-replica-reads.md) | The small cluster, restarts and a power loss, beside release 0.4 |
| [Capacity and cost](cost-model.md) | Unit costs, 20 million streams, heavy clients, and the price of a large service |
| [Latency benchmark](latency-benchmark.md) | A slow node on one machine, and how clients leave a silent one |
| [Load generator](load-generator.md) | An HTTP client that costs less than the server |
| [Object-store server](object-server.md) | The S3 server for development and fault tests |
| [Simulator](simulator.md) | Its design, and which check catches which planted bug |
| [Checking reads at replicas](replica-read-models.md) | The models, the simulator's invariants, and the wrong variants that each refutes |
| [Bugs](bugs) | One file for each bug: its finder, symptom, cause, fix, cost and test |
| [Cost of the fixes](cost-of-fixes.md) | Latency before and after those fixes |
| [Bugs found by simulation](bugs-found-by-simulation.md) | Symptoms, causes and fixes |
| [Bugs found by fault tests](bugs-found-by-fault-tests.md) | The same for real processes |
| [A second check of the promises](promise-check.md) | Each promise with its result, and the defects that the check detects |
| [Checking the promises at followers](promise-check-of-replica-reads.md) | Reads and tails at every replica under faults, planted bugs, tickets and draining stops |
| [Review of identity and ownership](identity-review.md) | Operator mistakes on real processes: what held, and what was fixed |
| [Changes to fault tests](test-changes.md) | Whether each changed test is as strict as before |
| [Phases of a node](node-phases.md) | Why `Node` became three phases and twenty services, and how its behaviour was compared |
| [Review of the structure](structure-review.md) | The path from the README to an append, one structural fault, and the duplicates that were removed or stay |
| [Assumptions](assumptions-review.md) | What the code assumed about its libraries and the bucket, and where that was wrong |
| [Concurrent CI](concurrent-ci.md) | Suites in namespaces, the test launchers, and directed scenarios for rare paths |
