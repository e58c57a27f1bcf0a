# A stream returned after its `Stream-Expires-At`

**Found by** an independent tester (a model).

**How it showed.** A listing omitted a stream whose deadline had just passed, and its leader was killed. The next listing showed the stream again, and a `PATCH` could then remove its expiry.
Some control runs without a crash showed the same.

**Cause.** A listing judged the deadline by the leader's wall time, and committed nothing. That time comes from heartbeats, so the next leader's can be 100 ms earlier. The
[fix for TTLs](listing-omits-surviving-stream.md) had saved only the service time.

The control failed through a *transfer* of leadership, which a busy machine causes. It passed three runs at once on three cores, and failed one of eight at once. There the stream returned
3 ms after it was omitted, and its group had moved from node 3 to node 1. A first guess, that one leader's time steps back, was wrong: each of its inputs only grows.
A third way was found by reading: a listing did not wait for an uncommitted `PATCH` that extends the deadline.

**Fix.** Listings and `GET /v1/metadata` judge by the wall time of the last applied entry, and no leader's time is below that of the last entry in its log. If a listing then meets a stream
whose deadline has passed since, the leader commits its time, and runs the listing once more.

Two other designs were rejected. Committing before every listing costs an entry in each of 3,072 groups. Removing each omitted stream first has no bound in a mass expiry, and would revive archived ones.

**Cost.** One entry and a second scan for a listing that meets such a stream. Each entry stores and compares one more time. No format changes.

**Limit.** The lower bound is ignored if it is over 10 s ahead of a majority of clocks, and a replica that restarts from a checkpoint has none until its next entry. Both matter only beside wrong clocks.

**Tests.** `keep_stream_past_its_deadline_expired_under_a_leader_with_older_heartbeats` and `omit_no_stream_whose_deadline_an_uncommitted_patch_removes` in `crates/replication`.
