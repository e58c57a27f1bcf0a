# Scenarios for single operations, catch-up reads and the stream commands. Sourced by scripts/benchmark.sh.
# shellcheck shell=bash disable=SC2034,SC2154 # The variables are shared with that script.

run_client() {
  TAILWATER_ENDPOINT=$endpoints taskset -c "$generator_cpus" "$generator" "$@"
}

# Starts a cluster with TLS on the client and peer ports, and exports a token.
start_secure_cluster() {
  local keys=$directory/keys
  "$program" keys generate --directory "$keys" --host 127.0.0.1 >/dev/null 2>&1
  TAILWATER_TOKEN=$("$program" token --keys "$keys/token-keys.json" --all --allow read,write,admin)
  export TAILWATER_TOKEN TAILWATER_CA_FILE=$keys/ca.pem
  start_cluster 2 --set "auth.keys_file=$keys/token-keys.json" --set "peer.tls_ca=$keys/ca.pem" \
    --set "http.tls_certificate=$keys/http.pem" --set "http.tls_key=$keys/http-key.pem" \
    --set "peer.tls_certificate=$keys/peer.pem" --set "peer.tls_key=$keys/peer-key.pem"
}

# Waits until all bytes are only in the object store, and gives the store a realistic latency.
make_streams_cold() {
  local deadline=$((SECONDS + 60))
  # A node's statistics can be a second old.
  sleep 2
  # A few changed rows can wait long for a checkpoint, so unsaved_bytes need not reach zero.
  until (($(sum_metric hot_bytes) == 0 && $(sum_metric unsaved_bytes) < 65536)); do
    if ((SECONDS > deadline)); then
      echo "bytes are still on local disks after 60 s" >&2
      exit 1
    fi
    sleep 0.5
  done
  set_store_faults '{"latency_p50_ms": 30, "latency_p99_ms": 200}'
}

# measure_operations STREAM_COUNT
measure_operations() {
  run_client bench operations --streams 500 --concurrency 1 --json "$directory/serial.json" >/dev/null
  run_client bench operations --streams "$1" --threads 4 --json "$directory/parallel.json" >/dev/null
  jq --raw-output --slurp "$jq_functions"' "p50 alone, rate: " + (transpose | map(
    "\(.[0].operation) \(.[0].latency.p50_ms | format_ms) ms \(.[1].requests_per_second | round)/s") | join(", "))' \
    "$directory/serial.json" "$directory/parallel.json"
}

# measure_history hot|cold RATE
measure_history() {
  local population=(--rate 0 --streams 20000)
  run_client bench "${population[@]}" --initial-bytes 64KiB --concurrency 32 --warmup 0s --duration 0s \
    --save-record "$directory/record" >/dev/null
  if [[ $1 == cold ]]; then make_streams_cold; fi
  warmup=1 generate_load main 5s "${population[@]}" --from-record "$directory/record" --history-rate "$2" || exit_code=1
  print_report main '"\(.history_complete | format_latency), \(format_outcome)"'
}

# measure_read_cost hot|cold RATE
measure_read_cost() {
  local population=(--routing leader --rate 0 --streams 20000) start_ticks
  run_client bench "${population[@]}" --initial-bytes 16KiB --concurrency 32 --warmup 0s --duration 0s \
    --save-record "$directory/record" >/dev/null
  if [[ $1 == cold ]]; then make_streams_cold; else sleep 4; fi
  start_ticks=$(get_cpu_ticks)
  warmup=0 generate_load main 5s "${population[@]}" --from-record "$directory/record" --history-rate "$2" || exit_code=1
  local cpu_microseconds=$((($(get_cpu_ticks) - start_ticks) * 1000000 / $(getconf CLK_TCK)))
  print_report main "$cpu_microseconds"' / .history_complete.count | round | "\(.) µs of CPU for each read"'
  print_report main '"  \(.history_complete | format_latency), \(format_outcome)"'
}

# time_transfer LABEL AMOUNT UNIT COMMAND...
# Prints AMOUNT for each second of COMMAND to standard error, because COMMAND may use standard output.
time_transfer() {
  local start=$EPOCHREALTIME
  "${@:4}"
  awk -v label="$1" -v amount="$2" -v unit="$3" -v start="$start" -v end="$EPOCHREALTIME" \
    'BEGIN { printf "%s %.0f %s/s, ", label, amount / (end - start), unit }' >&2
}

# verify_stream NAME FILE
verify_stream() {
  if run_client read "$1" | cmp --quiet - "$2"; then echo verified; else echo "WRONG BYTES" && exit_code=1; fi
}

# measure_large_stream hot|cold MEBIBYTES
measure_large_stream() {
  local input=$directory/input megabytes=$(($2 * 1048576 / 1000000)) sample
  # An SSE response ends after a minute, so it reads only the last eighth.
  local event_bytes=$(($2 * 1048576 / 8))
  run_client bench --rate 0 --streams 1 --initial-bytes 8MiB --warmup 0s --duration 0s >/dev/null
  sample=$(curl --silent --fail "${endpoints%%,*}/v1/streams" | jq --raw-output '.streams[0].name')
  run_client read "$sample" >"$directory/sample"
  for ((count = 0; count < $2; count += 8)); do cat "$directory/sample"; done >"$input"
  truncate --size "$2M" "$input"
  run_client create large >/dev/null
  {
    time_transfer append "$megabytes" MB run_client append large --close < <(cat "$input") >/dev/null
    if [[ $1 == cold ]]; then make_streams_cold; fi
    time_transfer SSE "$((event_bytes / 1000000))" MB curl --silent --fail --output /dev/null \
      "${endpoints%%,*}/v1/stream/large?live=sse&offset=$(($2 * 1048576 - event_bytes))"
    time_transfer read "$megabytes" MB run_client read large >/dev/null
    time_transfer fork "$megabytes" MB run_client fork large copy >/dev/null
  } 2>&1
  verify_stream copy "$input"
}

# measure_lines LINE_COUNT
measure_lines() {
  local input=$directory/input
  seq "$1" | awk '{ printf "{\"type\":\"text_delta\",\"index\":%d,\"text\":\" word\"}\n", $1 }' >"$input"
  run_client create text --content-type text/plain >/dev/null
  run_client create json --content-type application/json >/dev/null
  {
    # One write for each line.
    time_transfer "text append" "$1" lines run_client append text < <(grep --line-buffered '' "$input") >/dev/null
    time_transfer "JSON append" "$1" lines run_client append json < <(cat "$input") >/dev/null
    time_transfer "JSON read" "$1" lines run_client read json >/dev/null
  } 2>&1
  run_client read text | cmp - "$input" || exit_code=1
  verify_stream json "$input"
}
