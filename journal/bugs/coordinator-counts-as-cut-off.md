# A recovered coordinator without stream replicas counts itself as cut off

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two nodes had one group with one replica. The coordinator was lost, the other node ran `cluster recover`, and the group moved to the replacement. The new coordinator then kept failing `/readyz`.

**Cause.** A node without replicas counts as cut off while `unanswered_report_count` is high. Only another node's answer resets it, and a coordinator reports to itself.

**Fix** (caa70bbd). `send_reports` resets the count while the node is the live coordinator.

**Test.** `become_ready_as_recovered_coordinator_without_stream_replicas` in `crates/node` fails without the fix.
