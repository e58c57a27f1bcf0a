# A node that returns with an empty disk under chat traffic. Sourced by scripts/benchmark.sh.
# shellcheck shell=bash disable=SC2034,SC2154 # The variables are shared with that script.

readonly rebuild_stream_count=${BENCHMARK_REBUILD_STREAMS:-20000000} rebuild_seconds=${BENCHMARK_REBUILD_SECONDS:-60}
readonly pre_rebuild_seconds=10

replace_last_disk() {
  local node command
  node=$(jq '.nodes[2]' "$directory/cluster/cluster.json")
  mapfile -t command < <(jq --raw-output '.command[]' <<<"$node")
  kill -9 "${node_pids[2]}"
  while kill -0 "${node_pids[2]}" 2>/dev/null; do sleep 0.05; done
  rm -rf "$(jq --raw-output .data_dir <<<"$node")"
  "${command[@]}" >"$directory/replacement.log" 2>&1 &
  node_pids[2]=$!
  disown
  until sum_metric replicas >/dev/null; do sleep 0.05; done
}

# measure_rebuild RATE
# The sustained rate is that from 30% to 90% of the received bytes, which excludes the pacer's start.
measure_rebuild() {
  local options=(--routing leader --batch-interval 1ms --share-connections) outcome=unfinished
  warmup=0 generate_load setup 0s "${options[@]}" --rate 0 --streams "$rebuild_stream_count" || exit_code=1
  local load_start=$SECONDS
  generate_load main "$((pre_rebuild_seconds + rebuild_seconds))s" "${options[@]}" --rate "$1" &
  local generator_pid=$! failure_second=$((warmup_seconds + pre_rebuild_seconds))
  sleep "$failure_second"
  replace_last_disk
  local start_second=$((SECONDS - load_start + 1)) start_bytes
  start_bytes=$(sum_metric snapshot_received_bytes_total)
  while ((SECONDS - load_start < failure_second + rebuild_seconds)); do
    echo "$EPOCHREALTIME $(($(sum_metric snapshot_received_bytes_total) - start_bytes))"
    sleep 0.25
    if (($(sum_metric under_replicated_groups) == 0)); then
      outcome=finished
      break
    fi
  done >"$directory/progress"
  local end_second=$((SECONDS - load_start))
  wait "$generator_pid" || exit_code=1
  awk -v outcome="$outcome" '
    { times[NR] = $1; megabytes[NR] = $2 / 1e6 }
    END {
      for (first = 1; megabytes[first] < 0.3 * megabytes[NR]; first++);
      for (last = NR; megabytes[last] > 0.9 * megabytes[NR] && last > first + 1; last--);
      printf "%s, %d MB in %.1f s, mean %.1f MB/s, sustained %.1f MB/s; ", outcome, megabytes[NR], times[NR] - times[1],
        megabytes[NR] / (times[NR] - times[1]), (megabytes[last] - megabytes[first]) / (times[last] - times[first])
    }' "$directory/progress"
  print_report main "\"p99 before \(get_delivery_p99($warmup_seconds; $failure_second - 1)),\"
    + \" during \(get_delivery_p99($start_second; $end_second + 1)) ms,\"
    + \" worst second \([.timeline[$start_second:$end_second + 1][].delivery.p99_ms] | max | format_ms) ms, \(format_outcome)\""
}
