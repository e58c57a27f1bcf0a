# `tail-many` printed a name that addressed another stream

**Found by** an independent tester (a model), once.

**How it showed.** For the argument `a//`, the command printed `a/`. Passed to `--resume`, that names the stream `a`.

**Cause.** A node ignores one trailing slash, and the command printed the stored name.

**Fix.** It prints the name that addresses the stream, as listings do. That has no cost.

**Test.** `print_names_that_resume_the_same_streams_of_tail_many`.
