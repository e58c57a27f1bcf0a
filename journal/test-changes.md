# Changes to fault tests

A fault test that fails calls for a fix of the system. If the test itself is wrong, its replacement must be as strict. A
model that wrote none of the changes below compared each with its predecessor and with the documented promise. The
verdicts come from reading the code and the history, unless a row gives figures. Changes marked * were made before the
test's first commit, so only the result could be checked.

## Strictness was lost, and is restored

| Change | What was lost | Now |
|---|---|---|
| `reject_oversized_requests` stopped half-closing its socket* | It hid a defect: the first HTTP server abandoned a request after a half-close. That was fixed later, but the test stayed | Each request is sent with and without a half-close |
| The harness skips `/readyz` on a drained node | Correct, because a drained node is unready by design. But a run that ended with one never checked that node's recovery | The final check undrains it first, and it must become ready |
| The snapshot catch-up test ends the store outage before its last step | Nothing showed that the caught-up node completes a quorum while the store is down | That step runs during the outage as well |
| The placement test allowed 8 leaders of deviation for each worker, instead of 10% and at least 5 | It hid real imbalance: 8 of 32 leaders with 6 nodes of 16 workers | The founding placement was fixed, and the test allows 1 |
| The simulator excused every `Corrupt` answer once any file was damaged (`fd60465`) | A damaged leader answered 500 while its intact peers were down | A damaged file excuses nothing, and that leader answers 503 |
| The promise check accepted 408, and waited for full replication before its deletions (`7ab1eab`) | Its clients never stall an upload, and the erasure deadline has no such condition | Both are removed |

## As strict as before

| Change | Why |
|---|---|
| The `forks` scenario accepts an absent stream after the retention period | The test was wrong: about 9% of seeds draw a retention of 2 to 10 s. The period counts from the first request, which precedes the creation, and other seeds are unaffected. Bytes and pins are still checked |
| The bound without a quorum went from 11 s to 20.1 s* | 11 s matched no setting or promise. The bound is the documented 20 s plus one 100 ms timer step, on simulated time, and is below the promised 30 s |
| The promise check searches for either of two adjacent samples of a canary | Stricter. A WAL sector boundary could split the single sample, which hid the bytes and failed the check that a hot stream is found |
| Invariants decode relayed messages | Stricter. A relayed message is checked once, as its origin's. Otherwise it would escape every Raft invariant |
| Vote refusals are exempt from the rejoin invariant with one replica | A sole voter rejoins without a message, so the checker cannot see it. A refusal forms no quorum. Grants and append responses are still checked, as is everything with 3 or 5 replicas |
| The simulated `fan-out` turns leader balancing off | The check, that no term changes, is unchanged, and a deliberate transfer is not the fault that it looks for. The harness's `fan-out` keeps balancing on and counts campaigns |
| The harness reboots no machine while a lost voter is being removed | One dead voter plus one reboot stops a group by design, so the run demanded what is not promised. Other faults still hit removals, and the tests of `cluster recover` cover groups without a quorum |
| The load generator has 10 s instead of 3 s for setup | Only setup is longer. The fault still comes 4 s into the same 8 s of load |
| The swarm's lasting outage takes a damaged node first (seed 322) | That seed had two faulty replicas of three, which is outside the fault model. The outage still covers a whole minority, with the same 15 s limit. The price: a dead node beside another's undetected damage is not tested for availability |
| A missing or truncated hot file no longer fails `open` | The product now repairs it. The test requires that the scrub reports the group, and that reads fail |
| A rollback to a current copy of the disk requires no rejoin | Such a copy has lost nothing |
| `serve_and_fail_over_without_metadata_group` stops 2 of 5 nodes instead of 3 of 6 | With the present placement the old test fails its own precondition, because no surviving group has to fail over. The metadata group still loses its quorum, and the assertions are the same |
| The simulator's orphan check covers only the running cluster's prefix | A restore only reads the lost cluster's prefix |

## The fork check accepts 409 after a close

A run of `random` reported that the fork of an existing stream was refused. Four `PUT`s had waited 13-16 s at a node that was
cut off. Meanwhile the fork was created through another node and closed, and the protocol requires 409 for a `PUT` on a
closed stream, so the check was wrong. It now accepts that answer only after a close that was not refused. A second model
reviewed the change and asked for that last condition. A close with an unknown outcome no longer excuses the 409 if a later
request finds the fork open.

## Changes from `8b46a47` to `f2d223f`

A model that wrote none of them read the difference of every test, the harness and the simulator.

### Weaker, and restored

| Change | What was lost | Now |
|---|---|---|
| `fan-out` accepted campaigns if a worker, or the harness, waited 300 ms for a CPU in a sample of 500 ms | One such sample at any time excused any number of campaigns, also if the server's own threads caused the wait | No campaign is accepted, and the wait is only printed. Two runs at a load average above 50 on 32 cores had none; in one, a wait of 371 ms would have turned the check off. The test needs CPUs that nothing else saturates |
| The harness's 3 minutes for an empty bucket started again at each new minimum of the object count | One deletion in 3 minutes passed, and so did a bucket without `cluster.json` | The original check. On that busy machine, `upload-failover` took 31 and 79 s |
| Counts of objects omit the [reference lists](restore.md) | The lists must stay, but nothing bounded them under faults | The harness allows as many lists as groups. A tiering test requires exactly one for its group |
| The simulator's orphan check skipped every path that is not an object key | An object with a malformed key could stay | It skips only `cluster.json`, `recoveries/` and `references/` |
| The simulator allowed any repeated conditional PUT | If uploads became conditional, key reuse would go unnoticed | Only under `recoveries/` |
| The survivor in the tests of `cluster recover` stopped 6 s after its last entries, not 1 s | The default now [keeps only known commits](forced-recovery.md), but the recovery of entries after the last checkpoint was hardly tested | The original tests run twice: with 6 s, and with 1 s and `--keep-uncommitted` |

### As strict, or stricter

| Change | Why |
|---|---|
| The process test of a dead majority passes `--keep-uncommitted` | That is the old behavior, and the assertions are unchanged. The default promises less on purpose, and other tests cover it |
| The simulator and the model check compare committed entries and states within an epoch. Refusals after a forced recovery are exempt from the rejoin invariant | Only a forced recovery raises a term's epoch, and no earlier scenario has one. Across epochs, the model check has two new properties, and the `forced-recovery` scenario compares the bytes that clients saw |
| The row store's kill test uses tables of 24 KiB | Stricter: kills now also fall between the steps of a merge |
| The row store's damage test no longer opens the store once more first | That step removed superseded manifests, which no longer exist. Damage to every file must still be detected. A new test damages a pending merge |
| The router's test of the fixed limits of 2,048 to 5,120 writes went with those limits | `tests/router/overload.rs` checks the same properties: no shedding in a pause or burst, busy groups and clients first, and an end to shedding |
| The harness passes `--retry-policy backoff` | Its generator retries as before |
| The harness's workload has JSON streams, trims, `Stream-Seq` and writer timeouts | The new exceptions apply only to the new requests. Every earlier kind of stream remains, and closures must now have the right reason |
| The swarm keeps its clients running while nodes rejoin, and half of its seeds shrink Raft appends | Stricter. It used to pause them to avoid the livelock in [catch-up.md](catch-up.md) |
| `catch-up` requires 5 s without a snapshot, and `hot-group-catch-up` is new | Stricter. A follower can be verified while it is still overtaken |
| `membership` draws `move_timeout`, and the large clusters check their coordinator and status | Only additions. A new draw changes what each seed does |
| The elasticity test requires that no group is unavailable or unknown | Together they are the old count of unavailable groups |
| The replica store's power-loss test and the swarm also write uncompressed fragments | Only additions |
| The Python client's test of `Retry-After` has a case for `overloaded` | The old assertion remains for `shutting_down` |

## The hot stream

Checked by a second model: as strict, since the verification is unchanged.

- The generator's reader of `--workload shared` has an HTTP/2 window of 4 MiB, not 64 KiB, which
  [limited its rate](routing-and-tails.md#pushes-are-only-a-fast-path). It verifies the same bytes.

## Changes after release 0.1

A model that wrote none of them read every changed or removed line of the tests, the harness, the simulator and the model checks.

### Weaker, and restored

| Change | What was lost | Now |
|---|---|---|
| The router's overload test checked fairness for each group, not each stream (`2d8b5fc`) | A starved stream, or any delay of a stored write, passed | The [product was fixed](overload-fairness.md) (`97d193c`), and both tests have every assertion of release 0.1 again: 330 to 490 of 820 writes for each stream, and a backlog under 2,512. They keep the later burst of 2 s and bounds on delay. That a refused write has waited 2 s is now tested only for admitted writes, and a gateway test of delayed refusals replaces the test of `RefusalPacer` |
| The simulator marked a node with a second disk as corrupt for the rest of the seed | That excused its `Corrupt` exits and turned off its crash consistency check | It only counts toward the faulty minority. With three replicas, no other node loses data later in that seed |
| The `restore` scenario drew no copy of the cluster if the sweep interval was long | That hid a restore [from a discarded copy](restore.md#copies-of-the-cluster) | It draws all faults. During a takeover delay, its operator names the branch |
| The model's clean-stop bounds had one proposal, not two | The larger search had been stopped after 7 minutes | Two proposals, which hold in 120 million states |
| The chat test was rewritten for Puppeteer | It could kill a node that did not serve the response, with no words in flight, and did not check a prompt's markup after a reload | All three are restored |

### Narrower

No check of release 0.1 is lost here, but each leaves a case untested.

| Change | Not tested |
|---|---|
| The `forced-recovery` scenario gives a survivor only the second disks that the bucket can reveal | A survivor moves, and returns to its old machine after a reboot, once it has published a position. [No protocol detects](directory-check.md#what-no-protocol-can-detect) the other copies. Wipes and rollbacks stay excluded |
| CI runs the promise check with `--short` | Faults other than six brief ones, and the mutations of the history. The full run keeps them |

### As strict, or stricter

| Change | Why |
|---|---|
| The router's other overload tests | They now require that writes are stored after a pause or burst, and bound the delay of quiet groups. Granted credit replaces the doubling window |
| The Python test of faulty batch responses hides the route map (`9cbd8f8`) | It needs one batch, and the map could split it into three. The assertions are the same |
| The erasure search matches either half of a longer sample | One half is the old sample, so it finds every file that it found before |
| `finish_recovery_after_power_loss_at_any_step` adds the challenge's duration to each delay | The challenge precedes the steps that the delays interrupt. There are two more delays |
| A node that alone cannot reach the store need not trim | It must now keep its bytes, and the test checks that. The other assertions remain |
| `end_restore_at_upload_that_a_later_one_overtook` is replaced | The restore must first fail, and with accepted loss end at the same offset. It compares one stream's offsets, where the old test read all streams |
| The simulator allows one vote in a term for each server, not each node | Two disks of one node cannot know each other's votes. A node that never moved has one server, and one leader in each term is still required |
| The successor of a clean stop need not rejoin | It inherits only its predecessor's state, and a new check allows one successor |
| The simulator allows repeated PUTs of probes and challenges, and create-only ones of claims and unconfirmed operations | Segment keys are still unique, and the catalog lost its exemption |
| The simulator allows a repeated PUT of an empty run record, and the census does not count those | A run writes one for each branch |
| The exit of a duplicate process moved from the swarm's required paths to a scenario | The swarm had to reach it once. Now each of four seeds needs exactly one exit |
| `learn_time_from_nodes_that_share_no_group` waits for a campaign | A replica campaigns only once it knows the time |
| `delay_repair_in_mass_outage` stops 3 of 12 nodes of one zone | The old choice fails with cells. The new one is not a whole zone, and the test fails without the rule of one fifth |
| The status test computes which three nodes to kill | It still requires exact, nonzero counts of available, unavailable and unknown groups. `tests/cells.rs` is new and replaces nothing |
| Two gateway tests of refusal and eviction moved to `backpressure.rs` | Clients now wait. The memory bound and the service of other clients are still checked, and stalled readers must get their bytes |
| A snapshot of a moved machine loses its `DUPLICATE` file | Five seeds failed because a copy of a rightly refused directory did not start. A new refusal of a copy still fails the seed |
| Object counts share one census | Reference lists and heartbeats are bounded. Claims and recovery records are not |
| The simulator subtracts outages from inactivity timers, and no longer deletes streams after a clock fault | Stricter |
| Gateway tests wait for budget gauges | Two thresholds rose from one byte to over one page. An aborted upload must hold some bytes, not exactly 3, and must still release all |
| The test of `memory_low` uses 75%, not 70% | It follows the changed threshold, and still checks both sides |
| A superseded copy must refuse reads, where it had to serve them | The behavior changed. The original's streams are still read, after its claim |

## Changes from `76baccf` to `0839d74`

A model that wrote none of them read the changed and removed lines of the Rust tests, the simulator, the model checks and the soak,
except those that only adopt the newtypes. Of unit tests in `src/`, and of most client tests, it read only the removed assertions.

### Weaker, and restored

| Change | What was lost | Now |
|---|---|---|
| `merge_the_messages_of_all_workers_while_the_node_is_busy` replaces `write_all_workers_messages_once_the_last_one_finishes` | The old test bounded the delay of a write. The new one ended the load first, so a link that is never written under load passed | The link must be due after `max_interval` under load |
| The census ignores `runs/` | Nothing bounded the run records. The soak did not know them, so by reading it could not pass | The soak allows one for each process that it starts, and passes a run of 120 s. A lifecycle test requires exactly that. The harness and the simulator still do not bound them |

### As strict, or stricter

| Change | Why |
|---|---|
| The router's overload test | It has every bound of release 0.1 again: 330 to 490 of 820 writes for each stream, a backlog below 2,512, no oscillation, and the same 250 ticks before it measures. It also bounds the delay, and the burst that must not be shed lasts 2 s instead of 1 s |
| The `restore` scenario draws all faults | The exclusion is gone. Its operator names a branch only during a takeover delay, as the manual requires, and never accepts a loss |
| The `forced-recovery` scenario draws copies | Stricter. The number of lost nodes is drawn as before; the remaining exclusions are listed above |
| The model's clean-stop bound has two proposals | Stricter |
| `move_leaders_off_a_node_that_alone_cannot_reach_the_store` requires that node to trim | The behavior changed, back to release 0.1's expectation. `store_binding.rs` still requires a node to keep what was uploaded to another bucket |
| `open_the_data_of_every_release` requires `unclaimed`, not `waiting` | Stricter: that state does not end by itself |
| The census and the soak allow one key for each node in `positions/` | A new kind of object, with a bound |
| The simulator allows a repeated PUT of a run record | Only an empty one, below `runs/` |
| A replaced process cannot declare its machine restored (seed 31072162) | The test was wrong: it cleared the record of a disk fault that the successor still had. The same condition already preceded the `await` |
| The tests of a corrupt read repeat the peers' reports for 2 s | Owners repeat them too. The expected replies are unchanged, and two cases are new |
| A restore without heartbeats must fail before it starts | Stricter. The offsets after the accepted loss are unchanged |
| `start_with_four_peers_below_two_cells` is removed | New clusters no longer start as a ring. Cells are tested at those sizes, and the ring of release 0.1 keeps its test |
| The test of `RefusalPacer` is removed | It went with that type. A gateway test covers the delay that replaces it |
| The tests of the ejection rank and of the memory monitor | Every earlier case remains, with more |
| `slow-nodes` chooses its case by seed, and has one for an overloaded node | Its checks and limits are the same. CI's 12 seeds no longer miss a case by chance; the random case has a third of the seeds instead of half |
| The simulator runs the startup check of the store | It now starts nodes as the server does. A required path shows that a node still runs with another bucket |
| Replication scenarios call `assert_invariants`; the simulator has slow nodes and slow reads | Only additions. New draws change what each seed does |

## Erasure in borrowed memory

`download_next_object_during_upload_if_objects_exceed_rewrite_memory` expected exactly 23 rewrites after 28 s, and the round's 24th now also
ends by then. Its successor expects the 23 after 10 s. Borrowed memory hides the overlap of the stages there, so a unit test of
`RewriteMemory` checks that.

## The soak's run records, and the tests of cells

A model that wrote neither checked them.

| Change | Verdict |
|---|---|
| The soak allows one run record for each process (`5a3718a`) | As strict as possible. The bound is the number of nodes plus the number of restarts, and one node never restarts, so there is one branch |
| `bootstrap_balanced_cells_at_any_size` let the planner move half as many replicas as there are nodes, and required two peers instead of six at 1,000 nodes* | Weaker. The [placement was fixed](cells.md#details-that-matter), and the test requires no move and six peers. A follower's share of a leader's groups is now bounded by a sixth, not a fifth |

The `forced-recovery` scenario now also counts a plan as announcing a loss if its survivor is the only missing voter, which is how an
outdated sole voter appears. The [last section](#second-check-of-the-shared-tools-and-later-changes) has its verdict.

## One faulty store, one SSE parser and one in-memory host

The model that made this change also wrote this section. No test's limits, seeds or workload changed. For 72 simulator seeds
(`swarm` 0 to 59, `restore` 0 to 7, `store-stall` and `leader-change` 0 and 1), the simulated time and the count of every path are
the same before and after it.

| Tests | What differs |
|---|---|
| Every simulator scenario | The bucket is a `FaultyStore`, and nodes start through `start_node`. The draws and their order are the same |
| Every lifecycle test, and the fuzz target `peer_message` | Nodes start through `start_node`. The steps, the order of tasks and the WAL's delay are the same |
| Lifecycle tests with a `FaultyStore`: in `identity.rs`, `ownership.rs`, `restore.rs` and `store_binding.rs` | `is_down` also fails DELETEs and listings with a delimiter, which is stricter. `max_put_bytes` is read when a PUT starts. A latency of zero no longer sleeps |
| Tiering tests with a `FaultyStore`: in `erasure_rounds.rs`, `lifecycle.rs`, `read.rs` and `upload.rs` | As above. Latency and stalls still apply only to PUTs and GETs, a stalled request still never finishes, and the counts fail the same requests |
| Users of `PUT /_faults`: `s3_client.rs`; the cluster tests in `catch_up.rs`, `forks.rs`, `lifecycle.rs`, `monitoring.rs` and `tiering.rs`; the harness, the promise check and the soak | A stall or an outage also reaches a request that is within its latency. A stalled request resumes up to 5 ms later, with the latency and error rates of its start instead of those at the end of the stall |
| `sample_latencies_with_the_requested_percentiles` | It moved to the injector with the same bounds. A new test covers the conversion of the percentiles |
| The harness's SSE readers, and the cluster tests that use `EventReader` | Every input that was an error still is one, and `reject_malformed_events` lists them. New errors: an event without data, data before the event's type, a control event of several lines, and a flag that is not a boolean |
| The tests of `streams`, `tiering` and `gateway` that apply commands | Writes go through `apply_write`, with the same expected results. The property test also compares both encodings of each write |
| The fuzz target `http_session` | It is now `http1_session` and `http2_session`, each with the runs that both had together. Both also send response bodies |

## Second check of the shared tools and later changes

The verdicts are model-labelled, by a model that wrote none of the changes. They cover the tests and tools from `19a923d` on. A verdict
that names no planted bug or run comes from reading the diff.

### Weaker, and restored

| Change | What was lost | Now |
|---|---|---|
| Rewrites borrow upload memory, and the erasure test was replaced | With a rewrite that keeps its input memory during its upload, every tiering test passed. Borrowing also hid that from `download_next_merge_during_upload`, and the unit test covers only the budgets | That test has the smallest upload budget. A [later check](#four-earlier-changes) found that it also needed a lower limit |
| The `streams` tests apply writes through `apply_write` | No write went through `apply_record`, which followers and new leaders use. With its events dropped, the tests of `replication` passed | The property test compares those events with the model, and its follower uses that path. It fails with the planted bug |
| `forced-recovery` accepts a loss if the survivor is the only missing voter | The product's own verdict that a directory is outdated excused the loss | The survivor's node must also have had a second disk. CI's 60 seeds pass |

### As strict, or stricter

| Change | Why |
|---|---|
| `tools/faulty-store` | Every earlier fault remains, with the same counts. Only an example, and no test, uses the log-normal latency whose generator changed. The S3 server can now also turn an error into an ambiguous one |
| `tools/sse` | Of 1,158,388 generated responses, the new parser accepts none that the old one refused. A `data` line without a colon now counts, as the standard requires |
| `tools/node-host` | The same steps in the same order, for the simulator and the lifecycle tests |
| The simulator's second disks | Survivors had none, and now get one kind. No other exclusion changed |
| `cells.rs` | The rounding of the follower's share would be looser only below 20 shared groups, and the largest cluster has about 32 |
| `identity.rs` and `ownership.rs` | Every earlier assertion remains. A planted key has the new field |
| `shed_whole_streams_in_turn_and_keep_leader_busy` expects 2,500 to 4,000 queued writes, not up to 2,000 | It follows the [longer queue](overload-fairness.md) of the product, and the range is narrower. The bounds on delay, throughput and fairness are the same |

### `run_main_job_with_default_group_count`

It required a status with all 3,072 groups available after `dev` was ready, and once got 3,063. `dev` does wait for that condition, but
nothing promises that it lasts. In two starts with all processes on one core, 18 of 375 and 4 of 448 samples lacked a few groups. Both
times the elections exceeded the transfers by exactly the 3,073 groups, so each gap was a leadership transfer. The test now requires
3,072 won elections at once, and then waits for the status. A `dev` that does not wait for its nodes fails both versions, in 3 of 3 runs.
The model that made this change also wrote this paragraph. The [independent verdict](#four-earlier-changes) is "slightly weaker".

## A survivor's old directory, and resumed claims

An independent reviewer (a model) has [checked](#independent-check-of-the-changes-after-de4f570) both.

| Change | Why it is as strict |
|---|---|
| 99f3bd3: `force_recovery_under_faults` no longer requires the path "old data directory of a survivor started". The new test `start_old_directory_of_survivor` requires it of 25 seeds of the new scenario `survivor-copy` | About 1% of the `forced-recovery` seeds reached the path, so 60 seeds missed it on about every second commit, whatever that commit changed. The 60 seeds and their checks remain. In both scenarios a moved survivor now waits for its first publication, where the fault ended without the return before |
| ddb06e9: the simulator's check "one successor" counts finished recoveries instead of won claims | A start with the same freshness marker now resumes an interrupted claim, so two processes can win it in turn. The check still fails if a second one recovers with any trust but `Lost`. A process that dies before its recovery ends has not voted |

## Restarts of all nodes without the bucket, and short files

An independent reviewer (a model) has [checked](#independent-check-of-the-changes-after-de4f570) these changes.

| Change | Why |
|---|---|
| `serve_during_outage_after_crash_of_all_processes_and_single_reboots` is now `serve_during_outage_after_resume_and_single_reboots`. It and `write_nothing_while_all_nodes_lack_their_mount` call `cluster resume` first | They required service after a crash of all processes without the bucket, which [let old machines reuse offsets](bugs/old-machines-serve-without-bucket.md). The first now also requires silence before the command. All later assertions remain |
| `answer_nothing_on_old_machines_after_move` has one more case | It is the combination that the test had excluded |
| `recover_from_flipped_bit_truncation_or_removal_of_any_file` inverts a bit of the last byte if a file has no byte 20 | The new file `retention` is shorter, and the injection itself failed. All other files get the same fault as before |

## The backlog bound of an overload

An independent reviewer (a model) has [checked](#independent-check-of-the-changes-after-de4f570) this change.
Reverting 499cbac returns `shed_whole_streams_in_turn_and_keep_leader_busy` to its
original bound of fewer than 2,000 queued writes. The row above that calls the higher bound as strict was wrong. The revert also removes the three tests
of the time slices themselves.

## Large streams, reused names and exact limits

These only add requests and checks. An independent reviewer (a model) has [checked](#independent-check-of-the-changes-after-de4f570) them.

| Test | Change |
|---|---|
| Harness, every scenario | One more stream for every eight is replaced several times a second, under first appends of producers that are sent once. Such a request may be in only one incarnation |
| Harness, every scenario | An SSE response needs its first event within 30 s, may not be silent, and must advance or end within 30 s of another response that shows more. The tail's delay was only printed |
| Harness, `--large-streams` | Appends of 8 MiB and stalling readers. CI has one more run with it |
| Promise check | An answer is due after 30 s plus its node's pauses, not 40 s. Peak memory is checked. New: reused names with late attempts, 3,000 writer timeouts, and bursts at the limits. The mutation for `answer_time` is an answer after 33 s instead of a timeout. `stale_creation_token` is accepted only on reused names |
| Soak | It fails if the first node exceeds its memory budget |
| `tailwater bench` | It counts violations by kind |

The harness, as `run random` with these options, finds three known bugs of de4f570 by itself:

| Options | Result at de4f570 |
|---|---|
| `--streams 8 --large-streams 1 --faults wipe,one-way,slow-links,kill --duration 30s` | `TailContinuity`: SSE delivers wrong bytes. So did four other runs with large streams |
| `--streams 16 --faults one-way,partial,isolate --duration 40s` | `ExactlyOnce`: one request is in two incarnations |
| `--seed 4 --streams 1 --large-streams 4 --groups 1 --append-interval 5ms --faults wipe,slow-links,hung-disk --duration 40s` | A node aborts with "frame of 14898186 bytes exceeds MAX_FRAME_BYTES" |

Each is one run. Two first attempts found nothing new. Producers in the existing re-created stream never met a later incarnation, because its writer waits during a
cut. And without slow links, three runs had no oversized snapshot.

The simulator still has no byte rate and no large records. The bursts at the limits do not abort de4f570, which took 6,000 appends with large heads.

## The loser of a claim

An independent reviewer (a model) has [checked](#independent-check-of-the-changes-after-de4f570) this change.
The replicas of a directory that has lost its claim are now reported as `Lost`, not `Unverified`.
`verify_only_first_successor_of_clean_stop` expects that stricter value. `verify_interrupted_stop_with_its_marker` requires that the copy is not `Verified`,
because it is `Unverified` without a stop record and `Lost` with one.

## The seeds that start an undetectable copy

An independent reviewer (a model) has [checked](#independent-check-of-the-changes-after-de4f570) this change.
`fail_only_after_undetectable_copy_of_survivor` required one of 12 seeds to reach a path
that 15 of 100 reach, so it failed without a violation after an unrelated commit. It still checks those 12 seeds, and then further ones until the path is reached.

## Independent check of the changes after de4f570

An independent reviewer (a model) that wrote none of them read the changed and removed lines of all tests, checkers, simulator scenarios,
harnesses, fuzz targets and `.ci/run`, in all languages, from de4f570 to 1829480. That includes later edits of test files that were added in this range.
It did not judge new tests. The method is reading, unless a row names a run. Nobody else has checked the reviewer's own restorations:
f499586, 99d2725 and 9825d03.

### Weaker, and restored

| Change | What was lost | Now |
|---|---|---|
| 88bca0c: the writes of the `streams` property test and of the tiering tests have no condition | Later fixes apply only after a group's first condition, so these tests covered only the rules for entries of earlier releases. Run with two planted bugs (no index page for a short ended epoch, and a TTL renewal that is not saved), the state machine's 17 tests passed | f499586: the property test runs every seed with both rules, and fails with each planted bug. The tiering tests use the new rules. The `streams` scenarios still use the old ones |
| 0f9b386: Python's `test_bound_concurrent_requests` and `test_fetch_writer_timeout_once_and_renew_only_when_due` ignore lookups | Nothing bounded a producer's `HEAD` requests | 99d2725: the first requires the exact limit of both pools, and the second exactly one lookup. Both were run, without a planted bug |
| c1affe3: `refuse_resume_through_node_that_later_copy_did_not_use` waits for a heartbeat before its snapshots | The product no longer counted a copy without `last-heartbeat` as outdated, and the new timing hid that | 5c622fc fixed `cluster resume`, and the test has its original timing |

### Slightly weaker

These three are [restored](#four-restorations-and-two-blind-spots).

| Change | Not tested |
|---|---|
| 3e21e09: `verify_interrupted_stop_with_its_marker` accepts any trust but `Verified` | Which of `Unverified` and `Lost` each interruption gives |
| 1c9b1b0: the mutation for `answer_time` is a late answer | That the check detects a timeout. The check itself still refuses every timeout |
| 7917cd5: `keep_every_write_out_of_later_incarnations` no longer counts a handle's requests | The number of lookups. The cache that it tested was removed, because it let a write reach a later stream |

### As strict, or stricter

| Change | Verdict |
|---|---|
| 99f3bd3, 99370be: `survivor-copy` and `undetectable-copy` | As strict. The 60 seeds keep their checks, and the required path moved to 25 more. `fail_only_after_undetectable_copy_of_survivor` allows a violation after such a copy, but does not require one |
| 29a9655: that test runs up to 100 seeds until one starts a copy | As strict. The first 12 always run with the same check, and the path is still required |
| 46631e1: `elect_no_leader_in_superseded_cluster_until_claim` starts node 3 on its own disk after a reboot, not on a copy | As strict. The content and the assertions are the same |
| ddb06e9: "one successor" | As strict for the new protocol. The check runs before a worker starts, and a second recovery must be `Lost` |
| 88bca0c: the simulator counts a record's copies | Stricter. A producer's copies in several incarnations had no bound |
| 813e5e8, 2a225ac: the harness, and its new CI run | Stricter. Every earlier stream kind and CI run remains. The excuse for an unreachable node is the same |
| 1c9b1b0, 2a225ac: the promise check and the soak | Stricter. The client's timeout of 40 s still fails the check, whatever is excused. The rollback fault has the same steps in the same order |
| 04b86ff: the HTTP fuzz targets | Stricter. Input continues after an error. The pieces of an HTTP/2 input grow by one byte for each 4 KiB |
| d51d0d2: the backlog bound of an overload | Stricter. The file equals its version before 499cbac, and the bound is that of release 0.1. The removed tests covered only the removed time slices |
| 37d78af: two tests call `cluster resume`, and one more case of old machines | As strict. The documented behavior changed to prevent reused offsets, and the first test requires silence before the command |
| 37d78af: the bit flip in a short file; the tiering tests wait for confirmed objects | As strict. Longer files get the same fault, and the wait is within the old deadline |
| 3e21e09: the loser of a claim is `Lost` | As strict: one exact value |
| d012c53: a restore with an empty object, and `claim_intact_bucket` | Stricter. The restore must first report the loss, and the offsets are the same |
| c1affe3, 5c622fc, d1c0419: other workloads of `restore_from_two_merged_objects_that_survivor_did_not_know`, of the snapshots that only WAL positions reveal, and of the joined fork | As strict. Each still compares its exact result, and adds a condition |
| 702f082: `refuse_snapshot_on_a_nearly_full_disk` doubles its setting | As strict. The limit is now half of the setting, so it is the same 50,000 bytes |
| 7a39ffa: a fork's own tokens, in the lineage tests and the transcripts of releases | As strict. In the transcripts, only the expected ID in `Stream-Start-Offset` changes, to one exact value |
| 0f1eb8c: the archive of de4f570 must be `waiting` | As strict. Release 0.1 must still be `unclaimed` |
| d937f93: SSE framing before invalid text; 2be3ed4: `paged=true` | As strict. Both follow documented changes, and assert the new case too |
| 88bca0c: the model's answer to a closing duplicate; the gateway's test leader answers a fenced retry | As strict. The outcomes are still compared exactly |
| fb779ae, c3ba0a5: the transport and router tests skip reports of backlogs and delays | As strict. Those messages are new, and have their own tests |
| 0f9b386, 33b8374, b160858: the clients' mocks answer lookups, and a producer of a replaced stream gets `stream_recreated` | As strict. The writes are checked as before |
| 0f9b386, 20109cd: "does not abandon a slow deletion" is replaced by "a retried deletion" | As strict. The old test forbade a retry that could delete a later stream. The new one retries, and requires that stream to be intact |
| 6460481 removes `admit_removed_id_at_another_address` | It went with the reverted b1bac30 |
| d804dd5: the chat test's helpers moved, and a notice has another text | As strict |
| d553dab: gateway tests with a paused clock connect in memory | As strict. Their limits are the same |
| 005c771: CI's `known-bugs` suite; c78d68b, 7059e2c, 715aad1, 3cec8c2: test helpers | As strict. Every earlier CI step, scripted response and assertion remains |
| 9fdedc2: `deliver_messages_in_order_to_owning_worker` reads both mailboxes concurrently | As strict. A full mailbox already stopped its connection at de4f570, and it fills sooner now that decoded sizes count. The messages and both comparisons are the same |
| 4c5da43: one TypeScript test of a creation's hidden copy replaces a browser's test and an expected failure | Stricter. The client no longer tells browsers apart, and the assertion must hold everywhere |
| 0c11e6e: the setup of `start_json_fork_at_message_after_accepted_loss` moved to a function | As strict |
| Tests of unknown versions use the next number | As strict |

### Four earlier changes

| Change | Verdict |
|---|---|
| 7b2c6fc: `run_main_job_with_default_group_count` | Slightly weaker than in release 0.1. A transfer also counts as an election, so a `dev` that is ready a few groups early can pass. The old assertion was wrong, because a transfer briefly makes a group unavailable. [Restored](#four-restorations-and-two-blind-spots) |
| 77f40c1: the excuse for an outdated sole voter | Stricter than before. The scenario excludes file corruption and rollbacks, so `may_lack_data` holds only after a move or a wipe. Release 0.1 had only the other two excuses |
| 8e09bb1: the property test applies writes as a follower | Restored. Run with a planted bug that drops the events of `apply_record`, it fails |
| a4d30a1: `download_next_merge_during_upload` | Still weaker. Run with a rewrite that keeps its input memory during its upload, it passed, at a4d30a1 and at 99d2725. That bug takes 15 s, and the limit was 16 s. 9825d03 lowers it to 14 s: the planted bug fails, and the product passed 200 of 200 runs |

## The offset of a fenced retry in the checkers

An independent reviewer (a model) has [checked](#independent-check-of-the-changes-after-de4f570) this change.
Since ea9a179 a 403 can have the stored append's original offset, which the harness took for a stale tail.
2a225ac checks it as it does a duplicate's offset, in the harness and in the promise check. A 403 had no offset before, so no earlier check is lost.

## The test of waiting readers

A tail is counted while it opens, and then gets 410 for a soft deletion, which failed `release_waiting_readers_on_deletion_soft_deletion_and_expiry` on a busy machine.
Since 8e73609, the test uses one worker thread and completes a read before it deletes. An independent reviewer (a model) read the change, and found it **slightly weaker**:
it no longer releases a reader on another worker than its group's. b04ec47 [restores it](#waiting-readers-timers-and-the-order-of-peer-messages).

The same reviewer read f499586, 99d2725 and 9825d03, and found them as strict or stricter.

## Independent check of the changes after 9b430bf

An independent reviewer (a model) that wrote none of them read every changed or removed line of the tests, mocks, checkers, the harness,
the simulator and CI, up to db49084. It ran nothing. The sections that follow have the authors' descriptions, and link to this check.

| Weaker | What was lost | Now |
|---|---|---|
| 9f0642c: two more faults in the harness | CI's `random` has a fixed seed, which then drew other faults | Restored by e9d6d80: that run names the 27 earlier faults in their order, and the new ones have their own run |
| 717d870: the simulated operator claims the bucket for any lost replica without a leader on an intact disk | It checks neither the claim nor the advice of status, so it can hide a disk that wrongly counts as lost | Restored by bcb16bd: it requires that status names a claimed clean stop |
| e850d40 deletes `large_append_delays_other_streams.py` | Its limit of 3 s at 50 Mbit/s can still fail in the large append's group, and its replacement checks only the order of messages | Restored unchanged, as an expected failure. It now often passes, which does not fail CI |

| Other change | Verdict |
|---|---|
| `interrupted_init_never_finishes.py` is deleted | As strict: `finish_init_after_restart_of_all_nodes` interrupts at the same step, and needs no second command |
| `removed_id_at_another_address.py` is deleted | Stricter: `admit_removed_id_at_another_address_and_stop_its_old_directory` |
| `unreadable_object_moves_all_leaders.py` is deleted | Stricter: `keep_leadership_while_object_is_unreadable_on_every_node` requires unchanged counts of leaders |
| `bad_sector_in_compaction_stops_node.py` is deleted | Narrower: `report_bad_sector_in_merge_as_corruption_unless_whole_disk_fails` covers the cause, but not the node's quarantine after it |
| `long_names_exceed_memory_budget.py` became the expected failure for a budget of 96 MiB | Narrower: five tests cover the [causes](bugs/long-names-exceed-memory.md), but none measures a process with long names |
| The two tests of a resumed restore and of detached generations, and that of a moved sole voter, are no longer expected to fail | As strict. The first compares an exact offset |
| The simulator's links, forks and scenarios (191263d) | Only additions. The new settings are off in earlier scenarios, and add no draw there |
| The harness reads each node's standard error through a pipe; `soak.py` shares its setup; test helpers have new fields with the old defaults | As strict |
| Tests of unknown versions use the next number, and those of `clean-stop` and `identity` also read version 2 | As strict |

## A sole voter waits for the bucket after a crash

[Checked](#independent-check-of-the-changes-after-9b430bf): as strict. The refusal follows a documented change, and every other assertion remains. The simulator is stricter.

| Change | Reason |
|---|---|
| `serve_without_bucket_after_crash_and_wait_for_operator_after_reboot` is now `serve_without_bucket_until_restart_and_then_wait_for_operator` | It required the behaviour that [reused offsets](bugs/moved-sole-voter-serves-without-bucket.md). It now requires a refusal after a crash, service after `trust-disk`, and service of a running sole voter without the bucket |
| The simulator's `move_and_return` reboots a survivor's old machine in half of the runs, not in all | The reboot excused that bug |

## Erasure on a full disk, and expiry after an upgrade

[Checked](#independent-check-of-the-changes-after-9b430bf): the first is as strict. The second is narrower, as is the promise: nothing expires while an active member is down after an upgrade.

- `keep_erasure_within_free_space_of_disk` was expected to fail. It now gives its nodes the URL of a directory, since the limit applies only to those,
  and also checks that a remote bucket has no limit. Its sizes and durations are unchanged.
- `expire_streams_after_upgrade_beside_dead_member` ran for 20 s with a `repair_timeout` of 5 minutes, so its member was stopped and not dead.
  Expiry in that state [deleted streams](bugs/mistyped-retention-deletes-streams.md). It now has a `repair_timeout` of 5 s.

## A majority of outdated voters supersedes a cluster

[Checked](#independent-check-of-the-changes-after-9b430bf): as strict. The old case now has the opposite, documented result, which is compared exactly.

`own_bucket_after_power_loss_if_one_voter_is_current` rolled back two of three disks without a repair, and required the cluster to use the bucket. That is the
behavior that [reused offsets](bugs/snapshots-beside-current-voter.md). Two tests in `ownership/positions.rs` replace it, and also read every stream:

- `own_bucket_after_power_loss_if_outdated_voters_have_rejoined` has the case for which it was written: two backups that have caught up, but not published.
- `own_bucket_after_power_loss_if_one_voter_is_outdated` has one backup.

`supersede_snapshots_of_which_only_a_majority_lacks_a_position` was expected to fail. It now requires `superseded` in two starts, and all streams on the latest disks.

## A rolled-back bucket, and copies with memory

[Checked](#independent-check-of-the-changes-after-9b430bf): stricter. What a copy with memory does before its next check has no test.
Both replaced tests were expected to fail.

| Test | Replacement |
|---|---|
| `keep_nodes_from_starting_on_bucket_rolled_back_at_same_url` | `answer_nothing_after_restart_on_rolled_back_bucket` requires that no read or append of 24 streams succeeds, where the old test allowed one read. It also requires an unchanged bucket, and all streams once the objects are back |
| `notice_copy_of_coordinator_with_its_memory` | `supersede_one_of_two_coordinators_with_the_same_memory` has the same steps, with a different nonce in each copy. It requires `superseded`, not only another state than `owner` |

`fail_only_after_undetectable_copy_of_survivor` is unchanged, and still only allows a violation. `refuse_appends_on_copy_of_survivor_from_after_last_publication` is the expected failure that requires one.

## Waiting readers, timers and the order of peer messages

[Checked](#independent-check-of-the-changes-after-9b430bf): as strict or stricter, except for the deletion of the script, which is undone. The test of the congested link has an easier fault, which the tests of the transport justify.

| Test | Change |
|---|---|
| `release_waiting_readers_on_deletion_soft_deletion_and_expiry` | Restored to its text before 8e73609, with two workers. The metric `http_tails` now counts only open tails |
| `fire_timer_while_the_link_of_one_follower_stays_congested` | Was expected to fail. It dropped all of the follower's messages, as the old transport held them. It now drops its Raft messages, adds reports of delayed uploads, and allows 1 s instead of 40 s. Two tests of the transport show that heartbeats and reports pass |
| `shrink_tables_after_a_burst_of_tails` | Was expected to fail. Stricter: the last tail stays open, a third table is checked, and the limit is halved |
| `deliver_message_that_exceeds_one_frame` | Its large message is now a `Control`, because other kinds may overtake a `Snapshot`. A large `Snapshot` must still precede the next one |
| The two earlier tests of `crates/router/tests/router/delays.rs` | Unanswered requests are now reported. One test redirects its write at once, and the other drops its writes |
| `report_appends_that_wait_for_upload_memory_or_for_the_scheduler` | Stricter: a paused batch must be reported too |
| `tests/known-bugs/large_append_delays_other_streams.py` | Deleted, and restored unchanged. Streams of the large append's own group wait 2.4 to 3.0 s for its commit, against its limit of 3 s |

## The test of a bad sector in the WAL

[Checked](#independent-check-of-the-changes-after-9b430bf): stricter. The old test required a verdict that is wrong for its fault, and allowed a start without any check.
`report_unreadable_file_as_corruption` was expected to fail. It failed every read with an error that is not EIO, which is an outage
of the disk and [must not count as corruption](bugs/transient-read-error-counts-as-corruption.md). In 1f80d3c, three tests with EIO in one block replace it. They also check
the trust and the replayed frames.

## Error codes in the Rust client's mock, and the history of removals

[Checked](#independent-check-of-the-changes-after-9b430bf): as strict. A new test has the 503 without a code.

| Test | Change |
|---|---|
| `accept_not_found_for_a_delete_only_after_an_unknown_outcome` | Its 503 has a node's error code, because one without it now leaves the outcome unknown |
| `create_at_most_one_stream_for_each_token` | It removes 1,025 other streams instead of 33, as the history is longer, and now asserts that the history has overflowed |

## Four restorations and two blind spots

[Checked](#independent-check-of-the-changes-after-9b430bf): the four are restored, and the others are as strict, except that the new faults changed the run in CI.
The restorations were run, but not with planted bugs.

| Commit | Change |
|---|---|
| fc8850e | `verify_interrupted_stop_with_its_marker` expects one exact trust for each interruption |
| fc8850e | `answer_time` has both mutations, a late answer and a timeout |
| fc8850e | `keep_every_write_out_of_later_incarnations` requires exactly one lookup for each write |
| fc8850e | `run_main_job_with_default_group_count` allows only as many groups without a leader as transfers have started, so without a transfer it has the assertion of release 0.1. `require_leader_in_every_group` gives `dev` a status with one group missing |
| 5ce1858 | The full promise check sends 3,000 bodies of 8 MiB at once, and 3,000 batches of 1,000 items. These two bursts have their own 120 s. Its client sends a body in chunks, and reads the answer meanwhile. In one run of the bursts alone, the slowest answer took 24.7 s, and a node peaked at 384 of 512 MiB |
| 9f0642c | The harness has the faults `descriptor-limit` and `stalled-log`. That changes the schedule of every seed of `random`. They found nothing in runs of 50 and 150 s. On de4f570, the first stops a node, but the second passed, because it healed within seconds. It now requires that the node stores a write while its log is stalled, which fails on de4f570 |
| 6c6b24a | The simulator reads a view's Raft state from the rows. Its comparison of replicas skips a view whose read fails, as it already did for the other rows. `free_the_raft_states_of_other_groups_while_a_view_is_open` is stricter: no saved state may stay in memory |

## The simulated operator claims the bucket after a lost claim

[Checked](#independent-check-of-the-changes-after-9b430bf): weaker as first written.
After `start_cluster_copy`, the operator ran `cluster claim-bucket` only in a contested or superseded cluster. It now also does if a node
with an intact disk has a lost replica without a leader, where [status advises that](bugs/copy-outdates-sole-voter.md). No check of the swarm has changed.
An independent reviewer (a model) found the first version weaker, because it did not read the status. Since bcb16bd it requires that advice.

## Pipelined appends in a Python test

[Checked](#independent-check-of-the-changes-after-9b430bf): as strict. The old proxy raised an error for a batch, so no case is lost.

`test_resend_appends_that_overtook_delayed_one` failed once on a busy machine, with a `POST` that had no `Producer-Seq`. By reading, two appends had shared a batch; 25 more runs did not show that.
Its proxy now refuses batches, so that the client sends each append singly.

## Reports of delays to all replicas

[Checked](#independent-check-of-the-changes-after-9b430bf): the tests of delays are as strict. The two tests that replace the script cover its cause on each side, but
none measures the 8 s on processes.

| Commit | Change |
|---|---|
| bf8e684 | `stalled_store_delays_cold_read_refusal.py` passes, and is replaced by a test of the leader and one of the router. The replication tests' cluster counts the new interim reply instead of storing it as the answer |
| 9db0a43, 6883d80 | The router's tests of delays expect each report at all replicas. Beyond the limit of names, they expect the names within it before the report without names |

## The wire version in the test of handshakes

[Checked](#independent-check-of-the-changes-after-db49084). Since 251626d the wire version is 4, so the two corrupt frames of `explain_invalid_handshakes_and_keep_serving` have that version instead of 3.

## Tests that need untiered bytes

[Checked](#independent-check-of-the-changes-after-db49084). 4e91c7a gives the tests of corrupt files and `read_cold_and_hot_bytes_in_one_response` a longer flush interval, so that
[no upload removes the bytes that they corrupt or read](bugs/disk-fault-tests-depend-on-time-of-day.md). Their faults, limits and assertions are unchanged.

## The renewal of creation tokens

[Checked](#independent-check-of-the-changes-after-db49084). All are in d4cb417.

| Test | Change |
|---|---|
| `create_at_most_one_stream_for_each_token` | Its proof that the history has evicted a removal sends a token without its segment, because a whole one is now renewed. The late attempts are unchanged |
| `accept_token_of_unused_name_after_many_removals` | This expected failure is replaced by a test on processes |
| `explain_invalid_handshakes_and_keep_serving`, `close_peer_connection_that_sends_garbage` | Their corrupt frames have wire version 5. The second still had version 2, and so no longer reached the frame parser |
| `refuse_unknown_format_version` of the replica store | The unknown version is 5 |

## Deleted scripts, run again

Three fixed bugs have only component tests. Their last scripts were taken from the history, and run unchanged on a release build of 8e4b1c5, on four cores of a machine with a load average of about 60.

| Script | Result |
|---|---|
| `bad_sector_in_compaction_stops_node.py` | In 3 of 3 runs, the node quarantined its rows and kept running. The script had shown its bug only in some runs |
| `long_names_exceed_memory_budget.py` | A peak of 440 of 512 MiB, in one run. The load generator exited with status 1, which the script does not judge |
| `stalled_store_delays_cold_read_refusal.py` | 503 after 8.0 s through each node, and 503 for the old retry, in one run |

## Two client tests with scripted refusals

[Checked](#independent-check-of-the-changes-after-db49084).

- `test_send_no_retry_before_retry_after` no longer counts fences, which [now follow a refused append](bugs/refused-copy-skips-fence.md). It counts the append's attempts as before.
- In "watches for a closure with HEAD if the server refuses renewals", the scripted 400 has a node's error code. One without a code is a proxy's, after which
  [renewals resume](bugs/refused-renewal-ends-renewals.md). The assertions are unchanged.

## Disks that are replaced before the bucket answers

[Checked](#independent-check-of-the-changes-after-db49084).

| Commit | Change |
|---|---|
| 4325479 | `own_bucket_after_two_disks_were_replaced_without_permit` replaced two disks after a crash of all nodes in an outage of the store. That needs the elections which [reused offsets](bugs/old-machines-elect-before-bucket-answers.md). It now replaces them in the outage while the cluster runs, and then restarts both without a permit. As before, neither has published a position, node 1 is down, and only the coordinator can grant the permit |
| ffbe256 | `distrust_backup_of_successor_on_machine_that_stopped_cleanly` expects `Unverified` instead of `Lost`. Its directory equals one that [returns after a crash](bugs/returning-directory-counts-as-lost.md), and gets the verdict that it gets on any other machine. The test still fails if the marker verifies it |

## Independent check of the changes after db49084

An independent reviewer (a model) that wrote none of them read the changes to existing tests, mocks and test clusters up to a38d98b.
The checkers, the fault harness and the simulator are unchanged. Verdicts come from reading, unless a row gives a result. The two restorations were [checked later](#independent-check-of-the-changes-after-a38d98b).

| Weaker | Was the old test wrong? | Now |
|---|---|---|
| `test_send_no_retry_before_retry_after` ignores fences | No: [fences ignore `Retry-After`](bugs/fence-ignores-retry-after.md) | The old count is restored as a second case. It fails, and is marked so |
| 4325479: `own_bucket_after_two_disks_were_replaced_without_permit` has no initial crash | It needed unsafe elections. Run unchanged, it fails with `NoLeader`: the second disk is lost before the first is rebuilt | `rebuild_two_disks_after_crash_and_resume_in_store_outage` has the old workload plus `cluster resume`, and passes. Whether the changed test detects its original regression was not measured |
| 6321454: `package.test.js` requires npm to refuse `ai` 7.0.0, and omits 6.0.0 | No: de4f570 promised "AI SDK 6 and 7" | Not restored, because the package now refuses them on purpose. This narrows a promise |

| Other change | Verdict |
|---|---|
| fa9f819 replaces `expire_streams_after_upgrade_beside_dead_member` | The old test was wrong: its state equals a retention that is mistyped on all running nodes. The new one has the same limit for expiry, and also checks survival and status. It has four nodes, because three cannot remove a member |
| ffbe256: `Unverified` instead of `Lost` | The old test was wrong: its backup is the latest state. The comparison is still exact, and a new test requires `Lost` for a diverged copy |
| 4227cba, d4cb417: wire and format versions | As strict. `close_peer_connection_that_sends_garbage` is stricter |
| 98448af: the mock answers `DELETE` with 204 | The mock was wrong, because no node answers 200. As strict |
| 4e91c7a: a longer flush interval and erasure deadline | The old setting did not prevent uploads. As strict |
| d4cb417: `evict_removals`, the replaced expected failure, and `DeletedByName` in the property test | As strict. Late attempts still send whole tokens, and a new test covers the old kind of tombstone |
| The scripted 400 of a renewal has an error code | The mock was wrong for a node. As strict |
| The `todo` test of a lost route answer, and two expected failures in `sole_voters.rs` | Stricter: the same cases must now pass |
| New options in the faulty store, the proxies, the replication cluster and the helpers of forks, chats and HAProxy | As strict: they are off in earlier tests |

`docs/guarantees.md` drops no promise of de4f570 about stored data. Its exceptions for trims and earlier attempts are clarifications. It promises **less availability**:

- After a crash of all processes, service waits for the bucket. At de4f570 it resumed after 2 s without an answer.
- A majority that crashes during an outage of the store, or reboots uncleanly, can wait for the bucket.
- "Without an operator" now excludes a node that stopped after a failed write or ran twice, as other pages of de4f570 already said.

The first two are costs of fixes for reused offsets. The old text would be false, so it is not restored.

## Retention beside a dead member

[Checked](#independent-check-of-the-changes-after-a38d98b). fa9f819 replaces `expire_streams_after_upgrade_beside_dead_member` by its opposite, `expire_streams_after_upgrade_only_once_dead_member_is_removed`.
The old test required the expiry that [let a typo delete streams](bugs/mistyped-retention-deletes-streams.md). The new one requires no expiry, a remedy in the status, and expiry after the member's removal.

## Expected failures for refused copies

[Checked, and found weaker](#independent-check-of-the-changes-after-a38d98b).

4d36eac replaces "no copy of a refused append follows a read that may not fence" and `settle_a_kept_producer_whose_copy_was_refused` with [regression tests](bugs/refused-copy-skips-fence.md).
The old tests required that no copy follows the read, which is still possible. The new ones require that the next producer does not store the value twice.
They include the assertions of "a refused append keeps no reader from its stream" and `test_read_after_refused_append_without_write_token`.

## The unready cause of a node with an empty disk

[Checked](#independent-check-of-the-changes-after-a38d98b).

`exclude_node_with_empty_disk_from_quorum` failed now and then, because it waited for `/readyz` to say "not verified". If the second node was the coordinator when it was killed, and its
successor wrote a heartbeat before the other two were killed, the second node has missed a session. It then [inherits no permit](serving-permit.md), and `/readyz` names that cause instead. The system is right: the
bucket shows a run that neither disk knows. With a pause of 3 s before the last kill, the test failed in both of 16 runs that had this coordinator, and in no other.

The wait now also ends on that cause, if the status counts an unverified or lost replica on the node. A node without a permit refuses requests whoever leads, so the test now also requires that neither node
leads a group. Its workload and limits are unchanged. With the same pause, it and `exclude_node_with_old_disk_from_quorum` passed 48 of 48 runs, 5 of them with this coordinator.

## A long-poll at a soft deletion

[Checked](#independent-check-of-the-changes-after-a38d98b).

In f067613, `release_waiting_readers_on_deletion_soft_deletion_and_expiry` expects [410 instead of 404](bugs/long-poll-misses-soft-deletion.md) for the stream with a fork.
The simulator's tail workload checks the new `SoftDeleted` item as it checks `Deleted`.

## Reports on a relayed path

[Checked](#independent-check-of-the-changes-after-a38d98b).

`deliver_report_of_delays_ahead_of_earlier_relayed_messages` used a ping as its numbered message. Since 7fe256e [pings have no number](bugs/large-append-fails-on-relayed-path.md),
so it uses `SubscriptionsLost`, with the same assertion.

## Copies that have heard their original

[Checked](#independent-check-of-the-changes-after-a38d98b).

The copies in `delete_nothing_in_copy_that_has_heard_its_original` [no longer get a permit](bugs/copy-gets-permit-beside-original.md), so they become `superseded` instead of `contested`. The test keeps that case and its
comparison of the objects. A second case, in which a copy replaces a stopped node, still gets the permit and must become `contested`. It has also become the expected failure, and the old one is a regression test.

## Independent check of the changes after a38d98b

An independent reviewer (a model) that wrote none of them read every change to existing tests, mocks and the simulator from a38d98b to 005963b.
No checker or fault harness changed, nor did a seed or a time limit. All verdicts come from reading: no test was run.

| Weaker | Was the old test wrong? | To restore (open at 005963b) |
|---|---|---|
| 4d36eac removes the expected failures "no copy of a refused append follows a read that may not fence" and `settle_a_kept_producer_whose_copy_was_refused` | No. The copy can still follow the read, although the clients promise that "no abandoned append is stored after the read". The new tests require only that a later producer of the same process does not repeat it | Both, beside the new tests, and their known issue |
| fe81938: with an explicit ID, `retry_a_refused_append_after_a_read_and_another_producers_append` expects `stale_epoch` instead of a successful retry | No. `docs/clients.md` says that `retry_append` keeps working. The refusal prevents a repeated value, but also occurs without a proxy | The old case, at least as an expected failure, and a record of the cost |
| a1156a3 splits a test of f3ccf6e. A failed lookup must now continue only the read of a send, not that of a resumption | It required a design with which [the tester's script still failed](bugs/failed-lookup-replays-stopped-response.md) | Nothing: the cost is recorded, and both new tests compare the exact text |

| Other change | Verdict |
|---|---|
| d73eca6, be22f9f: `test_send_no_retry_before_retry_after` | The count of fences is restored, and must now pass |
| d73eca6: `rebuild_two_disks_after_crash_and_resume_in_store_outage` | It has the workload, pauses and check from before 4325479. With `cluster resume`, it does not test the coordinator's permit; the changed test does |
| fa9f819: retention beside a dead member | The earlier verdict stands: the old test was wrong, and the new one is as strict |
| d1f6387: `check_node_with_lost_appends_cannot_vote` | The old wait was wrong, because either cause is correct. As strict: the other cause needs an unverified or lost replica, and no node may lead. Without a permit, only the count of leaders shows a wrong election |
| f067613: 410 at a soft deletion, and `SoftDeleted` in the simulator | The old test was wrong: `docs/http-api.md` says 410. As strict |
| 7fe256e: the relayed report | As strict, with another numbered message |
| bd5e50a: copies that have heard their original | As strict: the objects are compared in both cases, and the former expected failure must now get no acknowledgement. Whether the test still fails without f0f1394 was not measured |
| 4213dd4: the setup of a remote cancellation | Only the way of appending changed. As strict |
| 1869f40, bd734d3, eb19993, b260f6d: four expected failures must now pass | Stricter. The workloads are the same, except that the resumption of a later response has two closures and an exact comparison |
| bd734d3: `package.test.js` installs `ai` 6.0.0 and 7.0.0 again | Restored |
| bd734d3 skips "a stopped read is not continued after a failed lookup" with `ai` 6.0.90 | As strict for the versions tested before. The skip hides a failure with a supported version, so it should be an expected failure |
| 4d36eac: the tests of a read without a write token, and `fence_a_dropped_producer_whose_copy_was_refused` | Their assertions are kept |
| 24b08ab: wire version 6 | As strict |
| New options in the faulty store, the tiering host, the recording proxy, `startChat` and `check_backup_of_replica_that_empty_disk_omits` | As strict: they are off in earlier tests |

`docs/guarantees.md` is unchanged. The clients' documents promise less in three places:

- The TypeScript README lets queued tool calls start after another device's cancellation. Since 1869f40 that exception is outdated.
- It requires messages to be saved with their IDs. An application that followed de4f570 and changes them [cannot resume after a reload](bugs/resumption-answers-unknown-message.md).
- `docs/clients.md` admits that a proxy's copy can follow a read, and no longer names the remedy of dropping the producer first. Its statements on explicit IDs predate fe81938.

## Restored client tests

[Checked](#independent-check-of-the-changes-after-005963b). bfa7771 restores the two expected failures that 4d36eac removed, and the explicit ID's retry as an expected failure. The skip for `ai` 6.0.90 is an expected failure too.
The tests of an unread response now store its rest before the lookup is answered, so that they do not depend on speed. Their assertions are the same, and they have two more cases.

## Client tests changed with `stale_read` and resumptions

[Checked](#independent-check-of-the-changes-after-005963b).

| Commit | Test | Change |
|---|---|---|
| ebe1dd4c, 394c3b84 | The three clients' tests of a repeated refused copy | A second producer must fail too, and a read precedes the last append. Rust's case `random` refuses the read's new fence |
| cecaebaa | `package.test.js` | Requires the narrower peer range |
| a3042f94 | "a stopped read is not continued after a failed lookup" | Stops the resumption, which now continues, before it awaits it. With `ai` 6.0.90, it is no longer an expected failure |
| a3042f94 | "cancelResponse closes an ignored response and that of the last message" | Also proceeds when the active response is replayed |

## Witnesses, snapshot messages and repairs

[Checked](#independent-check-of-the-changes-after-005963b). cb2115d adds a case to `refuse_to_trust_copy_that_has_rejoined_other_groups`, which [passed without its fix](bugs/rejoined-copy-replaces-witnessed-position.md).
Since c8a6006, `refuse_unknown_protocol_version` uses snapshot version 5. The setup of `repair_missing_object_on_followers_of_leader_with_new_disk` now uploads two objects for each group, and waits 6 s for each. All assertions stay.

## Independent check of the changes after 005963b

An independent reviewer (a model) that wrote none of them read every change to existing tests, the simulator and CI from 005963b to ecb7816.
No checker, simulator scenario or fault harness changed, nor did a seed. All verdicts come from reading: no test was run.

| Weaker | Was the old test wrong? | Now |
|---|---|---|
| cecaeba: `package.test.js` requires that `ai` 6.0.200 and 7.0.0 are refused. Before, 6.0.0 and 7.0.0 had to install | No. The package promises less, and [the faults with those versions](bugs/older-ai-sdk-repeats-text.md) are not fixed | The known issue and its expected failure stay, and the changelog has the upgrade step |
| 40d8626: in `become_unready_without_replicas_only_while_cut_off`, two voters return before the node must be ready, instead of one | Yes: one peer without a coordinator looks like a neighbor on the same side of a partition | [The cost](bugs/cut-off-node-without-replicas-stays-ready.md) is recorded. The checks before the return are unchanged |

| Other change | Verdict |
|---|---|
| bfa7771: the expected failures for refused copies and for an explicit ID's retry | Restored, with their known issues |
| bfa7771: the tests of an unread response | The same exact comparisons, with two more cases. The rest of the response no longer races with the lookup |
| ebe1dd4, 394c3b8: a read precedes the last append after a refused copy | The old tests were wrong: they required that a second producer succeeds without a read, which repeats a value. Stricter. `fence_a_kept_random_id_whose_copy_was_refused` covers the fence that the case `random` refuses |
| a3042f9: "a stopped read is not continued after a failed lookup" | The old wait required the resumption to end, which [truncated the response](bugs/failed-lookup-truncates-resumed-response.md). The comparison is the same, and must now pass with `ai` 6.0.90 too |
| a3042f9: "cancelResponse closes an ignored response and that of the last message" | As strict: both streams must be cancelled |
| 4606e64: a read renews a TTL of 10 s after 300 ms instead of 1 s, and a tail's test has a TTL of 200 s instead of 30 s | The old thresholds [shortened the TTL](bugs/ttl-shortened-by-crash-during-read.md). As strict: the boundary is exact, and the tail's interval is still 10 s |
| f546c61, e0caf00, 4606e64: three expected failures must now pass | Stricter, with the same workloads |
| 42cab08, cb2115d, 0aa363f, 938fcc7, d99bf34, 24126c0, 6a538c5: more cases or assertions | Stricter: the earlier cases stay |
| a42f72a, e6e3348: the setup of `repair_missing_object_on_followers_of_leader_with_new_disk` | As strict: a read must still fail first, and all objects must return within the same 15 s |
| c8a6006, f546c61: unknown versions 5 and 6, and `requested_offset`. 4bb09c0: `count_renewals` | As strict |
| 504c97a: CI installs strace earlier | No step is lost |
| The simulator's freshness marker stores a displaced position | No check changed. Unlike `store_position`, that write is no crash point |

`docs/guarantees.md` is unchanged. The TypeScript README now also requires saved messages to keep their text, and gives up on an earlier response after 5 s without a chunk.

## Readiness after a partition, without a coordinator

After 40d8626, two voters returned and elected a coordinator, so nothing tested the return to readiness without one. Both tests of `check_readiness_without_replicas` require it again, and for 10 s.
Beside a neighbor, the return of one voter must suffice, as before 40d8626. Without a neighbor, the node must stay unready beside that voter, and become ready when a non-voter returns too.
Both fail if an answer does not remove its sender from the silent nodes.

The old assertion without a neighbor stays replaced. It required readiness with one of six peers and no quorum, which is [the tester's bug](bugs/cut-off-node-without-replicas-stays-ready.md) after a restart of the neighbor.

## The deadline of simulated forks

An independent tester (a model) read 0598bdc. The simulator was wrong, since the gateway runs a fork under its deadline of 27 s. The check of 30 s is unchanged, but
can no longer fail for these forks, so their bound rests on the gateway's tests.

## Independent check of the changes after ecb7816

An independent tester (a model) that wrote none of them read every change to existing tests from ecb7816 to 4fdf08b. It ran no test.

| Weaker | Was the old test wrong? | Now |
|---|---|---|
| 5e82d49: Python's and TypeScript's tests of a fenced idle producer became expected failures. They also lost their checks of the renewals before the fence, of the error and of the content. Python's was not strict | No. [The fix was reverted](bugs/fenced-idle-producer-renews.md), and the README lists the bug | See eab8396 below |
| 0598bdc: a simulated fork is cancelled after 27 s, and repeated | Yes, [as above](#the-deadline-of-simulated-forks) | `answer_long_fork_in_time_and_continue_it_when_repeated` covers the bound |

The changes in af85fcf, 8c13777, 910521f, 942afba, 4b2e887, dd75fc2 and 6c501a3 are as strict.
910521f replaced the setup of `free_source_before_acknowledging_deletion_whose_first_reply_was_lost`, and did not keep the earlier one as a second case.

## Independent check of the changes after 4fdf08b

An independent reviewer (a model) that wrote none of them read every change to existing tests, the simulator and CI from 4fdf08b to e1d6e9d, including tests that were added in that range.
No checker, seed or CI step changed. The verdicts come from reading.

| Weaker | Was the old test wrong? | Now |
|---|---|---|
| After the change to wire version 7, `close_peer_connection_that_sends_garbage` still sent 6. It passed, but its three malformed frames were not parsed | No | Restored by d38dbd7 |
| 40d9e26: "cancelResponse closes a response that follows its own", new in e700950, is an expected failure if the first response is open | No. That part of the fix [closed a later response](bugs/cancellation-closes-other-devices-next-response.md) | The README lists the bug. The first half of "a failed lookup fails cancelResponse only if that has cancelled nothing" no longer reaches a lookup |
| 40d9e26: in "a resumption compares data parts and embedded files", new in fa0392a, a question with an added file must now get the response | Partly: the input is the same for an edit and for [an application that saves more parts](bugs/saved-link-counts-as-edit.md) | The README lists the bug. Its expected failure covers only a replaced link |
| 99022fb: an upload of 17 s that does not wait for memory must get its 503 within 28 s of its end. c2dd0a0 had counted from its start | That bound made a healthy cluster [refuse parts of a batch](bugs/slow-upload-shortens-waits-of-batch.md) | The bound stays for uploads that wait for memory. All cases have a lower bound too. This answer comes 36 to 45 s after the request starts, so the guaranteed 30 s hold only from the end of the body |
| a673f38: `lead_with_id_that_was_removed_and_reused_during_store_outage`, new in c1ca747, is an expected failure | No. [The fix lost appends](bugs/removed-position-outdates-reused-id.md), and was reverted | The workload is the same, and the README lists the bug |

| Other change | Verdict |
|---|---|
| eab8396: the renewal tests | Mostly restored. Both clients must renew twice with an explicit identity, and then store exactly one value. Python's expected failure is strict. The expected failures still check neither the error's type nor the case with an earlier append. TypeScript shows that a stream outlasts its writer timeout only with a random ID |
| f5edd81: Python's expected failure also accepts a stream that has ended before the fence | The old test raised `UnboundLocalError` after a stall. It passes under the same conditions as before |
| eac254a: the pipelining test measures and kills the node with the most appends | The old test [was wrong](bugs/pipelining-test-assumes-first-node.md). As strict: the same workload and assertions, and the killed node has carried traffic |
| d670fe5: the restore test removes every object that precedes the second append | The old test [was wrong](bugs/restore-test-removes-an-orphan.md). As strict: the same failure and message are required |
| 3381223: readiness after a partition | Stricter: no coordinator returns, and readiness must last 10 s |
| eeb7223: four expected failures of an ignored response must pass, and wait for the start of the check | The old wait for the lookup would deadlock, since the check is now part of the lookup. The assertions are the same. The output's request is now refused, and must still be sent exactly once |
| 4fec61e: tests and the simulator await `claim_bucket` | Stricter in tests: the coordinator must acknowledge the claim, where it only had to be sent. Later waits are as long, but start at the acknowledgement. The simulator ignores the result, as before |
| 977a315: a Python task gets `previous_value_refused` instead of the other task's `TypeError` | As strict: the content comparisons are the same |
| 4fec61e, 5869b5e, 61cfe45, dafd222, caa70bb, 7faef51, fa0392a, e700950, 6c754ca: expected failures must now pass | Stricter, with the same workloads |
| 30a9ec1: wire version 7 in the test of handshakes. 3597807: the launcher's hot budget. The faulty store's two faults of listings | As strict: the assertions and defaults are the same |

## From e1d6e9d to 63e1c85

An independent tester (a model) read these changes to existing tests, and found none weaker. Python's `test_renew_repeatedly_with_explicit_identity` now leaves its `with` block
by `FencedError`. It no longer covers a clean exit, but keeps its checks of the renewals and the content.

## Corrections of earlier verdicts

Three changes above made availability tests weaker, to protect against copies. `serve_during_outage_after_resume_and_single_reboots` and
`serve_without_bucket_until_restart_and_then_wait_for_operator` require a refusal where their predecessors required service, and
`own_bucket_after_two_disks_were_replaced_without_permit` lost its crash. The check of 30 s is narrower too: since 0598bdc it cannot fail
for a simulated fork, and since 99022fb it counts from the end of the body.

## Changes after fe32525d

Independent testers (models) that wrote none of these changes read their differences, through e63d078c, and those of b3a17b56 and bc5c4422. Of the tests that ab445e6d replaced,
they read only the names. Of the AI SDK's tests, they read those that were restored, and the changes after e023b128.

### Weaker, and restored

| Change | What was lost | Now |
|---|---|---|
| `stay_unclaimed_after_claim_while_release_0_1_uploads` ended its superseded case at the claim's refusal (8408c189) | It hid a defect. After another copy's claim, `cluster recover` did not look for uploads of release 0.1, and a claim then made the copy the owner beside them | The recovery looks for them, and the test requires its refusal |
| `keep_merged_objects_of_original_after_recovery_on_snapshots` (8408c189) | No object is deleted in an unaccepted epoch, so its last check could not fail | The nodes restart with the epoch accepted |
| `ignore_later_uploads_of_original_after_rollback_to_snapshots` waited for the restore instead of sleeping 10 s (8408c189) | The limit of the restore | The wait has that limit |
| `recover_from_dead_majority_and_replicate_to_returning_nodes` waited for an upload of its last appends (b7861e68) | No process test recovered committed bytes that only the survivor's disk held | A barrier tells the survivor of the commit, and nothing waits for an upload |
| The fingerprint revealed the rollbacks of the promise check, of `exclude_node_with_old_disk_from_quorum` and of `recover_rolled_back_single_node` (e1f546e8) | The other defenses against an old disk | They remove the fingerprint (6cb1c92f) |
| Expected failures copied files instead of snapshots, and passed (e1f546e8) | Eight reproductions with snapshots | They are expected failures again, beside the passing tests (6cb1c92f) |
| The first recovery of superseded clusters narrowed the swarm's drill, the harness's `cluster-copy` and two `refuse_claim_of_copy_*` tests, and never ended its exception for sole voters (a01b3923) | It hid [the loss of acknowledged appends](outdated-state.md) | Reverted (ca3c8c42). In 8408c189 both faults are unchanged, the two tests cover a claim and a recovery, and the exception ends |
| About ten AI SDK tests resumed or cancelled a second time (d4eba46b) | One call no longer had to follow or close a later response | Both the behavior and the tests are back (e023b128) |
| Two Python tests of refused values passed an option, and a Rust test no longer retried a failed producer after its successor (ab445e6d) | They hid a gap and a duplicate with the default settings | Both clients are fixed, and the tests use the defaults (e97d560e, e5a9a779) |

### Narrower

Each follows a change of behavior, or leaves a case untested.

| Change | Not required any more |
|---|---|
| The simulator and the harness recover the original of a drill instead of claiming the bucket (8408c189) | That its streams stay open. Only streams of earlier epochs may be closed, and the simulator also requires a planned group. No check of a byte has an exception |
| The simulator accepts one synced node, and injects no loss of a disk, until a recovered group has all its voters (8408c189) | That a drill's original survives a lost disk at that moment. It does not. The simulated operator also waits for all nodes |
| The fork workload skips a fork that a recovery closed during its repeated creation (8408c189) | The content of that fork, which can have either of two lengths |
| Three tests of `restore_branches` append to new streams after the recovery (8408c189) | That a restore chooses between two continuations of one stream. The recovery has closed it. The test of contested copies still has that choice |
| The tests of `cluster recover` no longer run a second time with `--keep-uncommitted` (b7861e68) | A power loss at each step while the survivor has entries after its checkpoint. Other tests cut and export such entries without an interruption |
| Models with copies end at the recovery, and check liveness only if all nodes are reachable (2a2f67d4) | Nothing that an earlier model checked. No model has the rule that a superseded group keeps its whole log |
| Two Rust tests retry after a running producer's append and a read, not after a read and a new producer's append (e5a9a779) | That the old sequence succeeds. It gets `ProducerReplaced`, which 48 new cases require |
| Tests of barriers replace those of `stale_read` (ab445e6d) | That a new producer fails if its read preceded the resumption of a failed Rust producer, and that a read without a write token succeeds after refused attempts |
| A stopped AI SDK read is completed by a resumption, two copies of `ai` need `extendChat`, and versions below the peer range are not tested (d4eba46b) | The earlier behavior. A differential test against `DefaultChatTransport` is new |
| The chat test of a pending Stop is unchanged, but the server now closes the stream too (5c40c055) | That the page alone closes it |
| The chat test kills the node of the last shared response, not of the turn's own read (46f06c64) | That this node carried the turn, if the page has two responses. The text is still compared |
| A refresh without readers no longer ends a tail's hold on the TTL (3983a68f) | That case of `expect_no_renewal_after_a_tail_has_ended`. Only an `Unsubscribe` releases a hold, and three cases require that |
| The harness sends half of its SSE reads through shared responses (4d446b8c) | Half of the SSE reads of single streams. Both kinds get the same checks |
| One CLI test of a move stops with SIGTERM instead of SIGKILL (e1f546e8) | That copies of crashed nodes continue by themselves. They need `cluster recover` |
| mypy checks only source files (30c2686a) | The annotations of the promise check, the soak and the known bugs |

### As strict, or stricter

| Change | Why |
|---|---|
| Other tests call `cluster recover` where they claimed a superseded bucket (8408c189) | They keep their checks of the bytes, and several add that the streams are closed. Claims that failed silently assert their error |
| `report_success_or_unknown_outcome_after_failed_heartbeat` replaces `complete_claim_after_failed_heartbeat` | It has the same fault, and a longer one |
| The model's recovery reaches any set of nodes, and must keep everything with an intact quorum of the survivor's membership (b7861e68, 2a2f67d4) | More recoveries, and the same condition for three nodes. A removed replica has no log, and so is not intact |
| `cut_overwritten_append_beside_undetected_copy_of_voter` (b7861e68) | It asserts the exact offset. `restore_object_that_survivor_has_uploaded_again` only changes its setup |
| The export test skips a repeated producer sequence (0f5d0e27) | The manual allows exported retries. Each line must now have the bytes of its sequence |
| `send_only_segments_of_missing_object_whatever_the_hot_budget` replaces a test of the snapshot's bound, and an expected failure (f1d68823) | The first asserted the loss. The second tested a deleted method |
| `tests/file-systems.sh` (3b2ebddc) | More steps, and any origin but the original counts as an alarm |
| The harness's `rollback` and `old-directory` use recognized copies (bf510535) | `stale-quorum`, `duplicate` and `cluster-copy` stay unrecognized |
| `count_tail_for_25_s_after_its_missed_renewal` allows 3 s more after an election (3983a68f) | Only new cases have one. The simulator also counts open tails toward a TTL now |
| The harness adds bounded reads, the simulator metadata updates, and the model checks the row archive (33a947c3, 5c143dfb, c94b8a11) | Only additions. The scenario `restore` is split into functions with the same steps |
| The Rust tests' proxy reports an append before it answers, and two tests have names of their own (497dbf8d, e5a9a779) | No assertion changed. The producer suite adds a successor and a flush |
| The AI SDK's stress test waits for each turn's requests, and has twice the faults (b3d01767) | It compares more. The test of six tails is required to pass, also with 200 (46f06c64) |
| `keep_repeated_attempt_out_of_next_incarnation` expects the original acknowledgement (0532cd96) | It must name the old incarnation. The simulator also rejects a first attempt that is answered as a duplicate |
| `read_queues.rs` replaces three tests of the refusal on which the shard polled (54118433) | They have the same budgets, and exact times. The router test also requires that the other group's reads are sent |
| The pacer's tests, and the soak test of a stall (72efd161) | The first moved with their assertions. The second gains a slow store and a check of latency |
| A weak tag of the current state satisfies `If-Match`, and the faulty store refuses a PUT mode with `NotImplemented` (8143b36e, 2b6222b8) | An outdated weak tag still gets 412, and the store's test has the same assertions |
| `purge_removed_replicas_in_consecutive_checkpoints` has a backlog of fragments (a25965bd) | The same limits, and no replicated row may remain |
| Tests have new wire and format versions, and golden entries of the unreleased version changed (62085891, 77cea3ee, e773a03e, 5c143dfb) | Each still uses an unknown version. The 405 test uses another method, since `PATCH` exists |
| The census counts `cluster-versions/` as permanent (62085891) | Like `recoveries/`, which it does not bound either |
| Suites get timeouts, reserved cores and shared launchers (30c2686a, 29ccd681, 897bdc7f) | No check, seed or workload changed |
| The producer suite's proxy forwards compressed reads unchanged (bc5c4422) | No check changed. b3a17b56 only adds a test |
| Five rare paths are required of directed scenarios instead of the swarm (d1a4cc24) | All earlier seeds still run, and each path is still required |

### Checked later

Another independent tester (a model) read these.

| Change | Verdict |
|---|---|
| CI did not run the scenario `archive-forks` (37e35c11) | Wrong: it dropped a failing scenario. It has been back since d6cac11a, with the same limits, before the archive was switched on |
| The archive's model has no rules of postponement (e7323fc1) | Narrower. Those rules modelled a mechanism that was not built, but nothing replaced them: the model has no delayed request for a due stream. The scenario `archive-outage` has one |
| The simulator's object checks accept referenced tables, and the bytes of archived streams (3f85c488) | As strict. A new invariant decodes every live table, and requires that dead runs are gone after the erasure deadline |
| Above 100 simulated nodes, each node may have 2 √N + 19 peers (aed03a08) | Narrower with routed clients, where the limit was 19, and stricter for the coordinator and unrouted clients. CI runs no such cluster, and its limit is unchanged |
| A TypeScript test counts polls of the routes by their URL's prefix (f19eaed9) | As strict. Polls now have `?since=`, and every request must still go to the balancer |
| The in-memory row store answers half of all loads at once (16cff2a3) | Stricter: both paths of a load run. Every seed replays differently |
| The tests of `resident_filter.rs` moved to the new table's filter and cache (68a9f15d) | As strict. No present key is excluded, under 0.8% instead of 5% of absent keys pass, and the cache's test checks the budget and its release |
| `bench --batch-interval` waits for the previous response, and keeps 4 appends in flight (44aad25d), later 64 (b857c2cf) | As strict: the verification is unchanged. The batched load of the promise check and of the soak of a stall is now pipelined. Batched benchmarks are not comparable across these commits |
| Four recovery tests were made stricter again (3c912858, 4530ec27) | Stricter. Each adds a limit or an assertion, or removes a wait |

## Changes after 2a629094

An independent tester (a model) that wrote none of them read the changed and removed lines of the tests, the harness, the simulator, the model checks and CI, through 60689c6b.

### The reload guard of the AI SDK's stress test

9aa528cc fixed the client, and also changed the guard that skips a reload. The old guard let a reload through while the next step's request had no answer, because that request's default message ID
contains the previous stream's name. The verdict is **narrower**, and the change hid no part of the failure in CI:

- The guard's comment, unchanged since e023b128, excludes a reload unless the tab knows the response. A request without an answer has a response that the tab cannot know, so the old guard missed its intent.
- The excluded reloads are real, and the manual's promise had covered them. It now [states that limit](../docs/ai-sdk.md#limits), which no test covers.
- The failure in CI was a stall, and stalls remain with the old client and the new guard. Seven of those nine differences are in a case without reloads.

These are the conversations that differ, of 1,200 in virtual time (seeds 1 to 240, `ai` 6, no variations):

| | Old guard | New guard |
|---|---|---|
| The client of 2a629094 | 11 | 9 |
| The fixed client | 2 | 0 |

An attempt to bring those reloads back, with a check that allows only a repeated step, failed in 2 of the 8 seeds that had such a reload. The route answered 204 before the response existed, and the
test's routes save no response. That is the case that the guard is for, and the manual now names this outcome too.

### Weaker, and restored

| Change | What was lost | Now |
|---|---|---|
| `fence_a_failed_producer_that_was_created_before_its_stream` and `keep_a_barrier_pending_after_a_refused_host` fail their producer with 503 instead of 504 (acb21141) | Both sequences with an unknown outcome, which is the case that the commit changed | Each runs with both statuses |
| `recover_and_export_many_groups_despite_store_errors` has a flush interval of 600 s instead of 2 s, and waits for the first checkpoint (dae94ea6) | The old test was wrong: its precondition of over 64 objects depended on a random phase. But the long interval also applied to the survivor, so no periodic checkpoint met the recovery | Only the setup has the long interval |
| `find_record_in_bytes_of_longer_chunk` went with the cache's long chunks (d6cac11a) | The only check that a truncated chunk is refused | `refuse_truncated_chunk_and_cut_longer_one` |

### Narrower

| Change | Not required any more |
|---|---|
| The next release of the scenario `upgrade` keeps this release's oldest version (dae94ea6) | An upgrade to a release that drops cluster version 3. The old formula gave it this release's newest version as its oldest, and with two versions [2 of 40 seeds failed](feeds.md). The workload is as it was with one version, and no existing binary is affected, but the defect is open: such a release refuses a disk that has lost all but its identity |
| A fifth of the swarm's seeds archive, and a quarter have a feed (2a881b06, dae94ea6) | No check. The 400 seeds are drawn anew, and about 80 of them now have a flush interval of at most 1 s. Every earlier path is still required |
| `read_at_the_hot_budget` expects the read to send an append (acb21141) | That a read sends none, which is the changed behavior. The read must still succeed at the hot budget, and the checks of the content are the same |
| `store_an_append_that_a_proxy_has_refused_before_a_read` expects the same append again, not a barrier (acb21141) | A barrier after a proxy's 408, 429, 503 or 530. It is the assertion of release 0.2, and the previous row's tests cover the barrier after a refused repetition |
| The simulator allows a repeated PUT below `lost-tables/`, and the census counts those objects as permanent (d6cac11a) | A bound on them. There is one name for each group, and only an operator's command writes it |

### As strict, or stricter

| Change | Why |
|---|---|
| The swarm's availability check first waits until recovered groups have their voters (95cf3aab) | The old check was wrong in seed 302138: it failed a sole voter, which is a majority. The wait does not excuse seed 403975, whose learners never caught up: clients keep running, and the wait fails after 120 s. The product was fixed, and a new scenario allows 15 s. Seeds without a recovery do not wait, and the failover limit is unchanged |
| `store_no_value_twice_when_a_replaced_producer_is_flushed` expects an acknowledgement after a 504 (acb21141) | The read has stored that append. The offset is exact, the content check is the same, and refusals still get `ProducerReplaced` |
| `fence_through_the_producers_client_if_the_reader_may_not_write`, `read_only_a_closed_stream_if_its_producer_cannot_be_fenced` and the producer suite (acb21141) | The first covers the barrier and the append, and checks their headers. The second scripts more requests for the same assertions. The suite adds a resumption between the read and the successor |
| `resume_tail_set_after_partial_message_unavailable_item_and_refused_token` expects `partial_bytes` (e27a6958) | It requires the same message and offset, and the exact count |
| The AI SDK's conversations use `performance.now`, restart the idle count after a fault, and abort their reads at the end (9aa528cc, 711d0662, 70c7dce3) | The cases, limits and comparisons are the same, and a turn must stay complete for longer |
| `archive-cached-tables` replaces the old `archive-lost-tables` (d6cac11a) | Stricter: one replica has the tables instead of all, in 40 seeds instead of 4. A second PUT of a table must have the same bytes, and only scenarios that lose tables allow it |
| The agreement invariant exempts one group, and the archive's test ignores the content sum of its reference (2804883a) | Only the new scenario `divergence` has such a group, which must agree at the end. The reference has another log, and the follower's sum is compared. Golden lines changed only for the unreleased version |
| `reject_runs_before_activation` activates version 4 (b5b00d4f) | That is the last version without the archive, as before |
| The tests of the pacer, admission, compression and retry schedule (1073d238, 06ee7405, a9a6b413, 3fb5ccd7, 88560346) | They follow renamed or added parameters, with neutral values. No limit or assertion changed, and the router's overload tests only gained one |
| The row store's tests import tables, and its test of write amplification passes the base separately (1073d238) | The same limits, and more crash points |
| The harness checks a feed and the state checksums, and CI has more jobs and fuzz targets (dae94ea6, 2804883a, b5b00d4f, 1073d238) | Only additions |
| The harness's `upgrade` uses feeds and the archive, and restores after a merge. `upgrade-pauses` no longer restores (53ad2242, 2402ca86) | Stricter: CI runs both, and the restore meets more formats. Only a feed that is created after the first streams starts with an excused gap |
| Two tests of corrupt rows wait for the node's own restart before they read (b2a92252) | The old tests were wrong: that restart may reset a connection. No read now precedes it, but the node must not have begun to serve, which it never had to show before. The awaited message comes from the new process, and reads still meet its repair |

## Changes after c6ba2d10

An independent tester (a model) that wrote none of them read the changed and removed lines of the tests, the simulator, the load generator and CI, through 95280056.
The method is reading, unless a row names a run. Nobody else has checked that tester's restorations.

### Weaker, and restored

| Change | What was lost | Now |
|---|---|---|
| The simulator's memory limit grows by the run's largest command (c1c9af16) | The old check was wrong for a feed's batch of 55 KB. But any oversized entry, such as one of a restore, now raised its own limit | Only a feed's batch that exceeds a client's record counts (f81d9ac3). The two seeds that had failed, 400 swarm seeds and 134 of the restore and feed scenarios pass |
| `forced-recovery` and `survivor-copy` accept a sole voter's loss that a drill's recovery has announced (9eaffb8f) | The old oracle was wrong in seed 92. But a superseded cluster's plan also lists groups with a quorum, and one whose most complete replica was on a second disk passed for a sole voter | The group must lack a quorum (79d8f3ae), which is stricter than before. Seed 92 and 124 others of the recovery scenarios pass |
| The promise check draws from one more fault of the store (daafa825) | Its seed drew other faults. In runs of both versions, CI's kill met a slow store instead of a stalled one, and its rollback no store errors | The short run has its earlier schedule, and passed five runs on a busy core (f6ba162e). Only the full run has the slow store |
| The promise check drops a stream whose repeated creation met its writer timeout (daafa825) | The status and the 30 s limit of that stream's requests | Both are checked, now also for a TTL stream with an ambiguous creation (f6ba162e) |

### Narrower

| Change | Not required any more |
|---|---|
| `cut_overwritten_append_if_claimant_has_published_no_position` is a new expected failure (d8a10f53) | No test changed, but the product was right in this history before. It needs the loss of a majority, and its disks and bucket equal those of [a history within the fault model](kept-entries.md#a-lost-claim) in which acknowledged appends were cut. The test expects exactly its own assertion to fail, and two siblings require the cut whenever evidence exists |
| With a route map, the generator leaves a node only after silence, not after a request's timeout (ea38c21c) | That a cluster survives clients which resend through a busy leader's peers. The first run of the peak with faults did not. The verification is the same, and the Rust client changed too. The Python and TypeScript clients still leave a node after one timeout, until its next success, and have not run at that load |
| The peak with faults keeps 15 s between the restarts of four nodes (e80cf237) | That the cluster survives the restarts of two whole zones 12 s apart. The first run did that by a defect of its script, and collapsed. It is [not repeated](peak-with-faults.md), so the second run does not show that this collapse is fixed |
| The test of a backlog of new tokens sets `token_queue_timeout` to 5 s (2cbd8c84) | That is its earlier value, and the assertions are the same. With the new default of 0.9 s, a backlog gets 503, which a new test covers |

### As strict, or stricter

| Change | Why |
|---|---|
| The promise check's timeout of 40 s starts once a request is connected (daafa825) | The limit of 30 s always excluded that time, and the search for a node keeps 40 s. The client's own sleeps are excused: up to 2 s in a late attempt, and 1.5 s in a slow read. Both are new |
| Its other changes (daafa825) | Stricter: an error needs a code, and a TTL stream's durability is checked until it is seen to expire. The new accepted codes each have a check of their cause. All earlier faults, lifecycles and mutations remain, and 40% of the streams are now JSON |
| A coverage test of the simulator runs up to 240 further seeds (efceaf39) | Every fixed seed and required path remains, and the further seeds must pass. A path that becomes rarer is noticed later |
| The next release of the scenario `upgrade` drops all earlier versions again (bef9389c) | Stricter. It restores what dae94ea6 had given up |
| The identity's tests use format 6 as the unknown one, and format 4 by name (bef9389c) | Format 5 now exists. A new test requires format 4 at cluster version 3, which the baseline reads |
| Test doubles handle `QueryPlan::Propose`, and the golden log has three more lines (b66a4d8a, dd47572d) | The archive's model requires the same command from its reference. No existing golden line changed |
| Shared functions of the process tests became public, and an executor's test double records priorities (4fa549c5, 8a431550) | The same conditions and assertions |
| Invariants in `raft`, `replication` and `streams` (1a7af800) | Only additions |
| Three restored checks (501db701) | Stricter. Each keeps its earlier case and assertion, and adds the lost one |
| The compression's round trip has a forwarded message (aed03a08) | The three earlier limits are unchanged. The test of damage draws from four kinds instead of three |
| `reelected-coordinator` keeps its slow store for one more listing (0e0d051f) | The wait that it must interrupt now follows from that listing. The limit of 12 s and the seeds are the same. Its author saw 8 of 8 seeds fail without the fix |
| `serve_soon_after_power_loss_and_store_stall` is no longer expected to fail, and the planner's tests pass the map (0e0d051f, afa626f8) | Stricter, and the same assertions |
| The tests of released data tell release 0.3 from earlier ones (3726fb31) | Each earlier archive keeps its assertions, and one more header is compared. Only the new archive skips the refusal beside a peer of release 0.2, which concerns a directory without a cluster version |
| The benchmark of many streams compares with a cluster that archives nothing, and skips empty records (8925ff24) | Stricter: the baseline no longer pays for lookups. An empty record names no stream |

## After release 0.3

Six independent testers (models), who wrote none of these changes, judged them from their diffs. A verdict describes the commit that it names.

### Permits, tokens and listings

| Commit | Test or document | Change | Verdict |
|---|---|---|---|
| f0025df6 | `shorten_an_expiry_only_with_delete` | Removing a TTL now needs `delete`; three further cases | Stricter. The old form was wrong: reads postpone a TTL but not the retention, so the removal can delete a stream earlier |
| f0025df6 | `end_tails_after_key_change`, now `end_idle_tail_after_its_key_is_removed` | Removes the key instead of appending a space to the file | As strict for revocation, with new tests that no later byte arrives. The old form required the end of tails whose key was still valid, which no document promised |
| f0025df6 | docs/security.md | A token must last until the body has arrived, and no read returns later bytes | Stronger |
| 3e35cd19 | The gateway's test server | The admin handler can wait for ever | As strict: only new tests use that |
| 1acd140f, d6422814 | `small_node_exceeds_memory_budget.py`, an expected failure | Deleted. A unit test checks that such a node does not start | Acceptable, but the setting was removed, not made to hold. The script was deleted two commits before that refusal. At 256 MiB, its load at twice the rate peaked at 203 MiB in one independent run |
| d6422814 | `start_without_huge_pages_below_the_budget_for_each_worker` | Deleted | Justified: its configuration and its code no longer exist |
| d6422814 | `catch_up_from_snapshot_without_object_store` | 64 to 256 MiB of memory, and 48 to 75 MiB of missed appends | As strict: the node still misses 2.4 times what the log holds |
| d6422814 | `recycle_wal_and_recover_from_checkpoint` | 128 to 512 MiB | As strict: the load and the limits on the WAL are unchanged, and the 160 MiB still exceed the unsaved budget several times |
| d6422814 | `queue_cold_reads_that_exceed_their_budget` | 256 to 512 MiB | As strict: with two workers, the budget of stored reads is at its minimum in both |
| d6422814 | `tests/soak/soak.py` | Two workers to one, at the same 256 MiB | **Weaker.** The old setting no longer starts, but the soak now covers no message or memory between workers. Two workers with 512 MiB would keep that |
| d6422814 | docs/configuration.md, docs/capacity.md | The budget is a limit instead of a target; the minimum rises from 64 MiB to 256 MiB for each worker | Stronger as a bound, **narrower** in what starts. The changelog and the upgrade steps must list that |
| d143a5f6 | `let_slow_upload_wait_for_memory_that_is_free_before_its_deadline` | No longer expected to fail | Stricter, with the same limits |
| 59edec8d | docs/http-api.md | Only JSON that is not an array has a limit of one byte less | Not weaker |
| d260dfb6, 0aad3d07 | The simulator's settings | A scaled limit on WAL batches, then raised to twice the largest entry, including a feed's delivery | Stricter than release 0.3, which had no scaled limit. The first form was wrong: production asserts at compile time that an entry is at most half of a batch. Any large entry raises the limit until the node restarts, so the check is looser after one |
| 6f8899ba | `slow-decoding` | 64 to 100 streams | Stricter |
| 6f8899ba | The router harness's `take_messages` | Omits cancellations | As strict for all earlier messages. Older tests cannot notice a surplus cancellation; a new test checks the expected ones |
| 6f8899ba | The state machine's archive simulation | Passes an unlimited number of visits | As strict: the earlier call had no limit |
| 6f8899ba, 3eef450f | docs/conversations.md | Sorted listings of prefixes with thousands of streams are paced, and the excess gets 503 | **Weaker**, as the recorded cost of the fix. 100 concurrent listings of 9,000 streams were all answered |
| 2833e672 | The replication scenarios' cluster | Nodes with only a router cannot be paused | As strict: those nodes are new |
| be655665 | docs/performance.md, docs/capacity.md | 300 B between nodes for each append is missed by default | **Weaker** performance promise, as the stated cost of the safe default for compression |
| a262f224, b7342f20, fdc49418, 2fc01eff, b9b21beb, 244bdf18 | | No existing limit, timing, workload, seed or assertion has changed | Nothing to judge |

### Timers and expiry

| Commit | Test or document | Change | Verdict |
|---|---|---|---|
| 0aad3d07 | The assertion on the size of a WAL batch | In every debug build, each record raises the writer's limit to twice its own size, for the writer's lifetime | **Weaker.** The old limit was too low for a feed's delivery. But now no single entry can fail the check, whatever its kind or size, even at the production limit. One large entry also loosens the check for all later batches. As strict: exempt only a feed's delivery, only for its batch, and never beyond the production limit |
| 0852bb35 | The simulator's check for unexpected stops | It accepts "another node has joined with its ID" from a machine that has moved, and whose removal was requested | **Justified, but slightly wider than needed.** The old check rejected a correct refusal. The new flag is set before the request, also if that fails, and is never cleared. Nothing checks that the stopped server is the old one, so a wrong refusal of the new server would pass |
| 78148322 | `omit_no_stream_whose_deadline_an_uncommitted_patch_removes` | Dropped entries replace hung WALs. The waits grow from 240 to 300 ms, and from 100 ms to 1 s | Stricter. With hung followers the listing had no answer, so the assertion could not fail. The longer wait is for the retransmission. The test would still accept a listing without an answer |
| 80397cb1 | The scenario of missed archive passes | All nodes are down for 2 s around each pass, instead of one killed leader | Stricter: every pass is missed, and the bound on lateness is unchanged |
| 6f8899ba | The scenario `slow-decoding` | 100 streams instead of 64 | Stricter. The journal records 5 of 12 failing seeds at that size before the fix |
| 6f8899ba | The router's test harness | `take_messages` omits cancellations, and collects them separately | As strict for the earlier messages. Existing tests do not notice a superfluous cancellation |
| 708eaec0 | `let_report_of_delays_overtake_many_small_writes` | Also runs with a forwarded report | Stricter, with the same limit |
| 4966cee3 | `count_silent_tail_for_25_s_when_a_patch_sets_a_short_ttl` | A fifth case, with a request ID | Stricter |
| 2b99b986, 2833e672, e97bdd04, a18fe965, cb3a53ff, 6f8899ba | Helpers of the scenarios and the state machine's tests | New parameters, visibility and imports | As strict |
| 708eaec0 | docs/tiering.md | Beside a congested node, timers can be several seconds late, or 25 s after its crash | **Weaker,** as the price of not firing early. A node that can send but not receive exceeded even this bound until 2aa27723 |
| 708eaec0 | docs/tiering.md | Timers also do not pause for clients that reach only a node that is cut off | **Narrower.** It states what release 0.3 already did |
| cb3a53ff | docs/tiering.md | For 25 s after a fault or a change of leader, a patched TTL can be up to 25 s late | **Weaker** than the TTL plus 10%, as the price of not firing early |
| 65805c34 | docs/tiering.md | A download renews a TTL only once it has lasted 100 ms | **Narrower.** It states existing behavior, and remains after the revert |
| 65805c34 | docs/tiering.md | A store whose clock is behind makes `Stream-Expires-At` late by its error | Was weaker. 8467a10e has reverted it |
| 92c1d74d | docs/tiering.md | The minute for a removal no longer holds for millions of streams at once, or for archived streams in a store outage | **Weaker.** Release 0.3 promised the minute without conditions, and missed it |

### Recovery

| Commit | Test or document | Change | Verdict |
|---|---|---|---|
| f29c2fb5 | `outdate_original_replica_after_lost_claim_only_with_later_position` | Moved to `replicas.rs`, and judges one replica instead of the directory | As strict: the same three cases and both assertions |
| f29c2fb5 | Model check `copies` | Reads `votes_as_lost` instead of `VoteRestriction` | As strict: both say whether the replica votes as lost after `cluster resume` |
| f29c2fb5 | Golden layouts | `Presence` and `DiskEvidence` gain trailing fields; a message and two layouts are new | As strict. Real clusters that mix this build with release 0.3 recovered without a loss |
| a2533498 | `recover_and_export_many_groups_despite_store_errors` | Creates its 256 streams concurrently, after all groups are available | As strict: the error rate and the limits of three attempts and more than 64 objects remain. The old workload relied on idle commits staying unsaved, which the commit fixes. The new one depends on finishing before those commits are saved |
| 05397e46 | The simulator's swarm | One more fault, one more invariant and one more required path | Stricter. The longer list of faults changes what each fixed seed of the swarm draws, so such a seed no longer replays the failure for which it was chosen |
| 2eac1ebf | `lose_and_regain_zone` | Expects `groups_total + 1` under-replicated groups | As strict: still an equality. The old count omitted the metadata group. The status can now show more under-replicated groups than groups |
| 2eac1ebf | The simulator's `can_corrupt` | After a recovery, spares only possible survivors instead of all disks | Stricter |
| 2eac1ebf | The simulator's `recover_cluster` | Counts `CorruptSurvivor` as a refusal | As strict: the error is new, and precedes any change |
| 2eac1ebf | Model check of forced recovery | A later epoch replaces a replica by a snapshot | As strict: it follows the code, and no property changes. It does not call `mark_conflicting_replicas`, so it says nothing about that rule |
| e25a8d39 | `deliver_reused_indexes_after_recovery_of_the_source` | Matches `Synchronize(1, Some(_))` instead of comparing with `Synchronize(1)` | As strict: the epoch is still exact, and the new field must be present |
| 358238c6 | `docs/recovery.md`, `trust-disk` | Refuses a disk with a replica that has not caught up since a later position, instead of any disk behind the record | Narrower, and rightly: the old rule refused a disk whose replicas had all rejoined |
| 358238c6 | `docs/recovery.md`, "What is kept" | States that a commit is saved within about 0.2 s, or 0.7 s on a follower | Stronger. The new test allows 0.25 s and 0.9 s. On real processes, 200 of 200 appends were kept after 0.7 s |
| 2eac1ebf | `docs/recovery.md`, steps 4 and 5 | Adds the refusal of a corrupt survivor, and the advice to recover again | Not weaker in its words, but at that commit the code kept less than "What is kept" promises. A second recovery cut acknowledged appends beside a voter that had missed an election, although `copy-before-erasure.md` says that only a crash during an election does that |
| e25a8d39 | `docs/feeds.md` | A recovery undoes a change of feeds only if no group has kept it; requests for feeds get 503 until every group is available | Stronger for data, and **weaker for availability**. The journal records that cost |

### Corruption and restores

| Commit | Test or document | Change | Verdict |
|---|---|---|---|
| 3d409b0c | `suspend_restore_at_unknown_version_of_reference_list` | The list with the unknown version is named `ffffffff-0000000000000000-0000000000000000` instead of `ffffffff` | As strict. No release writes the old name, which now counts as another program's object, and a new test covers that. The content and all assertions are unchanged. A later release must keep the three-part name, or this one ignores its lists |
| 30e85845 | `compute_equal_checksums_on_every_replica` | Odd seeds activate cluster version 7 instead of 3, and the number of seeds is unchanged | Slightly weaker for version 3, which mixed clusters still use: it has half its seeds. The old form was not wrong. Running each seed at both versions would restore it |
| 30e85845 | `match_golden_entries_headers_and_rows` | Six lines are rewritten, and six are added | As strict. All six rewritten lines are of version 7, which no release has. The lines of versions 1 to 6 are unchanged |
| 30e85845 | `keep_a_difference_that_a_delta_snapshot_does_not_replace` | Its body moved into a helper | As strict: the same inputs and assertions |
| 30e85845 | The tiering tests' host; `rewrite_in_steps`; the state machine's replica; the fuzz target `segment` | The host confirms every segment by default, and new results are unwrapped or returned | As strict. The old tests see the old behavior, and the unwraps add a check |
| 30e85845 | The benchmark `apply` | It runs at version 7, and also times the encoding | No limit depends on it |
| 61636733 | `keep_intact_groups_and_quarantine_of_last_node_through_recovery`, `restore_only_corrupt_group_from_peers` | They also invert a bit of each table's parity | As strict. Otherwise the parity would repair the block, and the salvage would not run. The assertions are unchanged, and a new test covers the repair |
| 61636733 | `report_corruption_as_corruption`, `keep_rows_or_report_corruption_when_pending_merge_is_corrupt` | Faults avoid the parity page | As strict. They hit the same kinds of bytes as before, with the same seeds and minimum counts. No read uses the parity, so faults there would only lower the counts |
| 136b126a | `repair_one_inverted_bit_in_each_table_of_only_replica` | It waits for the repair's log line and for status 200 before it reads back | As strict. The node executes itself again by design, so a reset connection is a right answer, and the old form was wrong. The log line is still required |
| 136b126a | `replay_wal_after_applied_bytes_have_changed_in_memory` | It waits for status 200 before it reads back | **Weaker.** The old form was wrong about reset connections. But `wait_until_readable` discards the body of the first 200, which is the read that meets the changed byte. If that read returned the wrong byte and the node restarted before the next one, the test would pass. The helper should compare the body of each 200 |
| 4fdf461b, 68bcc220, f2cacd78, da89ace5 | | They only add tests, and da89ace5 moves one's setup into helpers | As strict |
| 30e85845 | `docs/guarantees.md` | A new row promises that a changed bit of stored bytes in one replica's memory is harmless, and a new exclusion names unchecked memory | No earlier promise covered faulty memory, so none is weaker. The row claims too much: a logged entry is unchecked until it is applied or replicated, and the exclusion does not name it |

### Clients

| Commit | Test or document | Change | Verdict |
|---|---|---|---|
| 2f6b4d99 | `haproxy.test.js`, stalled reader | The HTTP/2 half is deleted | As strict for what remains: the proxy now refuses that protocol. HTTP/2-only clients lose service |
| 2f6b4d99 | `haproxy.test.js`, abort over TLS | It requires a refusal of HTTP/2 instead of its negotiation | As strict. It also covers HTTP/2 without TLS, and still requires the abort |
| 420e05f5 | `test_repeat_large_appends_one_at_a_time_after_timeout` | An event replaces a busy loop | As strict: the condition and the assertions are the same |
| 420e05f5 | `claims.test.js`, reloaded page | New, and marked `todo` | It replaces nothing |
| 609242ba | `workerd.test.js` | The compatibility date is a parameter | As strict: the default is the earlier date |
| 2bab62a9 | `chat-sidebar.test.js` | 18 "Ready" marks instead of 0 and 1 | As strict. The counts are exact, and the earlier ones expected the loss of unread marks |
| 2bab62a9 | `chat-sidebar.test.js`, page's token | Two more refusals | Stricter |
| 5abcc2d4 | `test_client.py`, `client.test.js` | The refused name is `..` instead of `a/../b` | As strict. The latter is now supported, and TypeScript addresses it correctly, also through HAProxy |
| 5abcc2d4 | `worker-thread.test.js` | One more fault | Stricter |
| 5abcc2d4 | `resume_a_tail_at_the_last_complete_page` | The query has `heartbeat=15` | As strict |
| c02fb3fe | `docs/producers.md` | A read or barrier fails a Python producer after a cancelled call | **Weaker.** The fourth guarantee no longer holds for a producer that other tasks still use, and programs for release 0.3 break |
| c02fb3fe | `docs/http-api.md` | A range keeps characters whole only in `text/*` streams | **Weaker in wording.** Nodes did no more before, and the TypeScript and Python clients now align other types. Rust and the command line do not |
| c02fb3fe | `docs/producers.md` | TypeScript refuses `NaN`, an invalid `Date`, and a `Map` or `Set` with entries | Stricter, but a breaking change. So is the refusal of an absent `ifUnchanged` or `if_unchanged` |
| 609242ba | `docs/ai-sdk.md` | After `stop`, a resumption restores a deleted or changed answer | **A new limit** for behavior that release 0.3 had too |
| 609242ba | Clients' READMEs | The retry timeout counts from the first failure | A call can last one attempt longer. No guarantee about data changes |
| 420e05f5 | `docs/ai-sdk.md` | Only the first equal request gets a producer, and a failed step runs again | Stronger than the code: the former needs cluster version 7, and the latter misses some failures |
| 94efd51e | `docs/producers.md`, `docs/conversations.md` | Claims and request IDs | Stronger, and the limits are stated |

### The last fixes

| Commit | Test or document | Change | Verdict |
|---|---|---|---|
| dc3ea520 | `claims.test.js`, equal requests | The winner writes text instead of only `finish` | As strict. A response without content now runs again, and the test of failed responses covers that |
| dc3ea520 | `docs/ai-sdk.md` | A step that ends without content also runs again | An intended exception to "runs once". The page does not say that an application must keep `tailwaterClaim` |
| b30fa7f9 | `test_close_as_cancelled_after_exclusion` | `fence_appends` excludes the value instead of a read | As strict. A read now waits for a producer in a `with` block, and a new test requires that |
| b30fa7f9 | `docs/producers.md` | A read waits for cancelled values, and sends the barrier after 1 s | Equal for the data. A read can now fail at its retry timeout, which this paragraph does not say |
| fc662622 | `count_bytes_before_their_checkpoint_against_the_hot_budget` | Checkpoints hang | As strict. The bounds are unchanged, and the bytes stay in memory, which the test's name requires |
| 6cf0baff | `keep_no_response_without_a_window_while_the_process_is_nearly_out_of_memory` is replaced | Blocked responses may fill half of their budget while memory is low | Weaker by design: 8 MiB for the smallest worker instead of nothing. The old rule reset ordinary clients' pages. The new test checks that bound to 64 KiB, the reset and the absence of evictions |
| eeaaffe2 | `layouts.txt` | `Heartbeat` has another field | As strict. It is an `Option` at the end of an extensible value. An upgrade from 0.3 with rollbacks and faults passed |
| 952cd375, 9cb9bca5, 10f606f3 | | Only new tests and assertions | Stricter |
| 9d6ef853 | The simulator's feeds | After a forced recovery, the contested feed is deleted again before the check of delays | As strict without a recovery. Slightly weaker with one: a wrong delay of that feed, or its wrong return, is no longer seen. The old form was wrong, because that feed can exist and be blocked. Other feeds' delays are still checked |
| 5fb321fb | The soak | Two workers and 512 MiB | The workload is that of release 0.3 again, but its limit on peak memory is twice the 256 MiB of that release. A node now refuses two workers with 256 MiB. That did not force the assertion up: it could keep its own limit of 256 MiB |
| fd4eba51 | The soak's remaining objects | One key in `cluster-versions/` is expected | As strict. That record is permanent, and a second one still fails |
| 94bd0f2b | The harness's upgrade | The refusal of feeds and of archiving before the finalization is no longer checked | Stricter for 0.3 to 0.4: both features are used among mixed releases, and the excuse `CreatedLate` is gone. The old form cannot pass with that baseline. Coverage is lost for a cluster at version 3, as after an upgrade from 0.1 or 0.2: no test now requires 409 `upgrade_not_finalized` |
| 205de340 | `tests/promises/upgrade.py` | Archiving before the finalization is allowed | The old form is wrong with release 0.3, which archives by itself. Weaker with a `--previous-program` below version 5, where the assertion could have stayed. A test of the state machine still requires the refusal of `BeginRun` at version 4 |
| 313d103f | The simulator's invariant `redundancy` | A sole voter may change within an epoch | Weaker than its first form, but not than release 0.3, which lacked the invariant. A planned move is legal, so that form was wrong. Nothing replaces it: only `keep_group_on_survivor_of_second_recovery` now rejects a move back to the first survivor. The check of erasures is unchanged |
| 759faed4 | `compute_equal_checksums_on_every_replica` | Each seed runs at both versions | Stricter |
| 301a5784 | The tests of repairs | The first 200 must have the whole stream | Stricter |
| 2fda235d | Tests and the invariant `memory` | They follow the new field of `Payload::Command` | As strict |
| b9d0febe | The simulator's bucket rules, the census, `layouts.txt` | They allow `kept-logs/` | As strict. It is a permanent, conditionally created record, like those in `recoveries/` |
| b9d0febe | `replicate_groups_of_corrupt_sole_survivor` | New, and expected to fail | It records an open bug. Its control must pass, because the expected message names the corrupt case |
| 96cf9f6c | The simulator's `is_survivor_on_old_disk` | The excuse for lost appends also applies if another node survives, whose log has the outdated node as the sole voter | Weaker, but narrow: the group must still lack a quorum, and that voter must have had another disk. Only a sole voter's lost disk held those appends, so the old form was wrong. The failing seed was not rerun for this verdict |
| 96cf9f6c | The simulator's `forced-recovery` | The contested feed is deleted before the replicas are compared | Slightly weaker, as 9d6ef853. The comparison is unchanged. No check now shows that a blocked feed's retries add log entries without end |

## After d1f6065f

Each table of verdicts is from another independent tester (a model), who wrote none of these changes. The first two judged them from their diffs. A verdict describes the commit that it names. Tests that were only added are omitted.

### Losses and wrong answers

| Commit | Test or document | Change | Verdict |
|---|---|---|---|
| f3554ef6 | `test_settle_append_whose_task_group_is_cancelled` | The expected failure is replaced by `test_read_waits_for_values_of_nested_task` | Stricter: depths 1 and 8, from two threads. It raises the 1 s before a barrier to 60 s, so it does not cover that barrier; the older tests do |
| f3554ef6 | `read_during_delay` | It takes the read as an argument | As strict. The delay and assertions are unchanged |
| f3554ef6 | `open_producers` in `retries.rs` | Its stream has its own name | As strict. The registry of producers is shared by the process, so another test's read could split the batch |
| f3554ef6, 413d2251 | `docs/producers.md` | A cancelled task need not be awaited, with three exceptions. A blocking read in a coroutine sends the barrier at once | Stronger for cancelled tasks. **Weaker for running producers, which the page does not say:** that read also fails them if an unrelated task is being cancelled, against guarantee 4 |
| ea0a100f | `conversation.js`, the faults | Reloads and other faults also occur before the route's answer, which can be delayed | Stricter. It restores the reloads that were skipped. The seeds and their number are unchanged |
| ea0a100f | `conversation.js`, the route | It uses `claimResponse`, and counts a request only if that wins the claim | **Weaker.** A reload needs this, but it also hides a repeated `POST` after a remount, `stop` or resumption, which routes without `claimResponse` would run twice. With that check restored for conversations without a reload, 0 of 200 differed, so it can return |
| ea0a100f | `conversation.js`, the saved messages | They are also saved at the end of each turn | As strict, and needed for a reload before the next request arrives. No turn ends without its answer, and approvals are given automatically, so a page that stops at the previous response goes unnoticed |
| ea0a100f | `simulation.js`, `simulated-conversations.js` | A stall with no timer continues; the digest is computed synchronously; the memory stream gains `tryAppendOnce` | As strict. These belong to the virtual time, and no comparison has changed |
| ea0a100f | `claims.test.js`, older nodes | The lost answer is selected by `Producer-Id`, and three losses are required | Stricter. The claim no longer has a request ID, so the old form would have lost nothing |
| ea0a100f | `claims.test.js`, cleared attributes | The attributes are cleared before the first chunk | Stricter: that was the case that failed |
| ea0a100f | `claims.test.js`, the `todo` for a reload | It moves to `reloads.test.js`, and its route answers `?finished=true` | Weaker for a route that ignores that parameter, which now has no expected failure. The manual names that limit, and the journal argues that no client can remove it |
| ea0a100f | `docs/ai-sdk.md` | The limit on reloads is narrowed to two cases | Stronger, but not kept: the page also stops its lookups at an earlier step, or at a cancelled answer |
| 89e7667f | `create_with_responses` | A helper is extracted | As strict |
| 89e7667f | `docs/conversations.md` | A plain update fails with an unknown outcome instead of repeating a forgotten patch | Stronger for the data. A contended update can now fail although it had not applied, which the journal records |
| b9d0febe | The simulator's "object key reuse" | A create-only PUT below `kept-logs/` may be repeated | As strict. It cannot replace an object, like the three other conditional records |
| b9d0febe | The bucket's census | `kept-logs/` is permanent | As strict. It holds only log positions |
| b9d0febe, 36bd3457, 03be21a4 | `golden/layouts.txt` | `KeptLog` is added, and gains two fields | As strict. No release has the earlier layouts, and a unit test compares the encoding of version 1 |
| b9d0febe | `docs/recovery.md` | A second recovery drops uncertain entries that conflict with the first, unless release 0.3 ran that | Stronger. The exception has an expected failure |
| 36bd3457 | `cut_append_in_second_recovery_that_conflicts_with_first` | A parameter, and a second test that is expected to fail | As strict. The equality remains beside the new bound |
| 36bd3457 | `cut_overwritten_append_on_snapshots_from_before_earlier_recovery` | A parameter for a recovery from copies | As strict. The old case has the same survivor and assertion |
| 408f10ad | `return_offset_of_retry_whose_epoch_ended_under_release_0_1` | The expected failure moves from the state machine to the tiering tests | Stricter: it compares each offset, in each tier, at two versions |
| 408f10ad | `return_original_offset_with_the_refusal_of_a_fenced_retry` | Helpers are extracted, and the version that its writes already select is activated | As strict |
| 408f10ad | `read_receipt` of the test replica | An unindexed epoch searches all of the stream's runs | As strict. A wrong segment still panics. The real scan is covered only by the tiering and lifecycle tests |
| 408f10ad | `golden/log.txt`, `compute_equal_checksums_on_every_replica` | Cluster version 8 is added | Stricter. No earlier line has changed |
| 408f10ad | `docs/guarantees.md`, `docs/http-api.md` | The exception for release 0.1 and restores is removed. A retry gets 503 while its record "may be" only in an unreachable bucket | Stronger for offsets, but not kept in the first moments after a restore. Slightly weaker for availability: a fenced append that was never stored can get 503 |
| d344e9d3 | `Packet::sent_at` | It is public | As strict. The journal also reassigns one seed to this cause |
| e6f80461 | `resume_memory_snapshot` | Its setup is extracted | As strict. The expected failure for the deletion remains |
| e6f80461 | `docs/backups.md` | The original repeats a deleted upload "unless it was short of space or had no coordinator" | Stronger, but overstated. It omits a node that is cut off from the store, the wait's limit of two minutes, a late DELETE, and merged objects whose segments are no longer local |
| 64f94158 | None | One test is added | No existing test or promise has changed |
| f6aadb73 | The exception for an outdated sole voter | It needs a move, and covers only bytes that were first seen after it | Stricter. A move implied the old condition. Every observed stream has bytes, so the new check is never vacuous |
| f6aadb73 | "current disk counts" | It skips a removed node | The old form was wrong, because a removal outdates the node's directories on purpose. As strict for all other nodes |

### Speed, restarts and the load generator

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 754e0829 | `share_long_cycles_under_pressure_at_any_level`, and the test of the cycle barrier | Replaced by two tests of intervals; deleted | As strict. The shared end of a cycle and the barrier are gone, and the new intervals are compared exactly |
| 754e0829 | `merge_the_messages_of_all_workers_while_the_node_is_busy` | Sleeps for a turn's longest interval | As strict. It still waits until a write is due, and expects the same writes |
| 0e34e6e4 | The simulator's memory invariant | A router's limit is the larger of two budgets | As strict while the simulator makes both equal, as it does. Otherwise a router without clients would get the wrong limit |
| 04b3fc40 | The simulator's nodes | Each process run draws its number of shards | Broader. But the added draw can change the history of a fixed seed, and it was not checked that regression seeds still reach their bugs |
| c9d9dd64 | `refuse_before_clients_time_out_and_bound_their_retries` | Moved, with equal assertions, and now covers only reads that are not live | **Narrower, by design.** Tails lose the answer within 2 s and the retry slot after a timeout. They wait for up to 15 s, which the API's page states |
| f640d60e | `tls_reconnections_collapse.py` | Deleted; two unit tests replace it | **Weaker.** No test runs the fix on a real process. The first attempt at this fix passed its unit test and had no effect, and neither test covers `accept_tls_client`, or the skipping of clients that have left. Keep the script as a slow test that must pass |
| cafa1c61 | Two tests in `flow_control.rs` | `EndGradually` and `EndNow` become `EndActive` and `EndAll` | As strict; the assertions are unchanged |
| cafa1c61 | The generator | Idle tails leave only a silent node, no longer an unready one | **A milder workload.** The Rust client changed likewise in caa0ac56. A balancer or client that moves all tails at once is no longer measured, and older figures are not comparable |
| 4d2f5a75, 7d0eb3b2 | The generator | A tail's timeout of 5 s doubles up to 30 s, and starts at 30 s after a clean end or a refusal | **A milder workload,** changed after the old one caused four times the peak's requests. It follows the clients of 7d0eb3b2, but not those of 0.3, which restart with a short timeout. Report the old form's result too |
| fe7e3d23 | The generator | Follows `stream-route` in results | Milder, and like the three clients. Clients of 0.3 do not get this gain |
| 92ec5c41 | `peak-faults.sh` | Restarts whole zones without a pause, instead of quarters | Stricter, and the documented procedure. Older figures are not comparable |
| 7d9ddb06 | `peak.sh` | Waits for every thread of a stopped node | As strict. The old wait could start a node on a locked directory |
| 9112343c | The two tests of read retries in `retry_schedule.rs` | The limit for 30,000 readers rises from 20,000 to 110,000 refusals, and that of the delay falls from 300 to 30 s | **Weaker for refusals (5.5 times), stricter for the delay.** The old limit was not wrong; this is the fix's cost |
| 786c7420 | `take_leaderships_gradually_after_start` | A start gives the full weight, and the old sequence is required after a later impairment | As strict for the intended behavior. A slow node that has just started no longer begins with a low weight |
| 4f1a1e0f | A test in `leader_weight.rs` | 300 windows instead of 200, after it had failed | **A looser time limit,** 30 s for 20 s. It matches the slower steps of 60f5ab20, which take 24 s. The old limit was not wrong |
| 9f16857d | `serve_remaining_tails_while_stopping_node_ends_others` | Waits until the node knows a ready peer | As strict. That is the documented condition of a paced stop |
| b9c677ff | `rotate_tails_slowly_once_a_zone_has_returned` | Expects the halved rate, and no rotation in the first minute | As strict; the manual has both values |
| f6cce84b | Tests of checkpoints | A new field | As strict |

**Documents.** A stop may take `http.shutdown_delay` plus 16 s instead of 10 s (cafa1c61). A tail may wait 15 s for its first answer instead of about 2 s (c9d9dd64).
The example's disk grows from 22 to 28 GB (f6cce84b). No guarantee about data has changed.

### The last commits

The verdicts are from a third independent tester (a model), who wrote none of these changes. Only that on 982d7f83 rests on runs, and the others on the code. Tests that were only added are omitted.

| Commit | Test or document | Change | Verdict |
|---|---|---|---|
| 982d7f83 | `stop_and_keep_corrupt_rows_of_only_replica` | It undoes the corruption only in tables that the stopped node has not changed | As strict. The old form was wrong: it corrupted the repaired tables again, so the next start repaired them and executed itself again during the read. Under load it failed 78 of 90 runs, each with that repair in the log, and the new form none of 90. The refusal and the comparison of all bytes are unchanged, so a table that the node has spoiled still fails it. The refusal's words "it was left unchanged" are inexact after such a repair |
| 754e0829 | `share_long_cycles_under_pressure_at_any_level` | Replaced by two tests of intervals | As strict. The old form was right for its design, but the function that it tested is gone. The threshold of pressure is kept, the intervals are compared exactly, and two start times must still give one end. A client's interval is 0.75 cycles instead of 0.5, by design |
| 754e0829 | `merge_the_messages_of_all_workers_while_the_node_is_busy` | It sleeps for 1.5 cycles instead of 0.5 before its last writes; one call is renamed | The same assertions, with **a longer limit,** which is the design's cost: a link to a silent peer is due only then. The old form was not wrong before. Its receiver never sends, so no test shows that a real packet gives a link its turn; the unit tests call `record_arrival` themselves |
| 9e63a60c | `shed_leaderships_only_for_own_cpu_time_while_a_zone_is_down` | Its inputs are queue delays instead of cycles. The node that must keep its weight has 5 ms instead of 8 ms, and a new one with 8 ms must shed | As strict. The old form was not wrong, but measured another quantity. 5 ms is the highest delay measured on healthy nodes, and that case still fails without the lower bound of 4 ms. The new case allows 30 s, although the real stall came after 12 s. No test shows that the shards' queue delays reach the controller, as none did for the cycle |
| debf2f77 | `treat_an_unauthorized_token_alike_on_active_and_idle_streams` | The longest backlog lasts 25 s instead of 20 s | As strict: it still exceeds the timeout, now 20 s, by 5 s. **It covers less of its purpose,** because it compares only the body and the wait. The refusal now has a variable `Retry-After`, and can come after 1.8 s. By the code, neither depends on the stream's state |
| debf2f77 | The other tests of the token queue | Their router has 64 MiB instead of 1 MiB | As strict. None of them depends on that budget's limit |
| debf2f77, f318ca5a | `docs/http-api.md` | A tail waits for up to 20 s instead of 15 s, or gets 503 with a `Retry-After` of up to 40 s | **Weaker for the delay** of a reader after a mass reconnection, and the page says so. No guarantee about data has changed |
| 528be70e | `docs/producers.md` | A read beside a stopped event loop also sends the barrier at once. Producers that are not cancelled retry | Stronger. No existing test has changed |
| 46a27a0f, 42b465e2 | None | The first adds a test, and the second has none | No existing test has changed |
| 9ace60f2 | `docs/backups.md` | It lists more cases in which a resumed memory snapshot loses bytes | Weaker in its words, but the old text overstated the fix. The cases are those that the verdict on e6f80461 names |
| 1bece3b2 | The router's tests in `watches.rs` | Their stream's TTL is 3,600 s instead of 1 s | **Weaker.** The TTL had to rise, because a watch now ends at once below 120 s. But `wait_for_an_append_or_the_loss_of_the_subscription` expects no message for 10 s, which showed that an unauthorized watch renews no TTL. A renewal would now be due only after 180 s. With a TTL of 120 s it would be due after 6 s, and the test would also cover the limit |
| c710b84f | `tls_reconnections.py` | The deleted script returns as a test that must pass | As strict: only its docstring and import path differ, and it exits with 1 if the bug shows. CI does not run it |
| fe1ae27c | The router's tests in `watches.rs` | The TTL is 120 s | As strict as before 1bece3b2: a renewal would be due after 6 s of the 10 s. It also covers the limit |
| 7124c7db | The simulator's check of a feed's gaps | A feed needs no gap if a node's term shows a recovery when its creation ends | Slightly weaker, and the old form was wrong: a feed that is created after a recovery has lost nothing, and the model lacked the epochs of a scenario's own commands. Like the existing exception, it applies to all groups once any has a new epoch, and also to a feed whose creation had taken effect earlier. Seeds 0-399 of `feeds-recovery` pass with both forms. The failing seed was not rerun for this verdict, and the exempt seeds were not counted |
| 84c8eb13 | The lifecycle tests' `Launcher` | Nodes can have zones | As strict; the default is still none. Each of the two new expected failures names its bug's message, and only the first has a control |
| 2b7215db | `conversation.js`, the route | It fails if one page requests a step twice | Stricter. It restores the check that ea0a100f had lost, and applies it also to conversations with reloads |
| 2b7215db | `loadPage` in `reloads.test.js` | It takes callbacks | As strict. The existing callers pass none |
| 2b7215db | `docs/ai-sdk.md` | The step after an approval can also run twice after a reload | Weaker in its words: it adds a limit that the page had omitted |
| 4eb6d1b6 | `peak.sh wait-restart` | It waits for the stop of a zone's first node only, and then until all are ready | As strict, and the old form was wrong: it could miss a stop and then wait forever. It assumes that the zone's nodes stop together. One that stopped later than the first had restarted would overlap the next zone, which is a harsher fault |
| fc09350b | None | The hash of denied streams is keyed | No existing test has changed, and none is added |

### What followed these verdicts

| Objection | Since then |
|---|---|
| ea0a100f hides a repeated `POST` | 2b7215db fails a page that requests a step twice. Its author saw 0 of 2,000 simulated conversations differ, and 28 of 100 without the client's deduplication |
| ea0a100f's promise about reloads is not kept | [Fixed](bugs/reload-stops-at-previous-response.md) in 2b7215db. The manual has a new limit for approvals |
| f3554ef6 fails running producers | [Fixed](bugs/unrelated-cancellation-fails-producer.md) in 528be70e |
| 408f10ad's promise is not kept just after a restore | [Fixed](bugs/fenced-retry-just-after-restore.md) in 46a27a0f |
| e6f80461 overstates its fix | 9ace60f2 lists the exceptions, which stay open |
| f640d60e leaves no test on a real process | c710b84f restores it, outside CI |
| 1bece3b2 no longer shows that a watch renews no TTL | fe1ae27c sets that TTL to 120 s |

The [next section](#after-9cf0b93f) covers the other objections.

## After 9cf0b93f

A developer (a model) who wrote none of the weaker changes above went through those that were not restored. The [verdicts below](#verdicts-on-the-new-changes) cover these restorations. They were run, but not with planted bugs.

### Restored

| Change | Now | Runs |
|---|---|---|
| 0aad3d07: one entry raised the limit on WAL batches for good | 3ad80502: an entry above half of the limit counts only in its own batch. The simulator fails any such entry but a feed's delivery or a fork's page, which have the production limit. The first form omitted that page, and wrongly failed swarm seed 83000558. Other tests still accept it | 400 swarm seeds |
| 0852bb35: any refusal of a readmitted ID passed | 3ad80502: only that of a drive after which another has started empty | 40 seeds of the new `readmitted-node` |
| 313d103f: a recovered group's sole voter could move anywhere | b32d2f27: only within its zone. The first form also forbade that, and was wrong | 1,410 seeds of five recovery scenarios |
| 9d6ef853, 96cf9f6c: the contested feed was deleted after every recovery | b32d2f27: only if a client's stream blocks it. Its delay is then real, so the first form was wrong | 400 seeds of `feeds-recovery` |
| 5fb321fb: the soak allowed 512 MiB | b1e446bc: 256 MiB, with two workers | One run, which peaked at 161 MiB |
| 94bd0f2b: no test required `upgrade_not_finalized` | b1e446bc: `refuse_feeds_until_the_upgrade_is_finalized`, on the data of release 0.2 | 20 runs |
| 205de340: the promise check allowed archiving before the finalization | b1e446bc: it is forbidden again below cluster version 5 | Only with release 0.3, where it does not apply |
| b7861e68: no power loss met a recovery of entries after the checkpoint | b1e446bc: `finish_recovery_of_entries_after_checkpoint_despite_power_loss` has the earlier 1 s, at all 12 steps | Deterministic |
| 4f1a1e0f: 30 s instead of 20 s to shed leaderships | b1e446bc: 24 s, in part. The nine steps need that since 60f5ab20 spaced them, so 20 s cannot hold | Deterministic |
| 9aa528cc: the AI SDK's stress test skipped reloads | Since ea0a100f and 2b7215db | |
| e80cf237: 15 s between restarts at the peak | The script has had no pause since 92ec5c41. The 30 minutes with faults were not repeated | |

### Not restored

| Change | Why |
|---|---|
| 9112343c: 110,000 instead of 20,000 refusals | The old limit cannot hold with the new delay. In the measured 100 s, at least 25,000 readers wait and return within 30 s, which makes 75,000 refusals. 20,000 needs the delays of minutes that failed the peak's check |
| c9d9dd64: a tail may wait 20 s for its first answer instead of 2 s | The old rule needs a refusal of every tail that a worker cannot verify in 2 s, and each refusal costs a reconnection. Other reads keep the limit of 2 s |
| 6cf0baff: blocked responses may keep half of their budget while memory is low | The old test required the defect: it reset the pages of ordinary clients. The new one has an exact bound |
| 7124c7db: a feed that is created after a recovery needs no gap | The old check was wrong, because that feed has lost nothing. The exception stays wider than needed: one recovered group exempts all. The sampled terms lag, so they cannot tell which groups' recoveries followed the creation |
| ea38c21c, 0ecd76b2, cafa1c61, 4d2f5a75: a milder load generator | It follows the clients, which changed too. Clients that repeat after 200 ms have [their own benchmark](bugs/short-timeouts-collapse-a-restart.md), which has run with the fix only on three nodes |
| d8a10f53: a correct history became an expected failure | It has lost its majority, and has [the same disks and bucket](kept-entries.md#a-lost-claim) as a history within the fault model that needs the opposite result |
| 8408c189, e1f546e8: a drill's original and copies of crashed nodes need a recovery | They cannot be told from outdated copies, which reused offsets. Until a recovered group has its voters, one disk is its majority, so the simulator loses none |
| 37d78af, 4325479, ff48b13: no service after a crash of all nodes, or of a sole voter, in a store outage | The old tests required a defect: that start equals one of [old machines](bugs/old-machines-serve-without-bucket.md), which reused offsets |
| daafa825, 99022fb: the 30 s exclude the connection and the upload | An upload may take 5 minutes, so they cannot count from its first byte. `docs/guarantees.md` omitted that, unlike `docs/http-api.md`, and states it since 18160b6a. That is **weaker in its words** |
| 0598bdc: a simulated fork is cancelled after 27 s | The gateway does the same, and `answer_long_fork_in_time_and_continue_it_when_repeated` covers the bound |
| 95cf3aab, c1c9af16, 9eaffb8f, efceaf39 | The old checks were wrong, as their verdicts say. f81d9ac3 and 79d8f3ae have narrowed the two exceptions that were too wide |
| 31181b5b: the archive's p99 in short runs | It is a measurement, and the manual reports both series. The longer runs were not repeated |
| cecaeba, d4eba46b: older versions of the AI SDK are refused | [Their faults](bugs/older-ai-sdk-repeats-text.md) are not fixed, so the old test cannot pass |

18160b6a also adds exceptions to `docs/guarantees.md` that only other pages had: uses of a stream that the cluster cannot see, clocks that are set back, diverged replicas, and a plain `cluster claim-bucket`.

### Verdicts on the new changes

The verdicts are from an independent tester (a model), who wrote none of these changes. They cover 9521f151 to 17945e02, and rest on the code, unless they mention a run. Tests that were only added are omitted, and so are changes of a call's arguments.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 44bcb589, 420a2af7, ef43982b, 489c62cd, 8f57d667, c8c3b9af | Eight expected failures | They must pass | Stricter. The two about timers activate the cluster version that their fixes need |
| ef43982b | `assert_append_is_kept_after_drill` | It repeats the recovery until that succeeds | As strict about the append. Any refusal may now precede the success, although only `NodeStarting` is expected |
| ef43982b | The model of verdicts | It has drills. Beside an undiscarded one it neither recovers nor requires precision | As strict in the old states, which had no such drill. **A recovery beside an undiscarded drill is not modelled,** and one [can cut appends](bugs/recovery-without-coordinator-cuts-after-drill.md) |
| ef43982b | The simulated operator after a copy of the cluster | After the faults it recovers on any such advice beside a refused intact disk, not only after a lost claim | **Weaker for availability:** an intact disk that is refused for a wrong reason can now end in a recovery instead of a failed seed. That recovery must still lose nothing |
| 4f5fdf6d | The operator of the recovery scenarios | It starts the lost nodes on empty disks if the command demands that | A correction for a new, documented refusal, made after a seed had failed. That seed has drills (replayed). Nothing checks that the refusal occurs only after one, and in such a run no lost node returns with its old disk |
| 11ca547c | The metadata model | An epoch's first version is the first one that a listing shows | A correction, because that version is now random. Slightly weaker: one version of each epoch is taken on trust, although all streams must share it, and the old start stays accepted at version 9 |
| fc814d3b | `refuse_reservation_to_slow_follower_and_second_group` | The limit is 10 s instead of 4.5 s | As exact, for a changed design. The cost is that **writes can be refused for 10 s.** A new test pins that bound, and the bound of a fifth of the time is unchanged |
| fc814d3b | `report_writes_to_group_whose_follower_needs_a_snapshot` | 10,000 to 10,499 instead of 1 to 10,000 | Stricter |
| fc814d3b | Raft's randomized test and the model checker | They pass no time to `advance_membership` | As strict, but neither explores the new promotion by time |
| 1017743c | `drain_delete_queue_that_exceeds_the_timeout_of_a_request` | 240 s instead of 400 s, and progress after 120 s | Stricter |
| 5e2456f2 | `settle_near_the_limit_of_the_store_and_recover` | Each request has its own object | As strict. A store's limit that only a few objects reach is not tested |
| 80414c7c | `refuse_substituted_missing_or_stalled_object` | It expects `Missing` instead of `Unavailable` | As strict. A new test shows that the shard still refuses the read |
| 8f57d667 | The router's tests in `watches.rs` | The TTL is 5 s instead of 120 s, and the test of early verification is removed with that mechanism | Stricter about renewals. Tests in the gateway and the shard replace the removed one, but none joins the two |
| 8f57d667 | `fire_timer_while_batches_of_unknown_streams_wait` | The old body is `..._are_refused`, and still an expected failure | As strict. The old name now passes for an easier case, so it shows no complete fix |
| bda6f70b | `report_lookups_batches_and_shared_reads_...` | It has bodies, and requires that all timers do not pause. It no longer waits for the connection's closure | Stricter. `limit_connections_and_tails` still checks that closure for one kind of request |
| bda6f70b | `report_refused_read_until_its_retry_after` | `Retry-After` must be 6 s instead of 10 s | Slightly weaker in that precondition. The reports are checked at the same times |
| 4c8a8ec7 | `accept_appends_in_other_groups_while_full_follower_blocks_one` | It leaves 1/32 of the reserve instead of 1/8 | As strict. The old input no longer blocks the group, and a new test requires that |
| 5be8381d | `refuse_deletions_before_they_exhaust_the_disk` | The nodes first drop their spare WAL files | A correction of the setup, with the same assertions. That a node drops them and then accepts deletions safely is not tested |
| 67ce9013, 3485c438, 5be8381d | `recover_full_follower_*`, new in 4c8a8ec7 | Its bound went from 1/16 of the reserve to 1/4 and back. Its setup checks the follower's bytes instead of `is_disk_full` | Weaker than 67ce9013, and equal to its first form and to the design's floor. The setup still shows that the follower has refused most bytes |
| 25c8cd10, 88b48d7a | Three new tests of disk reservations | They count all objects, check after each append, and stop the store | Stricter |
| eb70354a | `report_unfinished_read_of_rows` | It uses the real row store instead of a mock | Stricter |
| 170e06f8 | `name_missing_coordinator_as_cause_on_empty_disk` | Renamed; two more nodes are stopped | As strict, for a changed design: the old input now becomes ready. It also checks that |
| c8c3b9af | `admit_id_of_removed_coordinator_through_seed_with_outdated_map` | It passes, but its node now reaches a current member from the start | **An easier case under the old name.** The old case is still an expected failure, under a new name, and a known issue |
| d57b5299 | The gateway's test server | It has a partition delimiter | As strict. No test there has the default of none any more |
| 0d22800c | "large batches that have timed out are repeated one at a time" | Three tests on a shared link replace this `todo` | A correction: it prescribed one design, and they check the outcome |
| 0d22800c | `test_discard_unsent_bytes_of_abandoned_request` | It accepts a reset, has a second size, and its server buffers less | As strict. The limit is the same |
| 9cf0b93f, c7afca23 | `reloads.test.js` | An approval gets its tool's output. The second approval moves to its own test | As strict |
| 3ad80502, b2d86e10 | The simulator's limits on entries and WAL batches, and its exception for a readmitted ID | Narrowed | Stricter. The first form was wrong for a fork's page, which does not shrink with the settings (replayed). The second exempts only that step, up to the production limit |
| b32d2f27 | The simulator's checks of a sole survivor and of a blocked feed | Restored in a narrower form | Stricter |
| b1e446bc | Five checks | Restored | Stricter. The soak's limit is 256 MiB instead of 512, and leaderships must be shed in 24 s instead of 30 |
| 7fe2735f | The promise check | It provokes each refusal that its schedule has not, in up to four attempts | As strict about the promises, since all earlier faults remain. It no longer fails if the scheduled overload refuses nothing |
| 7b89b44f, a4c0ef81 | `accept_moderate_write_...` and `bound_uncommitted_moderate_writes` | The first passed, and is an expected failure again. The second's bounds follow the reverted fix | As strict as at the start. The bug is open again |
| 4ba06035 | `await_silent_node_until_the_timeout_...` | After an immediate link reset, timers wait 24 s instead of none | A correction for safety: a reset does not prove that a process has ended. **Weaker for lateness,** because the old form also showed punctual timers after a crash |
| 5c6770c7, 880c6234, 4820e57f | Setup functions | Split, or given a parameter | As strict |
| 31dd6a7a | `status_omits_remedies.py` | Deleted, although it would still fail. A process test checks the printed status | A correction: the promise concerns what `cluster status` prints, and the new test requires three remedies instead of any. **It is weaker for the JSON,** whose `remedies` still lacks them, with no test |
| 5fe89686, 9834e75b, 5be8381d, 292bc2d9, 3047522a, 31dd6a7a | 24 other slow scripts and `slow_node_keeps_leaders.py` | Deleted after their fixes | **Weaker on real processes,** where these cases no longer run, although only the last ran in CI. Two of the four about disks had also passed without their fixes, so their passing shows nothing |

| Commit | Document | Change | Verdict |
|---|---|---|---|
| 18160b6a | `guarantees.md` | The 30 s count from the request's last byte | **Weaker.** `http-api.md` already excluded the upload. The [bug](bugs/burst-of-large-appends-exceeds-limits.md) is not fixed by this, and stays a known issue |
| 18160b6a | `guarantees.md` | New exceptions: diverged replicas, clocks set back, a claim without `--accept-loss`, and uses that the cluster cannot see | **Weaker in its words.** No behavior has changed, and the page had overstated it |
| 18160b6a | `ai-sdk.md`, `concepts.md`, `tiering.md` | They name the limits of reloads, and that an archived stream can need the bucket | Weaker in their words, and corrections |
| 6a2a8d35 | `tiering.md` | A table says when timers wait | Stronger against early timers. **Weaker for lateness:** one paused, isolated or powerless node now delays all timers by up to 25 s. It also adds a margin of 0.6 s, and two kinds of request that do not count |
| 4ba06035, 9f26d6c8 | `tiering.md` | Timers also wait after a crash, a start beside a stopped node, and a worker's pause. The margin needs a finalized upgrade | **Weaker for lateness:** one crashed node delays all timers by up to 25 s, so the bound of 6 s in `guarantees.md` does not apply then. Stronger against early timers |
| 6a2a8d35 | `security.md` | A refused request holds its stream's timers before its token is verified | **Weaker:** during an overload, a client without access can postpone an expiry |
| 24bbf6d8 | `tiering.md`, `upgrades.md` | Erasure on a disk with the bucket needs twice a group's archive tables. The upgrade needs 35 MB instead of a tenth of the rows | The first is **weaker,** and a known issue; such a merge used to fill the disk. The second is stronger |
| 1c7ff8cc, 50dcbea6 | `recovery.md` | A node that has seen a recovery waits for the bucket or a peer, and the command can refuse after a drill | Weaker for availability, to prevent two losses |
| ebb400ce | `backups.md` | Never return a drill's disk to the original | Weaker in its words: it names a loss that only running voters can prevent |
| 838b6560 | `producers.md` | Two more cases in which a cancelled Python producer counts as running | **Weaker,** for an [open bug](bugs/wait-for-hides-cancelled-task.md) with an expected failure. Stronger for closures |
| 9cf0b93f | `ai-sdk.md` | An approval survives a reload, for 60 s | Stronger |
| After ebb400ce | `tiering.md`, `upgrades.md`, `ai-sdk.md`, `http-api.md` | Timers do not wait for a node that starts after a clean stop, nor for a paused worker below version 9. A claim can end after eight lost attempts. A large listing page can get 503 | Weaker in their words. Each states a limit of one of these fixes |
| 1334e1ff, f886f3ca | `tiering.md`, `upgrades.md` | Timers wait for a starting node. In return, only a drained or removed node's clean stop ends their wait, and `await_no_run_that_has_announced_its_stop` now drains its node | Stronger against early timers, and **weaker for lateness** [after a clean stop](bugs/timers-fire-behind-starting-node.md) |

Three of the changes that 18160b6a made to `guarantees.md` were undone afterwards: the 30 s from the request's last byte, the uses that the cluster can see, and the exception for diverged replicas. Each described an
open bug, which the README lists. The exceptions for clocks that are set back and for `claim-bucket` remain.

### Verdicts on the last changes before the release

The verdicts are from an independent tester (a model), who wrote none of these changes. They cover ed7b4c5e to 0865d268, and rest on the code, unless they mention a run. Tests that were only added are omitted, and so are changes of a call's arguments.
The simulator's checks, the fault harness, the promise check and the load generator are unchanged in that range, and no script was deleted.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| af9fbb8b, e47e01ca, 9bc29f14, 035fb0f8, d65e62c4, 1334e1ff, dd76a197, 93509644 | Nine expected failures | They must pass | Stricter. Four also have more cases or assertions |
| 6d33f6ec | `restart_recovered_nodes_during_store_outage` | The hot retention is an hour instead of zero | A correction of the setup, with the same assertions. The old test read bytes in an outage that the nodes were allowed to trim, and such reads are not promised |
| f24fa0f1 | `detect_disk_that_has_run_in_copy_of_group` | The drill's disk gets its commit index back before the check | A correction, because the model's disk lacks what the WAL records. **Slightly weaker:** a drill's disk without a recorded commit is [no longer refused](bugs/interrupted-election-counts-as-fork.md), and no expected failure shows that |
| 1334e1ff | `await_no_run_that_has_announced_its_stop` | The stopping node is drained | The old test required the defect, because the next run gets requests before it can report them. **Weaker for lateness:** after an ordinary clean stop, a timer was required 4 s after its deadline. Now it is required by 26 s, or 5 s after the node's return |
| a1475210 | The mock of a shared link in `retries.test.js` | It answers each batch item, not only those with `producer-seq` | A correction, because a node answers keep-alives too. The link, the load and the limits are the same |
| 41d15b04 | `accept_moderate_write_behind_an_uncommitted_largest_append` | This expected failure is now `defer_moderate_write_...`, which requires the leader's refusal | A correction: it prescribed a reverted fix, and a test of the gateway checks the outcome. That test's leader is a mock, so none joins the two. **Items beyond the budget still get 503,** which is no longer a known issue. On real processes, with links of 400 Mbit/s, 10 of 2,270 items got 503 for any cause, against 292 of 2,291 before (one run each) |
| 6e88ba31, e293811e | The unit test of the long cycle's target | Its input went from 400 writes to 1,200, and back | As strict as at the start. **The old test was right:** 6e88ba31 weakened it to pass, and was [a regression](bugs/resubscriptions-take-write-credit.md) |
| e293811e | `keep_credit_for_ordinary_load_while_reads_delay_long_cycles`, new in 6e88ba31 | Each tick has 1,000 subscriptions | A correction: its comment had named them, and without them it required that regression. Other reads that slow a tick still lower the credit |
| 5fdf88ae | `keep_inputs_of_merge_that_running_cluster_has_lost`, `delete_merged_inputs_beside_missing_object_...` | They delete one input besides the merge's output | As strict, for a changed design: the remaining input must still stay. The old input is now repaired, and a new test requires that. None has that repair after a restart |
| 93509644 | `save_last_term_only_from_its_cluster_version_on` | It is now `decode_last_term_of_each_format` | A correction: it required the format that caused the loss. Both formats must still be decoded |
| 1211c892 | The golden layouts | `Heartbeat` gains a last field | As strict. The rule for that file allows it |
| 0865d268 | The tests of released data | Each archive has its expected cluster version, and one more header is compared | Stricter. The earlier archives' versions are the same |
| 758c3003 | Three setup functions | Split, or given a cluster version | As strict. The old tests keep their inputs |
| 5e603eb0, checked by another independent tester (a model) | `move_leaders_off_a_node_that_alone_cannot_reach_the_store` | The node first starts behind a working proxy, which is silent at its next start. Before, it started at a new, silent endpoint | As strict, for a changed design: the node still starts without the store, and the assertions and timeouts are the same. The old setup required the start that dd76a197 forbids, which is **weaker for availability** (below). On real processes, that setup became ready at 4650fd8e, and not within 30 s at d48d01ac (one run each). The new test was only read |

`guarantees.md` is unchanged. These changes of other pages promise less than before:

| Commit | Document | Change | Verdict |
|---|---|---|---|
| f590a353 | `tiering.md`, `upgrades.md` | Each clean stop and each start delays all timers by up to 25 s, unless the node is drained | **Weaker for lateness:** the bound of 6 s in `guarantees.md` no longer applies in a rolling restart. It is a known issue. Stronger against early timers |
| f590a353 | `tiering.md` | Timers do not wait for the clients of a node that was not heard for 25 s, or of a drained one that has stopped | Stronger, because both cases are narrower than the former exception for any start after a clean stop. The page omits that 74e8e7b3 renews no wait in a crash loop |
| a3388794 | `capacity.md` | A node that lacks CPU time limits uncached small cold reads, to as few as 125 a second for each worker | **Weaker.** At first that also held while appends were healthy. Three nodes shared two cores with six busy processes, at 12,000 appends and 900 such reads a second. The reads' median was 4.6-5.4 s instead of 42-46 ms, with about 17,000 refusals instead of none. The acknowledgements' p99 was 71-84 ms against 69-78 ms (4650fd8e against e293811e, two runs each). With d0a8ce37, which also requires slow commits, one run had 47 ms and no refusal. The other had 655 ms and 3,351 refusals, while its acknowledgements' p99 was 352 ms |
| cb36b3bb | `backups.md` | After a change of the store's address, a node does not start until that store answers | Weaker for availability, to prevent a loss |
| e47f07c1 | `feeds.md`, `http-api.md` | After a recovery or a restore, an absent name that ends in `/0` to `/63` gets 503 until its group has read the feeds | Weaker for availability, also for names that are no partitions, to prevent a wrong 404 |
| e47f07c1 | `runbooks.md` | `claim-bucket --accept-loss` also gives up streams that still answer, and a later restore brings them back, even if their names were reused and deleted | **Weaker in its words.** It names a deleted stream that returns, within the exceptions of `guarantees.md` |
| e47f07c1 | `recovery.md`, `operations.md` | A restore after a recovery can fail, and a leader without the store refuses cold reads for about 20 s | Weaker in their words, and corrections |
| af9fbb8b | `producers.md` | A read sends no barrier while another task that has passed the producer a value still runs | Slightly weaker, because that read can wait longer. Stronger for that producer, and for `asyncio.wait_for` |
| ccea7819 | `feeds.md` | A `DELETE` that returns 404 has removed the partitions | Stronger. The page omits that this 404 becomes a 504 while any group is unavailable |

## After release 0.4

| Change | Reason |
|---|---|
| The harness's `run_with_other_prefix` removes the file `last-address` as well as `object-store` | The node must know no earlier address, like a replacement. With that file, it would wait for the store and exercise nothing |
| The simulator's swarm draws two more faults and the layout, and the randomized Raft tests also read on followers | They only add cases, but each fixed seed now runs another schedule |
| The simulator's check that only a leader applies a client's write waits for the node's next sample, and exempts only a recovered group | It failed the survivor of a forced recovery before a sample had shown the new epoch. Before, one recovered group exempted all |
| `serve_remaining_tails_while_stopping_node_ends_others` sends `connection: close` | It sees a response's end by that of its connection, which a draining node now keeps open |
| `start_slowly_before_a_distant_deadline` became `keep_the_lowest_rate_before_a_distant_deadline` | The first 3 s of a drain no longer differ, because no leaderships move in them |
| `deliver_live_stream_while_the_store_withholds_a_cold_one` waits until all replicas have trimmed the cold stream | In 5 of 20 runs a follower still had its bytes, and delivered them during the outage. The assertions are the same |
| `return_original_offset_for_retry_after_tiering` restarts the nodes before it expects a 503 in an outage | The receipt cache answers those retries. The test now also checks that, for all 300 offsets |
| Five tests read the text of `cluster status` without expecting exit code 0 | It now fails while groups are unavailable, which `fail_with_cause_beside_stopped_nodes` checks |
| Six Python tests and the driver of `tests/producers` close their client with `timeout_seconds=0`, and four of the tests expect `values_not_stored` | They relied on `close` to abandon stalled values, for which it now waits |
| `test_read_excludes_value_of_cancelled_task_group_body`, an expected failure, became `test_refuse_continuation_beside_producer_that_misses_its_cancellation` | It required the opposite of `test_read_beside_stalled_running_producer` for the same calls. The new test checks that the value is not stored twice, after four kinds of cancellation |
| The upgrade test starts from release 0.4, and also checks follower reads and `form-triples` | Those are the features of its new version. The check of archived samples, the faults, the seed and the timeouts are the same |
| `exclude_the_append_of_a_killed_command_in_the_next_append_command` became `..._in_an_append_command_with_fence` | The default barrier [starved other producers](bugs/automatic-barriers-starve-producers.md). The test makes the same checks with `--fence`, and expects no barrier without it |

`archive-churn` seed 13 of c81e9a02 reported unsaved bytes as a leak, 120 s after its faults. A single voter with a budget of 3.6 KB and a store latency of up to 417 ms was erasing 1,193 objects, and that round, whose
deadline was seven days, ended after 180 s. b0611bd0 gave such rounds 240 s more. That was wrong: the failure is [an open bug](bugs/erasure-backlog-outlasts-check.md), and the longer limit also hid that bug's own test.
The check is again that of release 0.4. The bug is not fixed, so seed 13 now runs as an expected failure, and the other 23 seeds must pass. **That is one passing seed fewer,** and was not checked independently.

### Verdicts

An independent tester (a model) read the changes to existing tests, the harness, the simulator and the load generator, from 5b9a81a1 to b0611bd0. Changes that only add tests or follow a signature are not listed.

| Change | Verdict |
|---|---|
| The text of `cluster status` | **Weaker, and restored** (939b17b4). Any exit code passed, also where all groups are available. The tests now expect the code that the printed counts imply |
| The upgrade test's new baseline | **Weaker, and restored** (95ebfcb9). It no longer deleted streams that the previous release had written and archived, or created and deleted a feed among mixed releases |
| The load generator returns tickets, avoids draining nodes, and delays idle readers by up to 3-10 s | **A lighter reconnection,** like that of all three clients. Its checks are the same. A figure for other clients needs the generator of release 0.4 |
| The receipt cache answers recent retries in the harness and the promise check | They reach stored receipts less often, mainly after restarts. The simulator has tiny caches, and requires both paths |
| `return_original_offset_for_retry_after_tiering` | Stricter. The 503 and all 300 stored receipts are still checked, after the restart |
| `deliver_live_stream_while_the_store_withholds_a_cold_one` | As strict. The wait establishes its premise at every replica |
| `serve_remaining_tails_while_stopping_node_ends_others` | As strict. Its assertions and limits are the same |
| `keep_the_lowest_rate_before_a_distant_deadline` and `charge_a_response_for_all_its_tails` expect 1,500 tails a second | As strict: a range of 200, and exact counts. `end_tails_at_an_even_rate_until_the_deadline` covers a rate that a deadline raises |
| `stop_before_invalid_text_and_withhold_closure` checks a predicate instead of the framing | As strict together with `switch_to_base64_after_invalid_text` |
| `run_with_other_prefix` removes `last-address` | As strict. It keeps the fault's premise |
| The router's model has subscriptions at each node | Stricter. The earlier seeds still run without replica reads, and no node may keep a subscription |
| The swarm draws two more faults and the layout | Its checks are stricter. Seeds have other schedules, and half of them ask for triples |
| "Only the leader proposes" is judged at the node's next sample | Stricter about recovered groups. It misses a process that ends before that sample. Release 0.4 had no such check |
| Python's `close(timeout_seconds=0)`, the replaced expected failure, and `append --fence` | As strict or stricter. Release 0.4 sent no barrier from `append` either |
| The TypeScript manifests are compared in more fields | Stricter |
| The drain's process test first waits until its node knows a ready peer | Not checked independently. Without one, a node keeps its tails and stops at once, which failed one run in eleven. Its assertions are the same |
| The simulator's last check waits for a running erasure round | **Weaker about time, and restored.** A round could be three times as slow |

That tester also [extended the promise check](promise-check-of-replica-reads.md), which CI runs with more lifecycles and the same faults. A full run's seed now gives another schedule, with a rolling restart.
Its `deadlines` check counts reads too. `answer_time` now times only the first event of an SSE response, which changes nothing for the earlier responses of at most 4 s.
