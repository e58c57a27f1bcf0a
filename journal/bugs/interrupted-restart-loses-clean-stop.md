# An interrupted start or stop cost an intact disk its trust

**Found by** two independent testers (models), on real processes.

**How it showed.** Beside a dead node, another got a second signal during its start. The next start logged "another process has created claims/...".
All groups stopped, `cluster trust-disk` refused, and status advised `cluster recover`. A kill between the two writes of `clean-stop`, or SIGTERM just
before a new container served, left the node unverified too.

**Cause.** The claim's token was the process's run ID, so a directory lost against its own earlier attempt. An unfinished stop record could not be claimed.
A starting node ignored the signal's request for a clean stop.

**Fix** (ddb06e9).

- The token is the ID of the freshness marker, which lasts until a reboot. A later process with that marker resumes the claim. After its first WAL frame, the
  marker shows any other copy as rolled back.
- The file `claim-attempts` lists a directory's tokens. After a reboot during a start, the node is unverified, but `cluster trust-disk` accepts it.
- The first stop record can be claimed, and verifies the disk together with the marker.
- After SIGTERM, a start that has begun its claim finishes, and records a new stop.

**Cost.** One more file write in a start after a clean stop. SIGTERM can take 15 s longer during a start. The simulator's check "one successor"
[changed](../test-changes.md#a-survivors-old-directory-and-resumed-claims).

**Tests.** The four tests in `crates/node/tests/lifecycle/interrupted_restarts.rs` fail without the fix. The testers' scripts pass with SIGTERM, SIGKILL, a new
container and an interrupted stop. Only those scripts cover the signal handling.
