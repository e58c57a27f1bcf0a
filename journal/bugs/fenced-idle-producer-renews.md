# A fenced idle producer keeps renewing the writer timeout

**Status: fixed in ab445e6d.** A keep-alive names its producer's ID and epoch, and gets 403 after a fence.
The rest of this file describes the code and the tests before that commit.

**Found by** an independent tester (a model), as a lead for Python. A developer (a model) reproduced it, also in TypeScript. The Rust client sends no renewals.

**How it showed.** A producer waited inside `with` or `keepAlive`. A successor with a higher epoch fenced it and then stopped. The stream, with a writer timeout of 8 s, was still
open when the test ended after 60 s.

**Cause.** `Stream-Keep-Alive` names no producer, and an idle producer sent nothing that a fence refuses.

**Failed attempt** (1338ce77, reverted). After each renewal, a producer with an explicit identity sent an append with an unreachable sequence number, and stopped renewing at a 403. That ended
the renewals. It assumed, without a measurement, that a node refuses a wrong content type at once. A tester found that the node holds that append for 1 s too. The probes filled the client's
request slots, and the writer timeout closed the streams of 287 of 300 healthy Python producers.

**Left to try.** An epoch in the renewal itself. That changes what a log entry does, and released nodes refuse those headers.

**Tests.** `test_stop_renewals_when_idle_producer_is_fenced` in `clients/python/tests/test_renewal.py` and `clients/typescript/test/renewal.test.js` are expected to fail.

The Python test failed otherwise in one of ten runs on overloaded cores, whose traceback was not kept. By reading, a stall that ended the stream before the fence left a variable unbound.
That now counts as the expected failure, and so does any renewal without a producer ID, which lets the marker be strict.
