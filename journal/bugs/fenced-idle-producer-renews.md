# A fenced idle producer kept renewing the writer timeout

**Found by** an independent tester (a model), as a lead for Python. A developer (a model) reproduced it, also in TypeScript. The Rust client sends no renewals.

**How it showed.** A producer waited inside `with` or `keepAlive`. A successor with a higher epoch fenced it and then stopped. The stream, with a writer timeout of 8 s, was still
open when the test ended after 60 s.

**Cause.** `Stream-Keep-Alive` names no producer, and an idle producer sent nothing that a fence refuses.

**Fix** (1338ce77). After each renewal, a producer with an explicit identity sends an append with an unreachable sequence number. A node answers 403 if the epoch is fenced, and the renewals
then end. The append has a content type of its own, so that a current epoch is refused at once instead of after the 1 s wait for a predecessor. Renewals do not wait for it.

An epoch in the renewal itself would be atomic, but changes what a log entry does, and released nodes refuse those headers. It was not tried.

**Cost.** One more request, normally refused with 409, for each renewal of a producer with an explicit identity. One renewal can follow the fence, and more while the probes fail.

**Tests.** `test_stop_renewals_when_idle_producer_is_fenced` in `clients/python/tests/test_renewal.py` and `clients/typescript/test/renewal.test.js` fail without the fix.
