# Appends to more streams than the row cache holds. Sourced by scripts/benchmark.sh.
# shellcheck shell=bash disable=SC2034,SC2154 # The variables are shared with that script.

readonly spread_stream_count=${BENCHMARK_SPREAD_STREAMS:-4000000} spread_seconds=${BENCHMARK_SPREAD_SECONDS:-300}

# Prints the CPU time of all nodes in clock ticks, with one line for each kind of thread.
get_thread_ticks() {
  local pid
  for pid in "${node_pids[@]}"; do cat "/proc/$pid"/task/*/stat; done |
    awk '{ gsub(/[()]|-[0-9]+/, "", $2); ticks[$2] += $14 + $15 } END { for (name in ticks) print name, ticks[name] }' | sort
}

# measure_spread RATE
measure_spread() {
  local options=(--routing leader --workload spread --streams "$spread_stream_count") start_count
  warmup=0 generate_load setup 1s "${options[@]}" --rate 0 --save-record "$directory/streams" ||
    exit_code=1
  generate_load main "${spread_seconds}s" "${options[@]}" --rate "$1" --from-record "$directory/streams" &
  local generator_pid=$!
  sleep "$warmup_seconds"
  get_thread_ticks >"$directory/start-ticks"
  start_count=$(sum_metric appends_total)
  sleep "$spread_seconds"
  get_thread_ticks >"$directory/end-ticks"
  local append_count=$(($(sum_metric appends_total) - start_count))
  wait "$generator_pid" || exit_code=1
  print_report main "format_main + \", peak RSS $(get_peak_resident_mebibytes) MiB\""
  join "$directory/start-ticks" "$directory/end-ticks" |
    awk -v append_count="$append_count" -v tick_us=$((1000000 / $(getconf CLK_TCK))) '
      { cost = ($3 - $2) * tick_us / append_count; total += cost }
      cost >= 0.5 { costs = costs sprintf(" %s %.1f", $1, cost) }
      END { printf "  %.1f us of CPU for each append:%s\n", total, costs }'
}
