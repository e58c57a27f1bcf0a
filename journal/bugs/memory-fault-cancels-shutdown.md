# A memory fault during a shutdown cancelled the shutdown

**Found by** an independent tester (a model), on real processes. It was a regression of 30e85845.

**How it showed.** A bit of an applied append was inverted, and the node got SIGTERM before its next checkpoint. It executed itself again, and was ready 45 s after the signal (3 of 3 runs).

**Cause.** The restart for a repair did not know of the signal, and the new process image forgets it. Corrupt rows took the same path.

**Fix** (301a5784). The handler of SIGTERM and SIGINT sets a flag. If it is set, the node exits with the error, and its next start does the repair. Before it reads the flag, it restores the
signals' default action, so a signal just before the `exec` ends the process too.

**Cost.** Such a stop has a failure status, and records no clean stop.

**Test.** `exit_after_memory_fault_during_shutdown`. The path for corrupt rows shares the code, and has no test with a signal.
