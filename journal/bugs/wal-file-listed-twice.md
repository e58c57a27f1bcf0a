# After a start on older `rows/`, a WAL file was in the pool twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** The node started, and later exited with "cannot replace the WAL files: ... No such file or directory".

**Cause.** The chain from the old checkpoint began in the stale end of a recycled file, and later returned to that file's start. Only consecutive frames of a file were merged.

**Fix** (39ecb32). A file is listed once, at its last use.

**Test.** `list_recycled_file_once_for_old_checkpoint` fails without the fix. The tester's script passes.
