# A fork with an explicit offset got 200 for a fork at another offset

**Found by** an independent tester (a model), on real processes, without a fault.

**How it showed.** Two requests forked one source to one name, one with an offset and one without. In 5 of 100 races the first got 200, although the fork had the source's bytes up to its tail.

**Cause.** The second request joined the copy, extended it and published it. The first one's next `Copy` step, which has no configuration, returned `Exists`, and the router took that for its answer.

**Fix** (6cf1910). A request whose fork another one has published starts again, so that `Begin` compares the configurations. That also covers a refused `Publish`, which lacks the creation token
that lets a closed fork be confirmed. The tester's script shows 0 of 100.

**Cost.** Three more requests inside the cluster for the loser of such a race.

**Test.** `answer_as_begin_does_once_another_request_has_published_the_fork` in `crates/router/tests/router/forks.rs` fails without the fix.
