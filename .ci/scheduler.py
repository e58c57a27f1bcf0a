"""Runs the jobs of .ci/run concurrently. It reads their table from standard input."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from dataclasses import dataclass
from enum import StrEnum, auto
from pathlib import Path

# Only detects a hang that no test's own timeout covers.
JOB_TIMEOUT_SECONDS = 3600
POLL_INTERVAL_SECONDS = 0.2
CLOSING_LINE_COUNT = 10
# The PID namespace ends all processes of a job with its first one. That is this shell, which reaps orphans.
ISOLATION_COMMAND = [
    *("unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"),
    *([] if os.geteuid() == 0 else ["--map-root-user"]),
    *("bash", "-c", 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit', "init"),
]


class Status(StrEnum):
    PASSED = auto()
    FAILED = auto()
    SKIPPED = auto()


@dataclass(frozen=True)
class Job:
    name: str
    core_count: int
    """The number of reserved cores. Zero for a job that shares all cores and is not isolated."""
    prerequisites: list[str]
    command: str


@dataclass(frozen=True)
class Result:
    status: Status
    start_time: float
    duration_seconds: float


def parse_jobs(lines: Iterable[str]) -> list[Job]:
    jobs: dict[str, Job] = {}
    for line in lines:
        if line.startswith("#"):
            continue
        name, cores, needs, command = line.strip().split(maxsplit=3)
        prerequisites = [] if needs == "-" else needs.split(",")
        job = Job(name, 0 if cores == "shared" else int(cores), prerequisites, command)
        if name in jobs:
            raise ValueError(f"job {name} is defined twice")
        if any(other not in jobs or jobs[other].core_count for other in job.prerequisites):
            raise ValueError(f"job {name} needs {needs}, but may only need earlier shared jobs")
        jobs[name] = job
    return list(jobs.values())


def select_jobs(jobs: list[Job], suites: list[str]) -> list[Job]:
    """Returns the jobs of `suites` with their prerequisites, or all jobs if `suites` is empty."""
    selected_names: set[str] = set()
    for suite in suites:
        names = {job.name for job in jobs if suite in (job.name, job.name.partition("/")[0])}
        if not names:
            raise ValueError(f"unknown suite {suite}; expected one of {', '.join(job.name for job in jobs)}")
        selected_names |= names
    for job in reversed(jobs):
        if job.name in selected_names:
            selected_names.update(job.prerequisites)
    return [job for job in jobs if job.name in selected_names or not suites]


class RunningJob:
    def __init__(self, job: Job, reserved_cores: set[int], functions_path: Path, log_directory: Path) -> None:
        self.job, self.reserved_cores = job, reserved_cores
        self.log_path = log_directory / f"{job.name.replace('/', '-')}.log"
        self.temporary_directory = tempfile.mkdtemp(prefix="tailwater-ci-")
        self.start_time = time.monotonic()
        command = ["bash", "-c", f'source "$1"; {job.command}', job.name, str(functions_path)]
        if reserved_cores:
            command = ["taskset", "-c", ",".join(map(str, reserved_cores)), *ISOLATION_COMMAND, *command]
        with self.log_path.open("wb") as log:
            self.process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {"TMPDIR": self.temporary_directory},
                process_group=0,
            )

    def kill_processes(self) -> None:
        if self.process.returncode is None:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()

    def poll_result(self) -> Result | None:
        """Returns `None` while the job runs. Afterwards it prints the job's output."""
        duration_seconds = time.monotonic() - self.start_time
        exit_code = self.process.poll()
        if exit_code is None and duration_seconds < JOB_TIMEOUT_SECONDS:
            return None
        self.kill_processes()
        lines = self.log_path.read_text(errors="replace").rstrip().splitlines()
        if exit_code == 0:
            shutil.rmtree(self.temporary_directory, ignore_errors=True)
            outcome, lines = "passed", lines[-CLOSING_LINE_COUNT:]
        else:
            cause = "a timeout" if exit_code is None else f"exit code {exit_code}"
            outcome = f"FAILED with {cause}; its files are in {self.temporary_directory}"
        print(f"\n== {self.job.name} ({duration_seconds:.0f} s) {outcome}", *lines, sep="\n", flush=True)
        return Result(Status.PASSED if exit_code == 0 else Status.FAILED, self.start_time, duration_seconds)


class Scheduler:
    def __init__(self, functions_path: Path, log_directory: Path) -> None:
        self.functions_path, self.log_directory = functions_path, log_directory
        self.cores = os.sched_getaffinity(0)
        self.start_time = time.monotonic()
        self.running_jobs: list[RunningJob] = []
        self.results: dict[str, Result] = {}

    def run_jobs(self, pending_jobs: list[Job]) -> None:
        try:
            while pending_jobs or self.running_jobs:
                pending_jobs = [job for job in pending_jobs if not self.dispatch_job(job)]
                time.sleep(POLL_INTERVAL_SECONDS)
                for running_job in self.running_jobs.copy():
                    if result := running_job.poll_result():
                        self.results[running_job.job.name] = result
                        self.running_jobs.remove(running_job)
        finally:
            for running_job in self.running_jobs:
                running_job.kill_processes()

    def dispatch_job(self, job: Job) -> bool:
        """Starts or skips `job`. Returns false if it must wait for a prerequisite or for cores."""
        if any(name not in self.results for name in job.prerequisites):
            return False
        if any(self.results[name].status != Status.PASSED for name in job.prerequisites):
            self.results[job.name] = Result(Status.SKIPPED, time.monotonic(), 0)
            return True
        free_cores = sorted(self.cores.difference(*(other.reserved_cores for other in self.running_jobs)))
        core_count = min(job.core_count, len(self.cores))
        if len(free_cores) < core_count:
            return False
        reserved_cores = set(free_cores[:core_count])
        self.running_jobs.append(RunningJob(job, reserved_cores, self.functions_path, self.log_directory))
        return True

    def print_summary(self, jobs: list[Job]) -> None:
        print(f"\n{'Job':28}{'Result':8}{'Start':>9}{'Duration':>10}")
        for job in jobs:
            result = self.results[job.name]
            start_seconds = result.start_time - self.start_time
            print(f"{job.name:28}{result.status:8}{start_seconds:7.0f} s{result.duration_seconds:8.0f} s")
        total_seconds = time.monotonic() - self.start_time
        print(f"\n{total_seconds:.0f} s on {len(self.cores)} cores. The logs are in {self.log_directory}")
        statuses = [result.status for result in self.results.values()]
        print("Jobs:", ", ".join(f"{statuses.count(status)} {status}" for status in Status))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--functions", type=Path, required=True, help="a Bash file that each job sources")
    parser.add_argument("--log-directory", type=Path, required=True)
    parser.add_argument("suites", nargs="*", help="names of jobs, or their parts before the slash")
    arguments = parser.parse_args()
    try:
        jobs = select_jobs(parse_jobs(sys.stdin), arguments.suites)
    except ValueError as error:
        parser.exit(2, f"error: {error}\n")
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    arguments.log_directory.mkdir(parents=True, exist_ok=True)
    scheduler = Scheduler(arguments.functions, arguments.log_directory)
    scheduler.run_jobs([job for job in jobs if job.core_count == 0])
    scheduler.run_jobs([job for job in jobs if job.core_count > 0])
    scheduler.print_summary(jobs)
    return int(any(result.status != Status.PASSED for result in scheduler.results.values()))


if __name__ == "__main__":
    sys.exit(main())
