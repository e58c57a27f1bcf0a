"""The process under test of clients/typescript/bench: a chat backend with one client and default options.

It exchanges lines of JSON with its parent: "ready", the settings with the schedule, and the report. The
schedule is in milliseconds since `startTime`, on the monotonic clock.
"""

import asyncio
import json
import math
import os
import resource
import sys
import time
from pathlib import Path

from tailwater import AsyncClient

TICK_MS = 5


class SharedTimers(dict):
    """A future for each tick. With a timer for each token, the load generator alone needs most of a core."""

    def __missing__(self, tick):
        self[tick] = future = asyncio.Future()
        delay = tick * TICK_MS / 1000 - time.monotonic()
        future.get_loop().call_later(delay, lambda: self.pop(tick).set_result(None))
        return future


class Backend:
    def __init__(self, client, settings):
        self.client = client
        self.settings = settings
        self.timers = SharedTimers()

    async def wait_until(self, scheduled_time):
        if (delay := (self.settings["startTime"] + scheduled_time) / 1000 - time.monotonic()) > 0:
            await asyncio.sleep(delay)

    async def write_response(self, name, seed, start_time, token_count):
        settings, stream = self.settings, self.client.get_stream(name)
        tokens, interval, has_own_timers = (
            settings["tokens"],
            settings["intervalMs"],
            settings["hasOwnTimers"],
        )
        await stream.create(writer_timeout_seconds=60)
        async with stream.create_producer() as producer:
            send_token = getattr(producer, settings["method"])
            due_time = settings["startTime"] + start_time
            for index in range(seed, seed + token_count):
                if (delay := due_time / 1000 - time.monotonic()) > 0:
                    await (
                        asyncio.sleep(delay) if has_own_timers else self.timers[math.ceil(due_time / TICK_MS)]
                    )
                await send_token(tokens[index % len(tokens)])
                due_time += interval

    async def measure_usage(self):
        await self.wait_until(self.settings["warmUpMs"])
        initial_cpu_time, descriptor_count = time.process_time(), 0
        for elapsed_time in range(1000, self.settings["durationMs"] + 1, 1000):
            await self.wait_until(self.settings["warmUpMs"] + elapsed_time)
            descriptor_count = max(descriptor_count, len(os.listdir("/proc/self/fd")))
        core_count = (time.process_time() - initial_cpu_time) * 1000 / self.settings["durationMs"]
        return {"coreCount": core_count, "peakDescriptorCount": descriptor_count}


async def run_backend(settings):
    async with (
        AsyncClient(settings["endpoints"], token=settings["token"]) as client,
        asyncio.TaskGroup() as tasks,
    ):
        backend = Backend(client, settings)
        usage = tasks.create_task(backend.measure_usage())
        for response in settings["responses"]:
            await backend.wait_until(response["startTime"] - settings["leadTimeMs"])
            fields = (response[key] for key in ("name", "seed", "startTime", "tokenCount"))
            tasks.create_task(backend.write_response(*fields))
    return usage.result()


if __name__ == "__main__":
    initial_time = time.monotonic_ns()
    print('"ready"', flush=True)
    report = asyncio.run(run_backend(json.loads(sys.stdin.readline())))
    report["peakResidentMib"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    cpu_wait_time = int(Path("/proc/self/schedstat").read_text().split()[1])
    report["cpuWaitShare"] = cpu_wait_time / (time.monotonic_ns() - initial_time)
    print(json.dumps(report), flush=True)
    sys.stdin.read()
