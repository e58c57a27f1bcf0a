# Requests to the nodes' metrics and the object store's faults. Sourced by scripts/benchmark.sh.
# shellcheck shell=bash disable=SC2154 # That script assigns the variables.

# sum_metric NAME
sum_metric() {
  curl --silent --fail "http://127.0.0.1:[$port-$((port + 2))]/metrics" |
    awk -v name="tailwater_$1" '$1 == name { sum += $2 } END { printf "%.0f", sum }'
}

# set_store_faults JSON
set_store_faults() {
  curl --silent --fail --request PUT --data "$1" "http://127.0.0.1:$((port + 9))/_faults" >/dev/null
}
