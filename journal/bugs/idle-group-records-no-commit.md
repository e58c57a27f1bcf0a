# A restarted survivor cut an append that it had known to be committed for seconds

**Found by** a model's review of [the cases that no node can tell apart](undetectable-copies.md).

**How it showed.** All nodes crashed, and only one returned. `cluster recover` cut a group's last acknowledged append, and only exported it, even if that node had acknowledged it as the leader.

**Cause.** The WAL recorded a commit only with the group's next entry. In an idle group, that left it to the next checkpoint, seconds later.

**Fix** (a2533498). Every 100 ms, a shard queues a record for each commit that has advanced. The records join the next batch, and get one of their own after 100 ms without any.
A leader has thus saved a commit after about 0.2 s, and a follower after about 0.7 s, because it learns of it from a heartbeat.

**Not chosen.** Submitting them at once would add up to ten fsyncs a second to each worker, each of which can delay an append.

**Cost.** A worker that gets fewer than ten batches a second syncs once more after each. The effect on latency was not measured.

**What remains.** A majority that is lost within that time. `keep_acknowledged_append_whose_commit_survivor_has_not_saved` is still expected to fail, and [no fix exists](undetectable-copies.md#what-cannot).

**Test.** `keep_acknowledged_append_of_idle_group_on_restarted_survivor` fails without the fix.
