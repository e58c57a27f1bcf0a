# A retried creation got 409 if its stream had been closed in between

**Found by** an independent tester (a model), as a lead.

**Cause.** The protocol counts the closure as configuration, and nothing told the group that the request's own first attempt may have created the stream.

**Fix** (9374c5e). The lookup of an occupied name returns a special creation token. With any other token, the stream was created after the lookup, so its closure is ignored and the
answer is 200 with `Stream-Closed`. All three clients gain this without a change. A request without a token keeps the protocol's 409.

**Cost.** A creation that races with another client's creation of a closed stream also gets 200.

**Test.** `confirm_a_retried_creation_after_its_stream_was_closed` in `crates/cli/tests/cluster/incarnations.rs` fails without the fix.
