"""The driver of the Python client. ../driver_process.py defines the commands."""

import asyncio
import json
import sys
from typing import Any

from tailwater import (
    AsyncClient,
    AsyncProducer,
    AsyncStream,
    ProducerIdentity,
    RetryPolicy,
    RetryTimeoutError,
    TailwaterError,
)

*options, endpoint, name = sys.argv[1:]
clients_by_token: dict[str, AsyncClient] = {}
producers: dict[str, AsyncProducer[str | bytes]] = {}
append_tasks: dict[str, asyncio.Task[Any] | None] = {}


async def follow_stream(stream: AsyncStream, byte_count: int) -> str:
    await stream.wait_for_creation()
    data = b""
    while len(data) < byte_count:
        try:
            async for chunk in stream.read_bytes():
                if len(data := data + chunk.data) >= byte_count:
                    break
        except RetryTimeoutError:
            # Only a reader that has not connected yet may give up.
            if data:
                raise
    return data.hex()


async def execute_command(command: dict[str, Any]) -> str | None:
    if (token := command["token"]) not in clients_by_token:
        policy = RetryPolicy(command["retry_timeout_seconds"])
        clients_by_token[token] = AsyncClient([endpoint], token=token, policy=policy)
    stream = clients_by_token[token].get_stream(name)
    match command["operation"]:
        case "open":
            identity = None if command["epoch"] is None else ProducerIdentity("shared", command["epoch"])
            producers[command["producer"]] = stream.create_producer(identity=identity)
        case "append":
            append_tasks[command["producer"]] = asyncio.current_task()
            for value in command["values"]:
                await producers[command["producer"]].submit(value)
            return await producers[command["producer"]].flush()
        case "cancel" if "--cancel-tasks" in options:
            if task := append_tasks[command["producer"]]:
                task.cancel()
        case "cancel":
            await clients_by_token[token].close(timeout_seconds=0)
        case "fence":
            return await stream.fence_appends()
        case "read":
            return "".join([chunk.data async for chunk in stream.read_text(live=False)])
        case "follow":
            return await follow_stream(stream, command["byte_count"])
    return ""


async def answer_command(command: dict[str, Any]) -> None:
    try:
        answer = {"result": await execute_command(command)}
    except (TailwaterError, asyncio.CancelledError) as error:
        answer = {"error": repr(error)}
    print(json.dumps({"id": command["id"], **answer}), flush=True)


async def read_commands() -> None:
    async with asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.create_task(answer_command(json.loads(line)))


asyncio.run(read_commands())
