#!/usr/bin/env bash
# Builds and runs one fuzz target.
#
#   fuzz/run.sh TARGET [LIBFUZZER_OPTION | CORPUS_DIRECTORY | INPUT_FILE]...
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
target_directory=${CARGO_TARGET_DIR:-$root/target}
target=${1:?expected the name of a file in fuzz/fuzz_targets, without .rs}

CARGO_INCREMENTAL=0 RUSTC_WORKSPACE_WRAPPER=$root/fuzz/instrument.sh \
  cargo build --quiet --manifest-path "$root/Cargo.toml" --workspace --locked --example "$target"
exec "$target_directory/debug/examples/$target" -dict="$root/fuzz/protocol.dict" \
  -artifact_prefix="$target_directory/$target-" "${@:2}"
