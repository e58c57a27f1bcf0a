# A node with a corrupt WAL does not start on a full disk

**Status: open.** No fix has been tried.

**How it shows.** A node copies a WAL with a corrupt frame to `quarantine/` before it repairs itself. If its disk has no space for that copy, it does not start. The other voters keep serving.

**Workaround.** Free that space, or replace the disk.

**Test.** None.
