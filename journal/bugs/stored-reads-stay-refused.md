# Stored reads stay refused after all faults have ended

**Found by** the simulator: swarm seed 9108154 at a4dd9279.

**How it showed.** The final check read 36 streams at once. For two minutes, about 3,000 reads were refused with `ColdReadsOverloaded`, and 157 with
`StorageUnavailable`. Nothing was lost: the same run passes if that check reads one stream at a time.

**Cause.** A page decodes a block of each of up to 32 objects. A router that lacks memory for a cold page refuses the read, but the leader still executes it, so the
retries kept the decoding threads busy. The store's timeout of 8 s also covered the wait for those threads, and an expired read left its tasks in their queue, outside every
budget. Once the queue was 8 s long, each read expired and made it longer. A simulated task takes about 10 ms instead of 0.1 ms, so a real node needs far more load or a starved CPU.

**Wrong guesses.** The seed has one replica and no cache of tables, so I suspected the archive's lookups, and a lost object. The directed scenario fails without the archive.

**Fix** (8a431550). The thread pool holds at most 256 decoding tasks, and the others end with their read. The store's timeout does not interrupt the decoding. A read stops
waiting in a queue two mean hold times before its deadline, because it would otherwise start too late to finish. The three parts were not measured separately.

**Test.** The scenario `slow-decoding` failed 15 of 20 seeds before, and passes 100 of 100. `bound_decode_tasks_of_expired_reads_and_let_later_reads_wait_for_them` and
`refuse_later_pages_that_would_start_too_late_to_finish` in `crates/tiering` fail without the fix.

**A second cause.** A router could not cancel a read, so an overloaded leader spent most of its time on refused ones. With 100 streams instead of 64, 5 of 12 seeds of `slow-decoding` left a stream
unanswered for 120 s. In swarm seed 11004580 at 06648d02, the leader sent 1,242 pages in a minute, and clients received 49.

**Its fix** (6f8899ba). A router sends `Cancel` for each read or query that it refuses or repeats after a timeout, or whose client has gone. The leader drops the job from its queues, and its threads skip the job's tasks. It remembers
at least 4,096 cancellations that find no job, because the request may still wait for its quorum round. Older releases ignore the message, so it needs no cluster version.

**Cost.** One small message for each abandoned read. A client that always gives up before the store answers no longer fills the cache for its next attempt.

**Test.** `slow-decoding` now has 100 streams, and passes 24 of 24 seeds. `cancel_the_attempts_of_refused_and_abandoned_reads` in `crates/router` checks the message.

The refused reads of one client still keep no order among themselves. An archive lookup, which requests share, runs to its end.
