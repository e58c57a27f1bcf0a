#!/bin/sh
# A RUSTC_WORKSPACE_WRAPPER that adds libFuzzer's coverage counters to this workspace's crates only.
exec "$@" -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=3 \
  -Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table
