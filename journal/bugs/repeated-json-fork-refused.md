# The equal PUT of an existing JSON fork got 410 or 409

**Found by** an independent tester (a model). It is **open** for a fork that is trimmed too.

**How it showed.** A JSON stream was forked with `Stream-Fork-Offset` and `Stream-Fork-Sub-Offset`. After the source was trimmed past that offset, the same request got 410.
From 30 s after the source's deletion, it got 409.

**Cause.** The fork's row has only the resulting offset. To compare a request with it, the router counted the messages in the source.

**Fix** (68d8d9b). If the source has lost them, the router counts them in the fork, which has the same bytes. The script gets 200 in both cases, and another sub-offset gets 409.

**Cost.** One query and a scan of the fork for such a request.

**Open.** If the fork is also trimmed past `Stream-Fork-Offset`, nothing stored tells an equal request from another, so both are refused. Existing forks cannot be fixed.
New ones could store the request's two numbers, which needs new versions of the replicated row and of the log entry. That was not tried.

**Tests.** `confirm_equal_json_fork_whose_source_is_trimmed` in `crates/gateway` fails without the fix. `confirm_equal_json_fork_that_is_trimmed_like_its_source` is expected to fail.
