# The peak with faults, in release 0.4

## Questions for several machines

The 30 minutes with faults have [never passed](peak-with-faults.md), and have not run since release 0.3. One machine carries a sixteenth of the load, and has neither the cost of packets nor separate disks and links.

1. Does `tailwater bench` pass with its default `--drain-timeout`, now that whole zones restart one after the other? Is the whole run's p99 within 100 ms?
2. Is every acknowledged byte still there afterwards?
3. Do [clients with a short timeout](bugs/short-timeouts-collapse-a-restart.md) still collapse a rolling restart?

After the first run, one more question needs separate machines, but only single cells: do two fixes remove the overloads after the stall and in the restart?
