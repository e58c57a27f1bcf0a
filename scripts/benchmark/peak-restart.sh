#!/usr/bin/env bash
# A rolling restart by zones, with the variables of peak.sh; see docs/benchmarking.md. Run it beside each running node.
#
# Usage: peak-restart.sh START_TIME PAUSE INDEX [KEY=VALUE]...
#
# START_TIME is the same Unix time everywhere. Each zone stops once the previous one is ready, and PAUSE has passed.
# PAUSE is a number of seconds, or `settled` for `tailwater cluster wait`. Node 2 prints when the restart has ended.
set -euo pipefail

peak=$(dirname "$0")/peak.sh start_time=${1:?expected START_TIME; see the top of $0} pause=${2:?expected PAUSE} index=${3:?expected INDEX}
read -ra nodes <<<"${NODES:?set NODES to the HOST:PORT of every node}"
zone=$((index % 3))

# wait_for_zone ZONE
wait_for_zone() {
  local indexes
  mapfile -t indexes < <(seq "$1" 3 $((${#nodes[@]} - 1)))
  "$peak" wait-restart "${indexes[@]}"
  if [[ $pause == settled ]]; then "$peak" wait-settled; else sleep "$pause"; fi
}

print_event() {
  echo "second $(($(date +%s) - start_time)): $1"
}

delay=$((start_time - $(date +%s)))
((delay <= 0)) || sleep "$delay"
# The first node of a zone decides, and the others follow it.
if ((index >= 3)); then
  "$peak" wait-stop "$zone"
elif ((zone > 0)); then
  wait_for_zone $((zone - 1))
fi
# A node waits for a load balancer only if one has checked it.
"$peak" wait-ready "$index"
print_event "stopping node $index"
"$peak" restart "${@:3}" &
if ((index == 2)); then
  wait_for_zone "$zone"
  print_event "the restart has ended"
fi
wait
