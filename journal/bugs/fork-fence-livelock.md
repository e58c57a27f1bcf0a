# One discarded fork made all later forks of a busy source fail

**Found by** an independent tester (a model).

**How it showed.** At 1,000 forks a second of one source, one interrupted fork was followed by about 800 answers of 503 a second, without end.

**Cause.** Discarding a copy raises the source's pin fence. Each fork that this refused discarded its own copy, and so raised the fence again.

**Fix** (7a39ffa). A refused fork keeps its copy. It reads the fence again, confirms that the copy still exists, and repeats the pin. It confirms with an
empty `Copy`: a second `Begin` would mark the fork as joined, and its later deletion would raise the fence.

**Cost.** None beyond the repeated pins.

**Tests.** `repeat_fenced_pin_without_aborting_the_copy` in `crates/router` fails without it.
