# Cold pages blocked a client's renewals, and its running answers were closed

**Found by** an independent tester (a model), with real processes.

**How it showed.** The store answered after 1 s, and a Python client read 900 cold pages. All ten of its producers reached their writer timeout of 10 s inside `with`,
and `create()` took 27 s. In TypeScript it took 14 s, and closures waited as well.

**Cause.** All requests other than appends shared one queue for each endpoint. [Deletions](python-deletions-block-other-requests.md) had had the same effect, and that fix had
only shortened their timeout.

**Fix.** Each request has a class with its own connections: what a running producer needs and closures, other writes, and reads. TypeScript has a fourth for forks, purges and
listings, which may take 30 s. Two classes would not do, because a write to an archived stream also waits for the store. Priorities in one queue would not do either, because the slow
requests already hold every connection. The Rust client has no such limit.

A developer (a model) later found, with a mock, that Python's renewals still waited behind the lookups of new producers, which for an archived stream also wait for the store. Keep-alives now have their own
class. TypeScript sends them with its appends. In both clients, a hot read can still wait behind cold ones, and a creation behind writes to archived streams.

**Cost.** An endpoint can get 160 connections from a Python client instead of 64, and 288 from a TypeScript client instead of 96. A browser's own limit of six is unchanged.

**Tests.** `test_renew_and_close_beside_slow_requests`, `test_renew_beside_producers_of_archived_streams`, and `a producer and a closure do not wait behind slow …` in `retries.test.js`.
