#!/usr/bin/env bash
# Builds the `tailwater` executable of the baseline commit, from which the fault harness upgrades, and prints its path.
#
#   scripts/build-baseline.sh [--fetch]    with --fetch, it only downloads the dependencies for a later offline build
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# This build must run in one cluster with that commit's, and roll back to it. See docs/upgrades.md.
BASELINE_COMMIT=5b9a81a11f0d879f3d67f9672f894f35626c5a73

target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
program=$target_directory/baseline/tailwater-$BASELINE_COMMIT

extract_source() {
  if ! git cat-file -e "$BASELINE_COMMIT^{commit}" 2>/dev/null; then
    echo "error: the baseline commit $BASELINE_COMMIT is not in this repository's history;" \
      "use a full clone, or run \`git fetch --unshallow\`" >&2
    exit 1
  fi
  mkdir -p "$target_directory/baseline"
  source_directory=$(mktemp -d -p "$target_directory/baseline")
  trap 'rm -rf "$source_directory"' EXIT
  git archive "$BASELINE_COMMIT" | tar -x -C "$source_directory"
  cd "$source_directory"
}

# The builds cannot share a target directory: Cargo would take the workspace crates of one for those of the other.
copy_compiled_dependencies() {
  [[ -d $target_directory/debug/deps ]] || return 0
  mkdir -p target/debug
  (cd "$target_directory/debug" && tar -c --format posix --exclude '*tailwater*' .fingerprint build deps/lib*.*) |
    tar -x -C target/debug
}

case ${1:-} in
--fetch)
  extract_source
  cargo fetch --quiet --locked
  ;;
'')
  if [[ ! -x $program ]]; then
    extract_source
    copy_compiled_dependencies
    # With an example, the dependencies get the features that they have in `cargo test --workspace`.
    CARGO_INCREMENTAL=0 cargo build --locked --target-dir target --workspace --bin tailwater --example request_rate >&2
    mv target/debug/tailwater "$program"
  fi
  echo "$program"
  ;;
*)
  echo "error: unknown argument $1; expected --fetch or none" >&2
  exit 2
  ;;
esac
