# Python's deletions at a paused node blocked other requests for 30 s

**Found by** an independent tester (a model).

**How it showed.** Beside 200 deletions, 4 of 12 streams reached their writer timeout inside `with`.

**Cause.** Each deletion held one of an endpoint's 32 connections for `idle_timeout`, because abandoning it was unsafe.

**Fix** (0f9b386). A deletion [names its incarnation](typescript-python-late-write-hits-later-stream.md), so it has the usual timeout of 2 s.

**Tests.** `test_retry_unanswered_deletion_before_idle_timeout` in `clients/python/tests/test_failover.py` fails with the earlier client. The tester's
script closes 0 of 12 streams.
