#!/usr/bin/env python3
"""Runs the tests of open bugs. Each is expected to fail.

A test is a script in this directory. It exits with 1 if its bug shows, with 0 if not, and with 2 if its setup
fails. Several bugs depend on timing, so only a test that cannot run fails this program.
"""

import argparse
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TEST_DIRECTORY = Path(__file__).parent
SUPPORT_FILES = {"run.py", "cluster_harness.py"}
VERDICTS = {0: "passed unexpectedly", 1: "failed as expected"}


def run_script(script: Path, program: Path) -> bool:
    """Returns whether `script` has reached a verdict."""
    start_time = time.monotonic()
    result = subprocess.run([sys.executable, "-B", script, program], capture_output=True, text=True)
    last_line = result.stdout.strip().rpartition("\n")[2]
    # An uncaught exception also exits with 1.
    has_verdict = result.returncode in VERDICTS and last_line.startswith(("BUG: ", "OK: "))
    summary = f"{VERDICTS[result.returncode]}: {last_line}" if has_verdict else result.stdout + result.stderr
    print(f"{script.name} ({time.monotonic() - start_time:.0f} s): {summary}", flush=True)
    return has_verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the tailwater executable")
    parser.add_argument("--concurrency", type=int, default=8)
    arguments = parser.parse_args()
    scripts = [path for path in sorted(TEST_DIRECTORY.glob("*.py")) if path.name not in SUPPORT_FILES]
    with ThreadPoolExecutor(arguments.concurrency) as pool:
        results = list(pool.map(lambda script: run_script(script, arguments.program.resolve()), scripts))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
