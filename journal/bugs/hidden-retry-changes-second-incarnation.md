# One `delete` removed two incarnations in Python and in a browser

**Found by** an independent tester (a model).

**How it showed.** A node executed a `DELETE`, and the connection closed before the response. Another client created the stream again, and the first
call deleted that too. A creation likewise revived a deleted stream.

**Cause.** aiohttp and Chromium repeat such a request by themselves. The client saw only the copy's 410 or 412, took its cached incarnation for stale,
and sent the write with a new condition.

**Fix** (20109cd). A closure, trim, deletion or producer looks its incarnation up first, and never changes it. Python turns aiohttp's retry off. In a
browser, a creation treats every attempt's outcome as unknown. A proxy can repeat a `PUT` too, so since 4c5da43 every creation does.

The same commit lets a creation continue after an unanswered attempt with the token of an existing stream, which cannot create one. Before, one lost
response failed the creation of an expired name.

**Cost.** One `HEAD` for each such call, and for each producer but the first after a creation. A creation can fail with
`stale_creation_token` if its group removes over 32 short-lived streams meanwhile.

**Tests.** The cases with a hidden copy and "a creation succeeds after its predecessor's removal" in `clients/typescript/test/incarnations.test.js`,
and `test_change_one_incarnation_after_closed_connection`, `test_revive_no_stream_when_a_proxy_repeats_a_creation` and `test_create_after_removal_of_predecessor` in
`clients/python/tests/test_incarnations.py`, fail without it.
