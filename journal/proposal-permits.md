# Permits for proposals

## Problem

A group's entries of one turn share one WAL batch, which makes them atomic. The WAL asserts that a batch has at most 64 MiB. Each caller had to remember a check, and
[a first abort](bugs/parked-appends-exceed-wal-batch.md) was fixed by adding it to one more. The row archive then added
[two further ways](bugs/requests-for-archived-stream-exceed-wal-batch.md) around it.

## Design (d260dfb6)

Only a `ProposalPermit` can append an entry. It borrows its group, so only one exists at a time, and its entry is charged with its encoded size. A permit is granted while
the group's unapplied proposals, and its entries since the last WAL record, are within 3/8 of the batch limit. A batch is submitted once it has 1/8. That leaves half for the
last entry, and a compile-time assertion compares that half with the largest message.

| Without a permit | What happens |
|---|---|
| A read or a query that needs a command | It waits for the group's first proposal |
| A maintenance command, or a write after its lookup | It waits in the group's backlog |
| Any other write | It is refused, as before |
| A postponement of timers | The service clock stops |
| A saved service time, or a shortened TTL hold | It is skipped, which only makes timers later |

A name has at most one pending entry with its archived record. Later writes are logged without the record, and reads wait for that entry.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Divide a group's records among batches | A vote, a generation and entries must become durable together. It also bounds no memory |
| Grant a permit only if the entry's exact size fits | It encodes each append twice, or before its time is assigned, and small entries could starve a large one |
| A permit that is a plain token | A caller could hold several, so the bound would depend on the callers again |
| Drop the record whenever the applied state needs no lookup | That is also the answer while the row loads. With a tiny row cache, a write could alternate between lookup and entry forever |

## What I got wrong

- I first refused a write without a permit after its lookup, like any other. The new scenario refused 68 of 200 appends in its third seed, because a lookup releases in one turn
  what has arrived over its whole duration. Such writes now wait.
- If the record's stream is deleted and no checkpoint has the marker yet, the first entry revives nothing, and each other write needs another lookup. That would be quadratic, so the leader
  removes such a record from the lookup.
- I assumed that no entry of a swarm exceeds its largest record by over 32 KiB. A run with feeds then built a batch of 119 KB against its limit of 75 KB, and feeds deliver hundreds of events in one
  entry. The simulator's check now allows twice the largest entry, as the production limit does.
- Two queues in each group exceeded the size that the shard prefetches. They became one, which is allocated on demand.

The review had listed only leaders. A follower's limit for one turn was the sum of two budgets, which exceeds 64 MiB from about 270 MiB for each worker. Only the mailbox's limit
kept it away from the assertion. A follower now truncates an append by the same rule as a leader.

## Rules in detail

A record above 1 KiB counts against a third of the unsaved budget while any request holds it. Beyond that, the requests of a finished lookup get 503. Smaller records are part of each
request's overhead.
