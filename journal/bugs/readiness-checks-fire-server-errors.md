# Health checks of an unready node fire the critical alert `TailwaterServerErrors`

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** The shipped `haproxy.cfg` and `alerts.yaml`, and `tailwater cluster drain 3` as in `docs/operations.md`. The node keeps running for five minutes.

**Expected.** No critical alert.

**Observed.** The alert is pending within seconds, and fires after five minutes. `tailwater_http_server_errors_total` grows by one a second, while `tailwater_refusals_total` stays 0 and the node acknowledges every append. The dashboard's "Errors" panel uses the same counter.

**Frequency.** 3 of 3, with real Prometheus. The control, a drain without HAProxy: 0 of 2. It also fired for a removed node that still ran.

**Cause.** `crates/gateway/src/service/dispatch.rs` counts the 503 of `/readyz` as a server error. The load balancer has removed the node, so health checks are nearly all of its requests.

**Elsewhere** (not run): every state that is unready for over five minutes, such as a disk's replacement or a long catch-up, and the readiness probe in `tailwater.yaml`. The rule could use `tailwater_refusals_total`.

**Fix** (81b77200). The answers to health checks are not counted as errors.

**Test.** `count_no_server_error_for_readiness_checks_of_drained_node` in `crates/cli/tests/cluster/monitoring.rs` fails without the fix.
