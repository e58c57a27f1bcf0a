#!/usr/bin/env bash
# Usage: scripts/benchmark.sh [SCENARIO...]
#
# Runs each scenario on a new three-node cluster and prints its figures; see docs/performance.md.
# A scenario is a kind and a number, or one of the groups "default", "features" and "overload".
# Needs 24 CPUs, curl, jq and taskset. Exits non-zero if a scenario fails verification or is overloaded.
#
#   BENCHMARK_PROGRAM    the tailwater executable of the servers, instead of a release build
#   BENCHMARK_GENERATOR  the tailwater executable of the load generator (default: the same)
#   BENCHMARK_SECONDS    the measured time of the scenarios with a steady load (default 10)
#   BENCHMARK_PORT       the first of ten free loopback ports (default 15437)
#   BENCHMARK_FIRST_CPU, BENCHMARK_VIRAL_NODE_CPUS, BENCHMARK_STORE_CPUS, BENCHMARK_GENERATOR_CPUS
#                        another division of the CPUs (default 0, 4, 12-15 and 16-23)
#   BENCHMARK_SPREAD_STREAMS, BENCHMARK_SPREAD_SECONDS
#                        the size of the scenario "spread" (default 4000000 and 300)
#   BENCHMARK_REBUILD_STREAMS, BENCHMARK_REBUILD_SECONDS
#                        the size and the time limit of the scenario "rebuild" (default 20000000 and 60)
#   TMPDIR               the parent of the data directories; it must be on a disk for fsync to count
set -euo pipefail

readonly default_scenarios=(
  idle chat-2000 chat-30000 chat-60000 chat-80000 chat-100000 http1-30000 appends-110000
  batches-150000 batches-250000 resume-60000 viral-20000 kill-30000 routed-100000 routed-batches-250000
)
readonly feature_scenarios=(
  long-poll-30000 json-60000 tls-60000 viral-one-node-20000 viral-long-poll-20000 viral-long-poll-one-node-20000
  operations-200000 history-hot-5000 history-cold-1000 large-hot-1024 large-cold-1024 lines-2000000 stall-60
  read-cost-hot-8000 read-cost-cold-2500
  spread-20000 rebuild-27000 no-feed-20000 feed-20000 pause-30000 idle-tails-300000 routed-appends-300000
)
readonly overload_scenarios=(
  outage-70000 overload-chat-240000 overload-storm-240000 overload-spread-300000 overload-batches-400000
  overload-hot-stream-300000 overload-large-300 short-timeouts-batches-90000 short-timeouts-50000
)
readonly port=${BENCHMARK_PORT:-15437}
endpoints=http://127.0.0.1:$port,http://127.0.0.1:$((port + 1)),http://127.0.0.1:$((port + 2))
# The nodes are pinned to CPUs 0-5, or to 0-11 in the viral scenarios.
readonly first_cpu=${BENCHMARK_FIRST_CPU:-0} viral_node_cpu_count=${BENCHMARK_VIRAL_NODE_CPUS:-4}
readonly object_store_cpus=${BENCHMARK_STORE_CPUS:-12-15} generator_cpus=${BENCHMARK_GENERATOR_CPUS:-16-23}
readonly warmup_seconds=6 idle_seconds=4 load_seconds=${BENCHMARK_SECONDS:-10}

# shellcheck disable=SC2016 # The variables are jq's.
readonly jq_functions='
  def format_ms: if . < 100 then (. * 10 | round) / 10 else round end;
  def format_latency: "p50 \(.p50_ms | format_ms) p99 \(.p99_ms | format_ms) p99.9 \(.p999_ms | format_ms) ms";
  def get_rate: .duration_seconds as $seconds
    | [.timeline[.warmup_seconds:.warmup_seconds + $seconds][].acknowledgement.count] | add / $seconds | round;
  def get_delivery_p99($first_second; $end_second):
    [.timeline[$first_second:$end_second][].delivery.buckets[]] | sort | (map(.[1]) | add * 0.99) as $rank
    | first(foreach .[] as $bucket (0; . + $bucket[1]; select(. >= $rank) | $bucket[0] / 1000)) | format_ms;
  def get_verdict:
    if .violation_count > 0 then "VIOLATIONS \(.violation_counts | tojson), UNACKNOWLEDGED \(.failed_write_count)"
    elif .failed_write_count > 0 then "UNACKNOWLEDGED \(.failed_write_count)"
    else "verified" end;
  def format_outcome: "\([.errors[]] | add // 0) retries, \(get_verdict)";
  def format_main: (.main | if .delivery.count > 0 then .delivery else .acknowledgement end) as $latency
    | "\(get_rate)/s \($latency | format_latency), \(format_outcome)";'

for part in "$(dirname "$0")"/benchmark/{control,feeds,interfaces,overload,rebuild,spread,stall}.sh; do
  # shellcheck disable=SC1090 # Each part is checked by itself.
  source "$part"
done

program=${BENCHMARK_PROGRAM:-}
if [[ -z $program ]]; then
  cd "$(dirname "$0")/.."
  cargo build --release --locked --package tailwater
  program=${CARGO_TARGET_DIR:-target}/release/tailwater
fi
readonly generator=${BENCHMARK_GENERATOR:-$program}

directory=$(mktemp -d)
exit_code=0

stop_cluster() {
  local pid
  # SIGKILL skips the leadership transfers of a graceful shutdown; the data is discarded anyway.
  for pid in "${node_pids[@]}"; do kill -9 "$pid" 2>/dev/null || true; done
  node_pids=()
  for pid in $(jobs -p); do kill "$pid" 2>/dev/null || true; done
  wait
  unset TAILWATER_TOKEN TAILWATER_CA_FILE
  rm -rf "${directory:?}"/*
}
node_pids=()
trap 'stop_cluster; rmdir "$directory"' EXIT

# start_cluster CPUS_PER_NODE [OPTION...]
start_cluster() {
  taskset -c "$object_store_cpus" "$program" dev --port "$port" --data-dir "$directory/cluster" \
    --first-cpu "$first_cpu" --cpus-per-node "$@" >"$directory/dev.log" 2>&1 &
  local dev_pid=$!
  until [[ -f $directory/cluster/cluster.json ]]; do
    if ! kill -0 "$dev_pid" 2>/dev/null; then
      cat "$directory/dev.log" >&2
      exit 1
    fi
    sleep 0.1
  done
  mapfile -t node_pids < <(jq '.nodes[].pid' "$directory/cluster/cluster.json")
}

# [scheme=https] [warmup=SECONDS] generate_load REPORT_NAME DURATION [OPTION...]
generate_load() {
  taskset -c "$generator_cpus" "$generator" bench --endpoint "${endpoints//http/${scheme:-http}}" --threads 4 \
    --drain-timeout 3s --warmup "${warmup:-$warmup_seconds}s" --duration "$2" --json "$directory/$1.json" "${@:3}" \
    >"$directory/$1.log" 2>&1
}

# print_report REPORT_NAME JQ_FILTER
print_report() {
  if [[ -f $directory/$1.json ]]; then
    jq --raw-output "$jq_functions $2" "$directory/$1.json"
  else
    tail -n 1 "$directory/$1.log"
  fi
}

# Prints the CPU time of all nodes, in clock ticks.
get_cpu_ticks() {
  local pid
  for pid in "${node_pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ ticks += $14 + $15 } END { print ticks }'
}

# list_memory_mebibytes STATUS_FIELD
# Prints that field of /proc/PID/status for each node.
list_memory_mebibytes() {
  local pid
  for pid in "${node_pids[@]}"; do awk -v field="$1:" '$1 == field { print int($2 / 1024) }' "/proc/$pid/status"; done
}

get_peak_resident_mebibytes() {
  list_memory_mebibytes VmHWM | sort --numeric-sort | tail -n 1
}

measure_idle() {
  local start_ticks
  sleep "$warmup_seconds"
  start_ticks=$(get_cpu_ticks)
  sleep "$idle_seconds"
  awk -v ticks=$(($(get_cpu_ticks) - start_ticks)) -v core_ticks=$(($(getconf CLK_TCK) * idle_seconds)) \
    'BEGIN { printf "%.3f cores per node, RSS in MiB: ", ticks / core_ticks / 3 }'
  list_memory_mebibytes VmRSS | paste --serial --delimiters ' '
}

# measure_idle_tails TAIL_COUNT
# Each tail has a new stream, so the growth includes that stream's three replicas.
measure_idle_tails() {
  local start_mebibytes
  sleep "$warmup_seconds"
  start_mebibytes=$(list_memory_mebibytes VmRSS | jq --slurp add)
  warmup=0 generate_load main 2s --rate 0 --idle-tails "$1" || exit_code=1
  print_report main "\"\(($(list_memory_mebibytes VmHWM | jq --slurp add) - $start_mebibytes) * 1048576 / $1 | round) B\"
    + \" per stream with a tail, summed over nodes, \(format_outcome)\""
}

# measure_load RATE [OPTION...]
measure_load() {
  local start_ticks cpu_seconds
  generate_load main "${load_seconds}s" --rate "$@" &
  local generator_pid=$!
  sleep "$warmup_seconds"
  start_ticks=$(get_cpu_ticks)
  sleep "$load_seconds"
  cpu_seconds="$(($(get_cpu_ticks) - start_ticks)) / $(getconf CLK_TCK)"
  wait "$generator_pid" || exit_code=1
  print_report main "format_main + \"; \($cpu_seconds * 1e7 / .duration_seconds / get_rate | round / 10) µs of CPU per append\"
    + \", peak RSS $(get_peak_resident_mebibytes) MiB\""
}

# measure_resume RATE
measure_resume() {
  generate_load main 4s --rate "$1" --resume-at "$((warmup_seconds + 1))s" || exit_code=1
  print_report main 'format_main + "; \(.main.resume.count) resumes \(.main.resume | format_latency)"'
}

# measure_viral CHAT_RATE [VIRAL_OPTION...]
measure_viral() {
  generate_load viral "${load_seconds}s" --rate 0 --viral-readers 50000 --viral-blocked-ratio 0.01 --viral-late-ratio 0.1 "${@:2}" &
  local generator_pid=$!
  measure_load "$1"
  wait "$generator_pid" || exit_code=1
  print_report viral '"  viral stream: \(.viral.delivery | format_latency), \(format_outcome)"'
}

# measure_failover SIGNAL RATE
# Sends SIGNAL to the third node.
measure_failover() {
  generate_load main 7s --rate "$2" &
  local generator_pid=$!
  sleep "$((warmup_seconds + 2)).3"
  kill -s "$1" "${node_pids[2]}"
  wait "$generator_pid" || exit_code=1
  print_report main 'format_main, "  longest write pause \(.main.longest_write_pause_ms | round) ms;"
    + " p99 by second: \([.timeline[:.warmup_seconds + .duration_seconds][].delivery.p99_ms | format_ms] | join(" "))"'
}

# run_scenario KIND-NUMBER
run_scenario() {
  local kind=${1%-*} number=${1##*-}
  case $kind in
    viral*) start_cluster "$viral_node_cpu_count" ;;
    tls) start_secure_cluster ;;
    spread) start_cluster 1 --set node.memory_budget=1GiB ;;
    rebuild) start_cluster 1 --set node.memory_budget=2GiB ;;
    read-cost-hot | short-timeouts*) start_cluster 1 ;;
    read-cost-cold) start_cluster 1 --set tiering.flush_interval=2s --set tiering.hot_retention=0s ;;
    *-cold) start_cluster 2 --set tiering.flush_interval=2s --set tiering.hot_retention=0s ;;
    *) start_cluster 2 ;;
  esac
  printf '%s: ' "$1"
  case $kind in
    idle) measure_idle ;;
    idle-tails) measure_idle_tails "$number" ;;
    chat) measure_load "$number" ;;
    routed) measure_load "$number" --routing leader ;;
    routed-appends) measure_load "$number" --routing leader --readers none ;;
    routed-batches) measure_load "$number" --routing leader --readers none --batch-interval 2ms ;;
    http1) measure_load "$number" --http 1.1 ;;
    appends) measure_load "$number" --readers none ;;
    batches) measure_load "$number" --readers none --batch-interval 2ms ;;
    resume) measure_resume "$number" ;;
    viral) measure_viral "$number" ;;
    viral-one-node) measure_viral "$number" --viral-endpoint 0 ;;
    viral-long-poll) measure_viral "$number" --readers long-poll ;;
    viral-long-poll-one-node) measure_viral "$number" --readers long-poll --viral-endpoint 0 ;;
    kill) measure_failover KILL "$number" ;;
    # Requests to the paused node would measure the generator's timeout.
    pause) endpoints=${endpoints%,*} measure_failover STOP "$number" ;;
    long-poll) measure_load "$number" --readers long-poll ;;
    json) measure_load "$number" --content-type application/json ;;
    tls) scheme=https measure_load "$number" ;;
    operations) measure_operations "$number" ;;
    history-hot | history-cold) measure_history "${kind#*-}" "$number" ;;
    read-cost-hot | read-cost-cold) measure_read_cost "${kind##*-}" "$number" ;;
    large-hot | large-cold) measure_large_stream "${kind#*-}" "$number" ;;
    spread) measure_spread "$number" ;;
    rebuild) measure_rebuild "$number" ;;
    lines) measure_lines "$number" ;;
    outage) measure_outage "$number" ;;
    short-timeouts) measure_short_timeouts "$number" retry-after ;;
    short-timeouts-batches) measure_short_timeouts "$number" retry-after --batch-interval 1ms ;;
    short-timeouts-storm) measure_short_timeouts "$number" immediate --batch-interval 1ms ;;
    overload-chat) measure_overload "$number" --max-in-flight 5 ;;
    overload-storm) measure_overload "$number" --max-in-flight 5 --retry-policy immediate ;;
    overload-spread) measure_overload "$number" --workload spread --streams 60000 ;;
    overload-batches) measure_overload "$number" --max-in-flight 5 --readers none --batch-interval 2ms ;;
    overload-hot-stream) measure_overload "$number" --workload shared --writers 20000 ;;
    overload-large) measure_overload "$number" --workload zipf --streams 100 --append-bytes 1MiB --fixed-size ;;
    no-feed) measure_feed 0 "$number" ;;
    feed) measure_feed 4 "$number" ;;
    stall) measure_stall "$number" ;;
    *)
      echo "unknown scenario; expected one of these, with any number: ${default_scenarios[*]} ${feature_scenarios[*]}" \
        "${overload_scenarios[*]}" >&2
      exit 2
      ;;
  esac
  stop_cluster
}

scenarios=()
for argument in "${@:-default}"; do
  case $argument in
    default) scenarios+=("${default_scenarios[@]}") ;;
    features) scenarios+=("${feature_scenarios[@]}") ;;
    overload) scenarios+=("${overload_scenarios[@]}") ;;
    *) scenarios+=("$argument") ;;
  esac
done
for scenario in "${scenarios[@]}"; do run_scenario "$scenario"; done
exit "$exit_code"
