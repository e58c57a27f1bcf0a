# A lost archive table stopped its group's timers and expiry

**Found by** an independent tester (a model), from the code. The simulator confirmed it.

**How it showed.** Once an archived TTL was due, writer timeouts stopped firing beside any request for an absent name.

**Cause.** The scan for due streams failed at the lost table. It revived no later stream and never raised `due_times`, so [each lookup stopped the service clock](missed-archive-pass-stops-timers.md).

**Fix** (f07b3f41, d05aa163). The scan skips lost tables, and a prompt lookup does not stop the clock. A refused request for a lost name still pauses the group's timers,
because the table may return, and that stream's TTL must not have fired meanwhile.

**Cost.** While the table is lost, each new leader and each eviction causes one scan.

**Test.** The simulator's scenario `archive-lost-timers` fails without the fix.
