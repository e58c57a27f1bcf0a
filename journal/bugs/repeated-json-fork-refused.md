# The equal PUT of an existing JSON fork got 410 or 409

**Found by** an independent tester (a model).

**How it showed.** A JSON stream was forked with `Stream-Fork-Offset` and `Stream-Fork-Sub-Offset`. After the source was trimmed past that offset, the same request got 410.
From 30 s after the source's deletion, it got 409.

**Cause.** The fork's row has only the resulting offset. To compare a request with it, the router counted the messages in the source.

**Fix** (68d8d9b). If the source has lost them, the router counts them in the fork, which has the same bytes. The script gets 200 in both cases, and another sub-offset gets 409.

**Cost.** One query and a scan of the fork for such a request.

**Second fix** (f546c61). If the fork was also trimmed past `Stream-Fork-Offset`, nothing stored told an equal request from another, so both were refused.
The fork's row now keeps the offset and the message count of the request that publishes it, and a request whose messages are gone is compared with those.

**Cost.** Two numbers in such a row and in two log entries, and version 5 of the local rows. Earlier rows and entries decode unchanged. Any other pair of numbers is still refused, because it
may or may not name the same offset. So is the request of a fork from an earlier version, whose numbers were never stored.

**Tests.** `confirm_equal_json_fork_whose_source_is_trimmed` and `confirm_equal_json_fork_that_is_trimmed_like_its_source` in `crates/gateway`, and
`confirm_saved_fork_by_the_message_position_of_its_publication` in `crates/streams`, fail without their fix.
