# Chat beside 6,000 creations, closures and deletions per second. Sourced by scripts/benchmark.sh.
# shellcheck shell=bash disable=SC2034,SC2154 # The variables are shared with that script.

# measure_feed PARTITION_COUNT CHAT_RATE
# With zero partitions, the same writes have no feed. The measured 20 s include two completions of each outbox.
measure_feed() {
  local load_program=${program%/*}/examples/feed_latency start_ticks
  [[ -n ${BENCHMARK_PROGRAM:-} ]] || cargo build --quiet --release --locked --package tailwater-client --example feed_latency
  start_ticks=$(get_cpu_ticks)
  taskset -c "$object_store_cpus" "$load_program" "$endpoints" "$1" 6000 24 >"$directory/feed.log" 2>&1 &
  local load_pid=$!
  generate_load main 20s --rate "$2" --routing leader || exit_code=1
  wait "$load_pid" || exit_code=1
  print_report main '"p99 \(.main.delivery.p99_ms) ms; " + format_main'
  sed 's/^/  /' "$directory/feed.log"
  echo "  $(($(get_cpu_ticks) - start_ticks)) CPU ticks"
}
