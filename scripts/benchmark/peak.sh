#!/usr/bin/env bash
# The roles of the peak on several machines; see docs/benchmarking.md. Each runs in the foreground.
#
# Usage: peak.sh keys                              once; copy KEY_DIRECTORY to every machine
#        peak.sh store INDEX                       on each machine of the store, with INDEX from 0; needs haproxy
#        peak.sh node INDEX [KEY=VALUE]...         on each node's machine, with INDEX from 0
#        peak.sh restart INDEX [KEY=VALUE]...      the same, after it has stopped the running node
#        peak.sh wait-ready INDEX...               returns when each of these nodes has been ready, or only slow
#        peak.sh wait-stop INDEX                   returns when this node is stopping or down
#        peak.sh wait-restart INDEX...             wait-stop for the first of nodes that stop together, and then wait-ready
#        peak.sh wait-settled                      returns when the cluster has settled
#        peak.sh init [OPTION]...                  once, while all nodes run
#        peak.sh preload SHARD [OPTION]...         on each generator's machine, with SHARD as INDEX/COUNT
#        peak.sh evict                             once; returns when the history is only in the store
#        peak.sh load SHARD [OPTION]...            on each generator's machine, with the same --start-at
#        peak.sh finalize                          once, after an upgrade
#        peak.sh store-faults [JSON]               sets the store's faults; by default, its normal latency
#        peak.sh monitor INDEX SECONDS             beside a node; prints what peak_report.py reads
#
#   NODES           HOST:PORT of every node, separated by spaces; a node's peer port is PORT + 100
#   STORES          HOST:PORT of every machine of the store, which also uses PORT + 100
#   PROGRAM         the executable (default: tailwater)
#   KEY_DIRECTORY   keys and certificates (default: peak-keys); empty for a run without TLS and tokens
#   DATA_DIRECTORY  this machine's data (default: peak-data)
#   LISTEN_HOST     the address that nodes and the store listen on (default: 0.0.0.0)
#   DIVISOR         runs this fraction of the peak (default: 1)
set -euo pipefail

program=${PROGRAM:-tailwater} keys=${KEY_DIRECTORY-peak-keys} data=${DATA_DIRECTORY:-peak-data} divisor=${DIVISOR:-1}
read -ra nodes <<<"${NODES:?set NODES to the HOST:PORT of every node}"
read -ra stores <<<"${STORES:?set STORES to the HOST:PORT of every machine of the store}"
role=${1:?expected a role; see the top of $0}
shift
scheme=http${keys:+s}
urls=("${nodes[@]/#/$scheme://}")

join_arguments() {
  local IFS=,
  echo "$*"
}

get_peer_address() {
  echo "${1%:*}:$((${1##*:} + 100))"
}

create_keys() {
  local hosts=("${nodes[@]%:*}")
  "$program" keys generate --directory "$keys" "${hosts[@]/#/--host=}" >/dev/null
  python3 -c 'import json, sys
key_set = json.load(open(sys.argv[1]))
key_set["keys"].append(json.loads(sys.argv[2]))
json.dump(key_set, open(sys.argv[1], "w"))' "$keys/token-keys.json" "$("$program" bench signing-key "$keys/signing-key")"
}

# Thirty minutes of the peak store about 80 GB. Each machine holds the objects of some groups, and routes requests to the others.
run_store() {
  local index=$1 address
  address=$(get_peer_address "${stores[index]}")
  mkdir -p "$data"
  "$program" object-store --listen "${LISTEN_HOST:-0.0.0.0}:${address##*:}" --data-dir "$data/objects-$index" &
  # shellcheck disable=SC2064 # $! changes later.
  trap "kill $!" EXIT
  {
    cat "$(dirname "$0")/peak-store.cfg"
    for index in "${!stores[@]}"; do echo "  server store-$index $(get_peer_address "${stores[index]}")"; done
  } >"$data/router-$1.cfg"
  ADDRESS=${LISTEN_HOST:-0.0.0.0}:${stores[$1]##*:} STORE_COUNT=${#stores[@]} haproxy -db -f "$data/router-$1.cfg"
}

set_store_faults() {
  local store faults=${1:-'{"latency_p50_ms": 20, "latency_p99_ms": 100}'}
  for store in "${stores[@]}"; do curl -fsS -X PUT -d "$faults" "http://$(get_peer_address "$store")/_faults" >/dev/null; done
}

stop_node() {
  local pid
  pid=$(<"$data/node-$1.pid")
  kill "$pid"
  # The last thread to exit releases the data directory.
  while grep -qsE '^State:\s+[^Z[:space:]]' "/proc/$pid"/task/*/status; do sleep 0.1; done
}

# wait_for_readiness PATTERN INDEX...
wait_for_readiness() {
  local index
  for index in "${@:2}"; do
    until [[ $(curl -sS -m 2 ${keys:+--cacert "$keys/ca.pem"} "${urls[index]}/readyz" 2>&1) =~ $1 ]]; do sleep 0.5; done
  done
}

wait_until_ready() {
  wait_for_readiness '^ok|slower than' "$@"
}

# Error 7 of curl is a refused connection. Under load, polling all nodes in turn can miss a stop.
wait_for_stop() {
  wait_for_readiness 'shutting down|^curl: \(7\)' "$1"
}

run_node() {
  local index=$1 seeds=() node port settings peer_address
  shift
  for node in "${nodes[@]}"; do seeds+=("$(get_peer_address "$node")"); done
  peer_address=${seeds[index]}
  settings=(
    "node.id=$((index + 1))" "node.zone=zone-$((index % 3))" "node.data_dir=$data/node-$index"
    "http.listen=${LISTEN_HOST:-0.0.0.0}:${nodes[index]##*:}" "http.advertise=${urls[index]}"
    "peer.listen=${LISTEN_HOST:-0.0.0.0}:${peer_address##*:}" "peer.advertise=$peer_address"
    "cluster.seeds=$(join_arguments "${seeds[@]}")"
    object_store.{url=s3://bench/peak,endpoint="http://${stores[index % ${#stores[@]}]}",access_key_id=bench,secret_access_key=bench}
  )
  if [[ $keys ]]; then
    settings+=("auth.keys_file=$keys/token-keys.json" "peer.tls_ca=$keys/ca.pem")
    for port in http peer; do
      settings+=("$port.tls_certificate=$keys/$port.pem" "$port.tls_key=$keys/$port-key.pem")
    done
  fi
  settings+=("$@")
  mkdir -p "$data" && echo $$ >"$data/node-$index.pid"
  [[ $keys ]] || exec "$program" server --insecure "${settings[@]/#/--set=}"
  exec "$program" server "${settings[@]/#/--set=}"
}

# generate_load SHARD [OPTION]...
# An option replaces the one of the same name in `defaults`.
generate_load() {
  local options=("--shard=$1" "${@:2}") default
  defaults+=(--threads=1 --routing=leader --streams-per-connection=10000 "--streams=$((20000000 / divisor))")
  for default in "${defaults[@]}"; do
    [[ " ${options[*]}" == *" ${default%%=*}="* ]] || options+=("$default")
  done
  mkdir -p "$data"
  exec "$program" bench --endpoint "$(join_arguments "${urls[@]}")" --share-connections "${options[@]}"
}

sum_metric() {
  local url
  for url in "${urls[@]}"; do
    curl -fsS ${keys:+--cacert "$keys/ca.pem" --oauth2-bearer "$TAILWATER_TOKEN"} "$url/metrics"
  done | awk -v name="tailwater_$1" '$1 == name { sum += $2 } END { printf "%.0f\n", sum }'
}

# The default settings would take eleven minutes to do the same.
evict_history() {
  "$program" cluster set tiering.flush_interval=2s tiering.hot_retention=0s
  until (($(sum_metric hot_bytes) == 0)); do sleep 1; done
  "$program" cluster set tiering.flush_interval=default tiering.hot_retention=default
}

[[ $role != keys ]] || {
  create_keys
  exit
}
export TAILWATER_ENDPOINT=${urls[0]}
if [[ $keys ]]; then
  TAILWATER_TOKEN=$("$program" token --keys "$keys/token-keys.json" --all --allow read,write,close,admin,routes --ttl 1d)
  export TAILWATER_TOKEN TAILWATER_CA_FILE=$keys/ca.pem
fi
case $role in
store) run_store "$1" ;;
store-faults) set_store_faults "$@" ;;
node) run_node "$@" ;;
restart) stop_node "$1" && run_node "$@" ;;
wait-ready) wait_until_ready "$@" ;;
wait-stop) wait_for_stop "$1" ;;
wait-restart) wait_for_stop "$1" && wait_until_ready "$@" ;;
wait-settled) "$program" cluster wait ;;
init)
  "$program" cluster init --timeout 2m "$@"
  set_store_faults
  ;;
preload)
  defaults=(--rate=0 --warmup=0s --duration=1s --initial-bytes=1KiB --concurrency=2048 --timer-resolution=5ms)
  generate_load "$@" --save-record "$data/record-${1%/*}"
  ;;
evict) evict_history ;;
finalize) "$program" cluster finalize-upgrade ;;
load)
  defaults=("--rate=$((400000 / divisor))" "--idle-tails=$((2000000 / divisor))" "--history-rate=$((2500 / divisor))")
  defaults+=(--batch-interval=1ms --timer-resolution=1ms --concurrency=2048 --warmup=10s --duration=300s)
  defaults+=(${keys:+"--signing-key=$keys/signing-key"})
  [[ " $*" == *" --streams=0"* ]] || defaults+=("--from-record=$data/record-${1%/*}")
  generate_load "$@"
  ;;
monitor) exec python3 "$(dirname "$0")/monitor_node.py" "${urls[$1]}" "$data/node-$1.pid" "$2" ;;
*)
  echo "error: unknown role $role" >&2
  exit 2
  ;;
esac
