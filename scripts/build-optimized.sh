#!/usr/bin/env bash
# Usage: scripts/build-optimized.sh OUTPUT_FILE
#
# Builds tailwater with profile-guided optimization; see journal/build-settings.md. It builds an instrumented
# executable, runs a local cluster with it under load, and builds again with the recorded profile.
# Needs llvm-profdata of the compiler's LLVM version: `rustup component add llvm-tools`.
#
#   LLVM_PROFDATA  another path of llvm-profdata
#   TRAINING_PORT  the first of ten free loopback ports (default 15537)
set -euo pipefail

output_file=$(realpath -m "${1:?usage: $0 OUTPUT_FILE}")
cd "$(dirname "$0")/.."
host=$(rustc --print host-tuple)
profdata=${LLVM_PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata}
port=${TRAINING_PORT:-15537}
if ! command -v "$profdata" >/dev/null; then
  echo "error: $profdata does not exist; run 'rustup component add llvm-tools' or set LLVM_PROFDATA" >&2
  exit 1
fi

directory=$(mktemp -d)
stop_cluster() {
  local pid
  for pid in $(jobs -p); do kill "$pid" 2>/dev/null || true; done
  wait
}
trap 'stop_cluster; rm -rf "$directory"' EXIT

# build_program COMPILER_FLAG DESTINATION
# --target keeps the flag away from build scripts.
build_program() {
  RUSTFLAGS="${RUSTFLAGS:-} $1" cargo build --release --locked --package tailwater --target "$host" \
    --target-dir "$directory/target"
  install -D "$directory/target/$host/release/tailwater" "$2"
  rm -rf "$directory/target/$host"
}

# start_cluster NAME [OPTION...]
start_cluster() {
  "$directory/tailwater" dev --port "$port" --data-dir "$directory/$1" --set node.threads=2 \
    --set tiering.flush_interval=20s --set tiering.hot_retention=5s "${@:2}" &
  until [[ -f $directory/$1/cluster.json ]]; do
    kill -0 $!
    sleep 0.1
  done
}

# generate_load SCHEME SECONDS RATE [OPTION...]
generate_load() {
  local url=$1://127.0.0.1
  LLVM_PROFILE_FILE=/dev/null "$directory/tailwater" bench --threads 2 --warmup 0s --duration "$2s" --rate "${@:3}" \
    --drain-timeout 5m --endpoint "$url:$port,$url:$((port + 1)),$url:$((port + 2))" | tail -n 1
}

build_program "-Cprofile-generate=$directory/profiles" "$directory/tailwater"

start_cluster open
generate_load http 8 20000 --routing leader
generate_load http 8 25000 --routing leader --batch-interval 2ms --idle-tails 20000
generate_load http 4 5000 --http 1.1 --content-type application/json
generate_load http 4 5000 --streams 10000 --initial-bytes 4KiB --history-rate 500 --viral-readers 2000
# A node writes its profile when it exits.
stop_cluster

# TLS and tokens need training too, or the compiler treats them as cold. A node of a large cluster has about 192 groups.
keys=$directory/keys
"$directory/tailwater" keys generate --directory "$keys" >/dev/null 2>&1
TAILWATER_TOKEN=$("$directory/tailwater" token --keys "$keys/token-keys.json" --all --allow read,write,close,admin,routes)
export TAILWATER_TOKEN TAILWATER_CA_FILE=$keys/ca.pem
start_cluster secure --groups 192 --set "auth.keys_file=$keys/token-keys.json" --set "peer.tls_ca=$keys/ca.pem" \
  --set "http.tls_certificate=$keys/http.pem" --set "http.tls_key=$keys/http-key.pem" \
  --set "peer.tls_certificate=$keys/peer.pem" --set "peer.tls_key=$keys/peer-key.pem"
generate_load https 12 25000 --routing leader --batch-interval 1ms --idle-tails 20000
generate_load https 8 20000 --routing ready
stop_cluster

"$profdata" merge --output "$directory/merged.profdata" "$directory/profiles"
if [[ $("$profdata" show --topn 200 "$directory/merged.profdata") != *tailwater_replication* ]]; then
  echo "error: the profile lacks the nodes' counters, as if they were killed before they exited" >&2
  exit 1
fi
build_program "-Cprofile-use=$directory/merged.profdata" "$output_file"
