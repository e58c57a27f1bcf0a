# Scenarios above the capacity. Sourced by scripts/benchmark.sh.
# shellcheck shell=bash disable=SC2034,SC2154 # The variables are shared with that script.

readonly overload_seconds=14 outage_seconds=10 outage_run_seconds=50

# print_overload_report END_SECOND
print_overload_report() {
  print_report main "\"\([.timeline[.warmup_seconds:$1][].acknowledgement.count] | add / length | round)/s,\"
    + \" \([.errors[]] | add // 0) retries, $(($(sum_metric raft_campaigns_total) - start_campaign_count)) campaigns,\"
    + \" peak RSS $(get_peak_resident_mebibytes) MiB\""
}

# measure_overload RATE [OPTION...]
# The backlog is abandoned, so its run fails. A second client with a light load is verified, and runs longer.
measure_overload() {
  local start_campaign_count end_second=$((warmup_seconds + overload_seconds))
  sleep 2
  start_campaign_count=$(sum_metric raft_campaigns_total)
  generate_load light "$((overload_seconds + 10))s" --rate 500 &
  local generator_pid=$!
  generate_load main "${overload_seconds}s" --rate "$@" || true
  wait "$generator_pid" || exit_code=1
  print_overload_report "$end_second"
  print_report light "\"  light client: p99 \(get_delivery_p99(.warmup_seconds; $end_second)) ms, \(format_outcome);\"
    + \" p99 by second afterwards: \([.timeline[$end_second:][].delivery.p99_ms | format_ms] | join(\" \"))\""
}

# measure_outage RATE
# All nodes are paused, and the producers then retry every refusal at once.
measure_outage() {
  generate_load main "${outage_run_seconds}s" --rate "$1" --max-in-flight 5 --retry-policy immediate &
  local generator_pid=$!
  sleep "$warmup_seconds"
  kill -STOP "${node_pids[@]}"
  sleep "$outage_seconds"
  kill -CONT "${node_pids[@]}"
  wait "$generator_pid" || exit_code=1
  print_report main '"\(format_outcome); thousands of appends by second: "
    + ([.timeline[].acknowledgement.count / 1000 | round] | join(" "))'
}

# measure_short_timeouts RATE RETRY_POLICY [OPTION...]
# All nodes are paused for 2 s. A quarter of the load repeats each request after 200 ms, and the rest has RETRY_POLICY.
measure_short_timeouts() {
  local name generator_pids=() options=(--routing leader --share-connections --timer-resolution 1ms "${@:3}")
  generate_load main "${outage_run_seconds}s" --rate $(($1 * 3 / 4)) --retry-policy "$2" "${options[@]}" &
  generator_pids+=($!)
  generate_load short "${outage_run_seconds}s" --rate $(($1 / 4)) --request-timeout 200ms "${options[@]}" &
  generator_pids+=($!)
  sleep "$warmup_seconds"
  kill -STOP "${node_pids[@]}"
  sleep 2
  kill -CONT "${node_pids[@]}"
  echo
  for name in main short; do
    wait "${generator_pids[0]}" || exit_code=1
    generator_pids=("${generator_pids[@]:1}")
    print_report "$name" "\"  $name: \(format_main); \([.timeline[].delivery | select(.p99_ms > 500)] | length) s with a p99 over 500 ms\""
  done
}
