#!/usr/bin/env bash
# Runs Tailwater's main job on a temporary local cluster, and compares every byte that is read.
#
#   MAIN_JOB_PROGRAM  a tailwater executable, instead of a release build
#   MAIN_JOB_PORT     the first of ten free loopback ports (default 14437)
set -euo pipefail

readonly port=${MAIN_JOB_PORT:-14437}
readonly timeout_seconds=90
readonly stream=chat/42
readonly model_output=(
  "A tailwater is the stretch of river just below a dam. "
  "It is fed from the bottom of the reservoir, so it stays near 8 °C all year, "
  "and it keeps flowing when a turbine fails. "
)

program=${MAIN_JOB_PROGRAM:-}
if [[ -z $program ]]; then
  cd "$(dirname "$0")/.."
  cargo build --release --locked --package tailwater
  program=${CARGO_TARGET_DIR:-target}/release/tailwater
fi

directory=$(mktemp -d)
stop_processes() {
  local pid
  for pid in $(jobs -p); do kill "$pid" 2>/dev/null || true; done
  wait
  rm -rf "$directory"
}
trap stop_processes EXIT

print_step() { printf '\n== %s\n' "$1"; }

# wait_until COMMAND...
wait_until() {
  local deadline=$((SECONDS + timeout_seconds))
  until "$@"; do
    if ((SECONDS > deadline)) || ! kill -0 "$dev_pid" 2>/dev/null; then
      echo "error: gave up waiting for: $*" >&2
      cat "$directory/dev.log" >&2
      exit 1
    fi
    sleep 0.1
  done
}

# get_endpoint NODE_ID
get_endpoint() { echo "http://127.0.0.1:$((port + $1 - 1))"; }

# run_command NODE_ID COMMAND [ARGUMENT...]
run_command() { "$program" "$2" "$stream" --endpoint "$(get_endpoint "$1")" "${@:3}"; }

# get_metric NODE_ID NAME. Uses bash's own sockets, so that curl is not required.
get_metric() (
  exec 3<>"/dev/tcp/127.0.0.1/$((port + $1 - 1))"
  printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3
  sed -n "s/^tailwater_$2 //p" <&3
)

sum_metric() { echo $(($(get_metric 1 "$1") + $(get_metric 2 "$1") + $(get_metric 3 "$1"))); }

has_no_local_bytes() { (($(sum_metric unsaved_bytes) + $(sum_metric hot_bytes) == 0)); }

# append_output NODE_ID TEXT. Sends one word at a time, as a model does.
append_output() {
  local word
  for word in $2; do
    printf '%s ' "$word"
    sleep 0.03
  done | tee -a "$directory/expected" | run_command "$1" append >/dev/null
}

# start_reader NODE_ID OFFSET
start_reader() {
  "$program" tail "$stream" --endpoint "$(get_endpoint "$1")" --offset "$2" >>"$directory/received" &
  reader_pid=$!
}

has_received_all() { cmp -s "$directory/expected" "$directory/received"; }

print_received() { printf 'The reader has: %s\n' "$(<"$directory/received")"; }

print_step "Start three nodes and an S3 server"
"$program" dev --port "$port" --data-dir "$directory/cluster" \
  --set tiering.flush_interval=1s --set tiering.hot_retention=0s 2>"$directory/dev.log" &
dev_pid=$!
wait_until grep -qs 'The cluster is ready' "$directory/dev.log"
grep ' pid ' "$directory/dev.log"

print_step "Append through node 1, and tail through node 2"
run_command 1 create --content-type text/plain >/dev/null
start_reader 2 0
append_output 1 "${model_output[0]}"
wait_until has_received_all
print_received

offset=$(($(wc -c <"$directory/received")))
print_step "Drop the reader, append more, and resume at byte $offset through node 3"
kill "$reader_pid"
wait "$reader_pid" || true
append_output 1 "${model_output[1]}"
start_reader 3 "$offset"
wait_until has_received_all
print_received

print_step "Wait until the bytes have left local disk, and read them from object storage"
wait_until has_no_local_bytes
get_count=$(sum_metric tiering_gets_total)
run_command 2 read | cmp - "$directory/expected"
get_count=$(($(sum_metric tiering_gets_total) - get_count))
echo "Uploaded objects: $(sum_metric tiering_commits_total). GET requests for this read: $get_count."
((get_count > 0))

print_step "Kill node 1 with SIGKILL, append through node 2, and read everything through node 3"
kill -KILL "$(sed -n 's/^node-1 .* pid //p' "$directory/dev.log")"
append_output 2 "${model_output[2]}"
run_command 2 close >/dev/null
wait_until has_received_all
wait "$reader_pid"
run_command 3 read | cmp - "$directory/expected"
print_received

printf '\nEvery byte matched.\n'
