# With one replica, an isolated coordinator without stream replicas stays ready

**Status: open.** **Found by** an independent tester (a model), on real processes.

**How it showed.** Three nodes had one group with one replica. The coordinator had no stream replica, and was cut off. After 24 s its `/readyz` still answered 200, and its writes got 503.

**Cause.** A sole voter of the metadata group stays the coordinator and reports to itself, so no report is unanswered. No fix was attempted.

**Test.** `become_unready_as_isolated_sole_coordinator_without_stream_replicas` in `crates/node` is expected to fail.
