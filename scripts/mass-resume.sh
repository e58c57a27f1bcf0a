#!/usr/bin/env bash
# Measures chat's latency on three one-core nodes with TLS and tokens, while many readers resume at one of them.
#
# Usage: mass-resume.sh SERVER_PROGRAM BENCH_PROGRAM [SCENARIO]...
set -euo pipefail
server=$1 bench=$2
shift 2
read -ra node_cores <<<"${NODE_CORES:-0 2 4}"
chat_cores=${CHAT_CORES:-8-15} reader_cores=${READER_CORES:-16-23} rate=${RATE:-30000} port=${PORT:-15000}
declare -A scenarios=(
  [none]="--reader-count 1"
  [tokens]="--reader-count 8000 --concurrency 2000 --signing-key signing-key"
  [handshakes]="--reader-count 4000 --concurrency 250 --connection-per-reader"
  [sessions]="--reader-count 4000 --concurrency 250 --connection-per-reader --resume-sessions"
  [phones]="--reader-count 4000 --concurrency 250 --connection-per-reader --resume-sessions --signing-key signing-key"
  [plain-steady]="--reader-count 3000 --rate 1000 --streams-per-connection 1 --catch-up --initial-bytes 48KiB --streams 200"
  [plain-small]="--reader-count 20000 --concurrency 100 --streams-per-connection 1 --catch-up --initial-bytes 48KiB --streams 200"
  [plain-large]="--reader-count 600 --concurrency 50 --streams-per-connection 1 --catch-up --initial-bytes 1MiB --streams 20"
)
for size in steady small large; do
  scenarios[gzip-$size]="${scenarios[plain-$size]} --gzip"
done
names=("$@")
((${#names[@]})) || names=(none tokens handshakes sessions phones {plain,gzip}-{steady,small,large})

directory=$(mktemp -d) pids=()
trap 'kill -9 "${pids[@]}"; wait 2>/dev/null; rm -rf "$directory"' EXIT
server=$(realpath "$server") bench=$(realpath "$bench")
cd "$directory"
"$server" keys generate --directory . >node.toml 2>/dev/null
python3 -c 'import json, sys
key_set = json.load(open("token-keys.json"))
key_set["keys"].append(json.loads(sys.argv[1]))
json.dump(key_set, open("token-keys.json", "w"))' "$("$bench" bench signing-key signing-key)"

taskset -c "$reader_cores" "$server" object-store --listen "127.0.0.1:$port" --data-dir objects &>store.log &
pids+=($!)
for id in 1 2 3; do
  arguments=()
  for setting in "node.id=$id" "node.data_dir=node-$id" node.threads=1 "http.listen=127.0.0.1:$((port + id))" \
    "peer.listen=127.0.0.1:$((port + 10 + id))" \
    "cluster.seeds=127.0.0.1:$((port + 11)),127.0.0.1:$((port + 12)),127.0.0.1:$((port + 13))" \
    object_store.{url=s3://bench/resume,endpoint="http://127.0.0.1:$port",access_key_id=bench,secret_access_key=bench}; do
    arguments+=(--set "$setting")
  done
  taskset -c "${node_cores[id - 1]}" "$server" server --config node.toml "${arguments[@]}" &>"node-$id.log" &
  pids+=($!)
done
TAILWATER_TOKEN=$("$server" token --keys token-keys.json --all --allow read,write,close,admin,routes)
export TAILWATER_TOKEN TAILWATER_CA_FILE=ca.pem TAILWATER_ENDPOINT=https://127.0.0.1:$((port + 1))
"$server" cluster init --groups 96 >/dev/null
endpoints=$TAILWATER_ENDPOINT,https://127.0.0.1:$((port + 2)),https://127.0.0.1:$((port + 3))

# Each scenario has one second of warm-up, and three measured ones that begin with the resumes.
for name in "${names[@]}"; do
  read -ra options <<<"${scenarios[$name]}"
  setup_seconds=2
  [[ ${options[*]} != *--resume-sessions* ]] || setup_seconds=${TICKET_SECONDS:-4}
  start_time=$(($(date +%s) + setup_seconds))
  taskset -c "$reader_cores" "$bench" bench resume --threads 4 --start-at $((start_time + 1)) "${options[@]}" >resume.txt 2>&1 &
  resume_pid=$!
  taskset -c "$chat_cores" "$bench" bench --endpoint "$endpoints" --routing leader --rate "$rate" \
    --start-at $start_time --warmup 1s --duration 3s --json chat.json >/dev/null || echo "$name: chat has failed"
  wait $resume_pid || true
  python3 -c 'import json, sys
delivery = json.load(open("chat.json"))["main"]["delivery"]
print(sys.argv[1], "chat p50", delivery["p50_ms"], "p99", delivery["p99_ms"], "|", *open("resume.txt").read().split())' "$name"
done
