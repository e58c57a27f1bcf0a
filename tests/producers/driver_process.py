"""Runs a driver: a program that executes commands with one language's client.

Its arguments are an endpoint and a stream name. It reads one JSON command from each line of its input,
executes them concurrently, and prints a line with the `id` and either a `result` or an `error` for each.
Commands with the same `token` share a client, which has their `retry_timeout_seconds`.

| `operation` | Does | `result` |
|---|---|---|
| `open` | Creates `producer`: with the ID `shared` and `epoch`, or a random ID if that is null | Empty |
| `append` | Submits `values`, if any, through `producer`, and flushes it | The acknowledged offset |
| `cancel` | Stops `producer` during an append | Empty |
| `fence` | Calls `fence_appends` | The tail |
| `read` | Reads the stream up to its tail | The text |
| `follow` | Waits for the stream, and tails it in `mode` until it has `byte_count` bytes | The bytes in hex |
"""

import asyncio
import json
import sys
from pathlib import Path
from typing import Any, Self

DRIVER_DIRECTORY = Path(__file__).parent / "drivers"


class ClientError(Exception):
    """The client has reported an error."""


def build_driver_commands(program: Path) -> dict[str, list[str]]:
    """Returns each language's command. Cargo builds the Rust driver beside `program`."""
    return {
        "rust": [str(program.parent / "examples/producer_driver")],
        "typescript": ["node", str(DRIVER_DIRECTORY / "driver.mjs")],
        "python": [sys.executable, str(DRIVER_DIRECTORY / "driver.py")],
        "python-tasks": [sys.executable, str(DRIVER_DIRECTORY / "driver.py"), "--cancel-tasks"],
    }


class DriverProcess:
    def __init__(self, command: list[str]) -> None:
        self._command = command
        self._answers: list[asyncio.Future[dict[str, Any]]] = []

    async def __aenter__(self) -> Self:
        pipe = asyncio.subprocess.PIPE
        self._process = await asyncio.create_subprocess_exec(
            *self._command, stdin=pipe, stdout=pipe, limit=1 << 26
        )
        self._reader_task = asyncio.create_task(self._read_answers())
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._process.returncode is None:
            self._process.kill()
        await self._process.wait()
        await self._reader_task

    async def kill_and_restart(self) -> None:
        await self.__aexit__()
        await self.__aenter__()

    async def execute_command(self, operation: str, **arguments: object) -> str:
        assert self._process.stdin
        command = {"id": len(self._answers), "operation": operation, **arguments}
        self._answers.append(asyncio.Future())
        self._process.stdin.write(f"{json.dumps(command)}\n".encode())
        answer = await self._answers[-1]
        if "error" in answer:
            raise ClientError(f"{command} failed with {answer['error']}")
        return str(answer["result"])

    async def _read_answers(self) -> None:
        assert self._process.stdout
        async for line in self._process.stdout:
            answer = json.loads(line)
            if not (future := self._answers[answer["id"]]).done():
                future.set_result(answer)
        for future in self._answers:
            if not future.done():
                future.set_result({"error": "the exit of the driver"})
