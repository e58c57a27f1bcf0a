# A burst of large appends exceeded 30 s and the memory budget

**Found by** a developer (a model), in one full run of `tests/promises/run.py` at 6ed9e1e, beside a build and a simulator run. It is **open**.

**How it showed.** Of 18,006 checks of bursts, 561 failed. The three that were printed are among 3,000 simultaneous appends of 8 MiB, and got 204 after 30.07 s.
One node with two workers peaked at 516 MiB of its 512 MiB. All checks of stored and returned data passed.

**Cause.** Unknown. The client's time includes its upload. No fix was tried.

**Test.** The full run, which CI omits. Its short form sends 12 such appends, and passes.
