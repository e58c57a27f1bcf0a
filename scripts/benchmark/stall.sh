# The object-store stall under chat traffic. Sourced by scripts/benchmark.sh.
# shellcheck shell=bash disable=SC2034,SC2154 # The variables are shared with that script.

readonly stall_rate=60000 pre_stall_seconds=15
# The seals of ten seconds. Without a stall, this many segments can wait for their checkpoint.
readonly drained_segment_count=512

# measure_stall SECONDS
# Both rates are in segments: every group seals one in each flush interval, so they hold equal shares of the load.
measure_stall() {
  local stall_start=$((warmup_seconds + pre_stall_seconds)) post_stall_seconds=$(($1 / 3 + 5))
  generate_load main "$((pre_stall_seconds + $1 + post_stall_seconds))s" --rate "$stall_rate" &
  local generator_pid=$! start_backlog end_backlog backlog drain_start drain_end
  sleep "$stall_start"
  start_backlog=$(sum_metric upload_backlog_segments)
  set_store_faults '{"stall": true}'
  sleep "$1"
  end_backlog=$(sum_metric upload_backlog_segments)
  set_store_faults '{}'
  drain_start=$EPOCHREALTIME
  local deadline=$((SECONDS + post_stall_seconds - 1))
  while backlog=$(sum_metric upload_backlog_segments) && ((backlog > drained_segment_count && SECONDS < deadline)); do
    sleep 0.2
  done
  drain_end=$EPOCHREALTIME
  wait "$generator_pid" || exit_code=1
  print_report main "($drain_end - $drain_start) as \$drain | $((stall_start + $1)) as \$stall_end
    | \"\(get_rate)/s, p99 before \(get_delivery_p99($warmup_seconds; $stall_start)),\"
    + \" stalled \(get_delivery_p99($stall_start; \$stall_end)),\"
    + \" draining \(get_delivery_p99(\$stall_end; \$stall_end + (\$drain | ceil))) ms;\"
    + \" backlog $end_backlog to $backlog segments in \(\$drain | format_ms) s,\"
    + \" \(($end_backlog - $backlog) / \$drain / (($end_backlog - $start_backlog) / $1) | format_ms)x its growth;\"
    + \" peak RSS $(get_peak_resident_mebibytes) MiB, \(format_outcome)\""
}
