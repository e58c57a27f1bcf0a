#!/usr/bin/env bash
# The peak with faults for 30 minutes, with the variables of peak.sh; see docs/benchmarking.md.
#
# Usage: peak-faults.sh load START_TIME SHARD [OPTION]...       on each generator's machine
#        peak-faults.sh control START_TIME                      on one more machine: the viral stream and the store's faults
#        peak-faults.sh upgrade START_TIME INDEX [KEY=VALUE]... beside each running node, with BASELINE_PROGRAM
#
# START_TIME is the same Unix time everywhere. peak-phases.txt has the second after it at which each phase begins.
# Three phases need the means of the machines' operator:
#
#   slow-nodes   for 45 s, three nodes of zone-2 have 100 ms of delay, 3% packet loss and 20 IOPS, one fault each
#   partition    for 30 s, four nodes of zone-1 reach only each other
#   power-loss   zone-0 loses its unsynced writes, and starts again after 45 s
set -euo pipefail

directory=$(dirname "$0") role=${1:?expected a role; see the top of $0} start_time=${2:?expected START_TIME}
shift 2
read -ra nodes <<<"${NODES:?set NODES to the HOST:PORT of every node}"
declare -A phase_starts
while read -r second name; do phase_starts[$name]=$second; done <"${PHASES_FILE:-$directory/peak-phases.txt}"

# The first zone is rolled back, so that the last step is a real upgrade while all other phases test PROGRAM.
# That needs a cluster that was initialized with a node of BASELINE_PROGRAM.
readonly upgrade_zones=(0 1 2 0)

# sleep_until SECOND
sleep_until() {
  local delay=$((start_time + $1 - $(date +%s)))
  ((delay <= 0)) || sleep "$delay"
}

run_control() {
  local viral_seconds=$((phase_starts[resume] - phase_starts[viral] - 10)) exit_code=0
  sleep_until $((phase_starts[viral] - 15))
  "$directory/peak.sh" load 0/1 --streams=0 --rate=0 --idle-tails=0 --history-rate=0 --threads=4 --warmup=0s \
    "--viral-readers=$((50000 / ${DIVISOR:-1}))" "--start-at=$((start_time + phase_starts[viral]))" \
    "--duration=${viral_seconds}s" || exit_code=$?
  sleep_until $((phase_starts[slow-store] - 20))
  "$directory/peak.sh" finalize || exit_code=$?
  sleep_until "${phase_starts[slow-store]}"
  "$directory/peak.sh" store-faults '{"latency_p50_ms": 200, "latency_p99_ms": 2000}'
  sleep_until "${phase_starts[stall]}"
  "$directory/peak.sh" store-faults '{"stall": true}'
  sleep_until "${phase_starts[drain]}"
  "$directory/peak.sh" store-faults
  return "$exit_code"
}

# run_upgrade INDEX [KEY=VALUE]...
# A pass restarts a whole zone, as soon as every node of the previous pass is ready again.
run_upgrade() {
  local index=$1 pass program=${BASELINE_PROGRAM:?set BASELINE_PROGRAM to the executable of the previous release} indexes
  sleep_until "${phase_starts[upgrade]}"
  for pass in "${!upgrade_zones[@]}"; do
    ((pass == 0)) || program=${PROGRAM:-tailwater}
    if ((upgrade_zones[pass] == index % 3)); then
      echo "second $(($(date +%s) - start_time)): restarting node $index with $program"
      PROGRAM=$program "$directory/peak.sh" restart "$@" &
    fi
    mapfile -t indexes < <(seq "${upgrade_zones[pass]}" 3 $((${#nodes[@]} - 1)))
    "$directory/peak.sh" wait-restart "${indexes[@]}"
  done
  wait
}

case $role in
load)
  exec "$directory/peak.sh" load "$@" "--start-at=$start_time" "--warmup=${phase_starts[none]}s" \
    "--duration=$((phase_starts[end] - phase_starts[none]))s" "--resume-at=${phase_starts[resume]}s"
  ;;
control) run_control ;;
upgrade) run_upgrade "$@" ;;
*)
  echo "error: unknown role $role" >&2
  exit 2
  ;;
esac
