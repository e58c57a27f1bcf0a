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

# generate_load SECONDS RATE [OPTION...]
generate_load() {
  LLVM_PROFILE_FILE=/dev/null "$directory/tailwater" bench --threads 2 --warmup 0s --duration "$1s" --rate "${@:2}" \
    --drain-timeout 5m --endpoint "http://127.0.0.1:$port,http://127.0.0.1:$((port + 1)),http://127.0.0.1:$((port + 2))" |
    tail -n 1
}

build_program "-Cprofile-generate=$directory/profiles" "$directory/tailwater"

"$directory/tailwater" dev --port "$port" --data-dir "$directory/cluster" --set node.threads=2 \
  --set tiering.flush_interval=20s --set tiering.hot_retention=5s &
until [[ -f $directory/cluster/cluster.json ]]; do
  kill -0 $!
  sleep 0.1
done
generate_load 8 20000 --routing leader
generate_load 8 25000 --routing leader --batch-interval 2ms --idle-tails 20000
generate_load 4 5000 --http 1.1 --content-type application/json
generate_load 4 5000 --streams 10000 --initial-bytes 4KiB --history-rate 500 --viral-readers 2000
# A node writes its profile when it exits.
stop_cluster

"$profdata" merge --output "$directory/merged.profdata" "$directory/profiles"
if [[ $("$profdata" show --topn 200 "$directory/merged.profdata") != *tailwater_replication* ]]; then
  echo "error: the profile lacks the nodes' counters, as if they were killed before they exited" >&2
  exit 1
fi
build_program "-Cprofile-use=$directory/merged.profdata" "$output_file"
