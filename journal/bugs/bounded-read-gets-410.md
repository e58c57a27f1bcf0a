# A read from `offset=-1` with `max_bytes` got 410 beside a trim

**Found by** an independent tester (a model), on real processes.

**How it showed.** A JSON stream's first message exceeded `max_bytes`, and another client trimmed it 30 times a second. 157 of 7,913 reads got 410 `offset_trimmed`.
Requests without any token also got 410 `stream_recreated`.

**Cause.** The search for the message's end reads again, at a position and in an incarnation that the gateway has chosen, and its refusal reached the client.
[The same bug](first-offset-gets-410.md) had been fixed for live reads, and reads from the end had a retry of their own.

**Fix** (f0025df6). One loop around every kind of read replaces both. It starts again unless the refusal concerns what the request has named: a position before the new start,
or an incarnation. A live read from `now` that has missed trimmed bytes still gets 410. The tester's script then had no 410 in 9,381 reads.

**Remains.** A trim that passes a response after its head was sent aborts that response. The script saw that in 2.5% of its reads, as before.

**Test.** `repeat_read_only_for_a_position_or_incarnation_that_its_client_has_not_named` in `crates/gateway` fails without the fix.
