# A Python handle renewed no writer timeout of a stream that had replaced its own

**Found by** an independent tester (a model).

**How it showed.** A handle created a stream without a writer timeout. Another replaced it with one that had a timeout, which then fired inside the
first handle's `with` block.

**Cause.** The handle kept its creation's settings for all later producers.

**Fix** (b8ccd47). Only the producer that is bound to the created incarnation uses them.

**Cost.** One `HEAD` for each other producer whose block lasts over 0.25 s.

**Tests.** `test_renew_writer_timeout_of_replacement` in `clients/python/tests/test_renewal.py` fails without it.
