#!/usr/bin/env python3
"""Runs the tests of open bugs. Each is expected to fail.

A test is a script in this directory. It exits with 1 if its bug shows, with 0 if not, and with 2 if its setup
fails. Several bugs depend on timing, so only a test that cannot run fails this program.
The tests in slow/ take minutes each, and run only with --slow.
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
    parser.add_argument("--concurrency", type=int, help="default: 8, or 1 with --slow")
    parser.add_argument(
        "--slow", nargs="*", metavar="NAME", help="run slow/NAME.py instead; without NAME, all of slow/"
    )
    arguments = parser.parse_args()
    is_slow = arguments.slow is not None
    directory = TEST_DIRECTORY / "slow" if is_slow else TEST_DIRECTORY
    paths = {path.stem: path for path in sorted(directory.glob("*.py")) if path.name not in SUPPORT_FILES}
    names = [Path(name).stem for name in arguments.slow or paths]
    if unknown_names := [name for name in names if name not in paths]:
        parser.error(f"--slow: {directory} has no test named {', '.join(unknown_names)}")
    scripts = [paths[name] for name in names]
    with ThreadPoolExecutor(arguments.concurrency or (1 if is_slow else 8)) as pool:
        results = list(pool.map(lambda script: run_script(script, arguments.program.resolve()), scripts))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
