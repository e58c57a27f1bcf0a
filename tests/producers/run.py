"""Checks the producers of all clients against docs/producers.md, and then their readers.

Run it with the Python client's interpreter.

A seed fixes how each producer stops and the sequence of the proxy's faults, but not the order of requests.
"""

import argparse
import asyncio
import logging
import sys
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

import aiohttp
from aiohttp.test_utils import RawTestServer

sys.path.append(str(Path(__file__).parents[1]))

from checks import list_violations
from driver_process import DriverProcess, build_driver_commands
from launcher import run_dev_cluster
from proxy import FaultProxy
from readers import follow_with_command_line, follow_with_driver, run_reader
from scenario import LONG_TIMEOUT_SECONDS, Scenario

CONCURRENT_SEED_COUNT = 2
READER_SEED_COUNT = 2
# Each language must reach these, so that a passing run means something.
REQUIRED_PATHS = ["current attempt excluded", "late attempt excluded"]
# Each is a driver and its mode.
READERS = [
    ("rust", None),
    ("python", None),
    ("command-line", None),
    *(("typescript", mode) for mode in ("sse", "shared", "long-poll")),
]


def open_session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(skip_auto_headers=["Content-Type", "Accept-Encoding"], auto_decompress=False)


async def run_seed(
    command: list[str], endpoints: list[str], name: str, seed: int, counts: Counter[str]
) -> list[str]:
    """Returns the violations."""
    url = f"{endpoints[0]}/v1/stream/{name}"
    async with open_session() as session:
        await session.put(url, headers={"Content-Type": "text/plain"}, raise_for_status=True)
        proxy = FaultProxy(session, endpoints, seed, counts)
        scenario = Scenario(proxy, seed)
        async with asyncio.timeout(3 * LONG_TIMEOUT_SECONDS), RawTestServer(proxy.handle_request) as server:
            command = [*command, f"http://127.0.0.1:{server.port}", name]
            async with DriverProcess(command) as healthy_driver, DriverProcess(command) as driver:
                await scenario.run_producers(healthy_driver, driver)
        text = await (await session.get(url, raise_for_status=True)).text()
    counts["stored value"] += text.count("\n")
    return [
        f"{name}: {history.name}: {violation}"
        for history in scenario.histories
        for violation in list_violations(history, text)
    ]


async def check_language(language: str, command: list[str], endpoints: list[str], seeds: range) -> bool:
    counts: Counter[str] = Counter()
    semaphore = asyncio.Semaphore(CONCURRENT_SEED_COUNT)

    async def run_queued_seed(seed: int) -> list[str]:
        async with semaphore:
            return await run_seed(command, endpoints, f"{language}-{seed}", seed, counts)

    violations = [line for lines in await asyncio.gather(*map(run_queued_seed, seeds)) for line in lines]
    violations += [f"{language}: no seed reached {path!r}" for path in REQUIRED_PATHS if not counts[path]]
    print(*violations, f"{language}: {len(violations)} violations; {dict(sorted(counts.items()))}", sep="\n")
    return not violations


async def check_reader(
    program: Path, language: str, mode: str | None, endpoints: list[str], seed: int
) -> bool:
    name = f"reader-{language}-{mode or 'default'}-{seed}"
    async with open_session() as session:
        proxy = FaultProxy(session, endpoints, seed, Counter())
        async with RawTestServer(proxy.handle_request) as server:
            arguments = [f"http://127.0.0.1:{server.port}", name]
            if command := build_driver_commands(program).get(language):
                follow_stream = partial(follow_with_driver, [*command, *arguments], mode)
            else:
                follow_stream = partial(follow_with_command_line, program, *arguments)
            run = run_reader(proxy, session, f"{endpoints[0]}/v1/stream/{name}", seed, follow_stream)
            try:
                violations = await asyncio.wait_for(run, LONG_TIMEOUT_SECONDS)
            except TimeoutError:
                violations = ["the reader has not received all bytes"]
    print(f"{name}: {len(violations)} violations", *violations, sep="\n")
    return not violations


async def check_clients(program: Path, endpoints: list[str], seeds: range) -> bool:
    commands = build_driver_commands(program)
    results = await asyncio.gather(*(check_language(*entry, endpoints, seeds) for entry in commands.items()))
    results += await asyncio.gather(
        *(
            check_reader(program, *reader, endpoints, seed)
            for reader in READERS
            for seed in seeds[:READER_SEED_COUNT]
        )
    )
    return all(results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the tailwater executable")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=10)
    parser.add_argument("--port", type=int, help="the first port of the cluster")
    arguments = parser.parse_args()
    # The server would log each connection that the proxy or a kill has cut.
    logging.getLogger("aiohttp.server").addFilter(
        lambda record: not (record.exc_info and isinstance(record.exc_info[1], ConnectionError))
    )
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(
            arguments.program, Path(directory), 16, ["node.threads=2"], port=arguments.port
        ) as cluster,
    ):
        endpoints = [node["url"] for node in cluster["nodes"]]
        has_passed = asyncio.run(check_clients(arguments.program, endpoints, seeds))
    sys.exit(not has_passed)


if __name__ == "__main__":
    main()
