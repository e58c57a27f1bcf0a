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

**What remains.** A router cannot cancel a read, which would need a new message. An overloaded leader therefore spends a part of its time on refused reads. The refused reads of one client
also keep no order, so one of them can be refused for as long as that client's others exceed the capacity. With 100 streams instead of 64, `slow-decoding` still answers one to three pages
a second, but 5 of 12 seeds leave a stream unanswered for 120 s. So did `archive-barriers` 5242 at c6ba2d10, whose budget admits one cold read at a time.

**Status: open** for that remainder. Swarm seed 11004580 at 06648d02 shows how large the wasted part can be. Its routers have 83 KB each, and its leader runs one cold read at a time. In one minute
the leader sent 1,242 pages, and clients received 49. The admitted reads wait behind those that the routers have refused, so a message that cancels a read is the next fix.
Swarm seed 12010993 at 3726fb31 has similar budgets and the same symptom.
