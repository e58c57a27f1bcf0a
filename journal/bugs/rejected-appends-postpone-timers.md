# Appends after a sequence gap kept timers from firing

**Found by** an independent tester (a model). A regression of be51a33.

**How it showed.** A producer repeated an append that got 409 for a gap. Timers of 5 s had not fired after 40 s.

**Cause.** The leader parks such an append for a second, and its router reported it as delayed.

**Fix** (6883d80). A parked append is not reported. A delayed predecessor is reported by its own node. The script's timers fire after 6.1 s.

**Test.** `report_parked_append_only_once_its_attempt_has_ended` in `crates/router`.
