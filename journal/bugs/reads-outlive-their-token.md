# Reads returned bytes that were appended after their token had ended

**Found by** an independent tester (a model), on real processes.

**How it showed.** These readers got bytes from 5 to 90 s after their token's expiry, or after `keys rotate --keep 0`:

- `POST /v1/read`, whose last byte was held back. A fork or a batch was also authorized only by its head.
- An SSE reader that paused inside a JSON message of 400 KB.
- A long-poll, after a revocation.

**Cause.** A token was checked once, with the head. After that, only a timer ended a tail. It fires at the runtime's next tick, and first let the open event finish
with whatever the next part held. A tail knew only that the key file had changed, not whether its own key was gone, so all tails ended at random times within 60 s.

**Fix** (f0025df6). A grant has its expiry and a flag that the removal of its key sets. The rule is that a token which is valid now may have every byte that the worker knows of now. So it is checked:

- When the body has arrived.
- When the answer to a read, `HEAD`, listing or inspection is ready, and its range is fixed.
- For each part of an SSE response. An open event continues only up to the tail that was known at the last successful check.

The random end of all tails after a key change is gone.

**Rejected.** Ending a JSON event at its first separator would not cover text, whose evicted page is read again up to the current tail.
Comparing the version of the key file would refuse valid requests at each rotation.

**Cost.** One read of the clock for each request and each SSE event, if the node has keys. A write whose token expires during its upload gets 401, and so does a read
whose token expires while it waits for a leader.

**Not covered.** A fork that was authorized in time copies its source as of up to 27 s later. Reading that copy needs a valid token.

**Tests.** These fail without the fix, in `crates/gateway/tests/http/access.rs`: `refuse_request_whose_token_expires_before_its_body_arrives`,
`deliver_no_later_append_to_waiting_reader_whose_key_is_revoked`, `refuse_read_whose_key_is_revoked_while_it_waits_for_the_leader` and
`complete_only_the_open_event_of_slow_reader_whose_key_is_revoked`.
