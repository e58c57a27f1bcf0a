"""One seeded history: healthy producers append to a stream, while others stop there one after another."""

import asyncio
import random

from checks import ProducerHistory
from driver_process import ClientError, DriverProcess
from proxy import REFUSALS, FaultProxy, Outage

HEALTHY_PRODUCER_COUNT = 3
STOPPED_PRODUCER_COUNT = 6
MAX_VALUES_PER_FLUSH = 6
MAX_IDLE_SECONDS = 0.1
# Only detects a hang.
LONG_TIMEOUT_SECONDS = 120
# No check depends on whether a producer with this timeout fails earlier than planned.
SHORT_TIMEOUT_SECONDS = 0.5
# These leave the outcome of an append unknown to its producer.
UNANSWERED_FAULTS = ("drop request", "gateway timeout")


class Scenario:
    def __init__(self, proxy: FaultProxy, seed: int) -> None:
        self.histories: list[ProducerHistory] = []
        self._proxy, self._seed = proxy, seed
        self._is_ending = False

    async def run_producers(self, healthy_driver: DriverProcess, driver: DriverProcess) -> None:
        async with asyncio.TaskGroup() as tasks:
            for index in range(HEALTHY_PRODUCER_COUNT):
                tasks.create_task(self._run_healthy_producer(healthy_driver, f"healthy-{index}"))
            for index in range(STOPPED_PRODUCER_COUNT):
                await self._run_stopped_producer(driver, index)
            await self._reuse_epoch(driver, STOPPED_PRODUCER_COUNT)
            await self._race_for_epoch([healthy_driver, driver], STOPPED_PRODUCER_COUNT + 1)
            self._is_ending = True
        for token in dict.fromkeys(map(get_token, self.histories)):
            await self._proxy.deliver_kept_requests(token)

    async def _open_producer(
        self, driver: DriverProcess, name: str, is_healthy: bool, epoch: int | None
    ) -> ProducerHistory:
        history = ProducerHistory(name, is_healthy=is_healthy)
        self.histories.append(history)
        await call_producer(driver, history, "open", epoch=epoch)
        return history

    async def _run_healthy_producer(self, driver: DriverProcess, name: str) -> None:
        generator = random.Random(f"{self._seed} {name}")
        history = await self._open_producer(driver, name, True, None)
        is_last_flush = False
        while not is_last_flush:
            is_last_flush = self._is_ending
            await append_values(driver, history, generator.randint(1, MAX_VALUES_PER_FLUSH))
            await asyncio.sleep(generator.uniform(0, MAX_IDLE_SECONDS))

    async def _run_stopped_producer(self, driver: DriverProcess, index: int) -> None:
        generator = random.Random(f"{self._seed} {index}")
        history = await self._open_producer(
            driver, f"stopped-{index}", False, generator.choice([None, index])
        )
        for _ in range(generator.randrange(3)):
            await append_values(driver, history, generator.randint(1, MAX_VALUES_PER_FLUSH))

        cause = generator.choice(["failure", "failure", "cancellation", "kill"])
        outage = Outage(generator.choice([*REFUSALS, "drop request"]) if cause == "failure" else "stall")
        self._proxy.outages[history.name] = outage
        flush = asyncio.create_task(
            append_values(driver, history, generator.randint(1, MAX_VALUES_PER_FLUSH))
        )
        flush.add_done_callback(lambda _: outage.has_append.set())
        await outage.has_append.wait()
        if cause == "cancellation":
            await call_producer(driver, history, "cancel")
        elif cause == "kill":
            await driver.kill_and_restart()
        await flush

        # The outage also refuses the producer's own barrier, so the read must send it.
        await self._proxy.deliver_kept_requests(history.name, generator.choice([0, 0.5]))
        reader = {"token": "healthy", "retry_timeout_seconds": LONG_TIMEOUT_SECONDS}
        if cause == "kill":
            await driver.execute_command("fence", **reader)
        history.text_after_stop = await driver.execute_command("read", **reader)
        await self._proxy.deliver_kept_requests(history.name)
        del self._proxy.outages[history.name]

        # The successor continues from the read, so a resumption must add nothing to it.
        if outage.fault in UNANSWERED_FAULTS and outage.request_count:
            history.error = None
            await append_values(driver, history, 0)

        # The successor could have appended the missing values, so a flush must not store them.
        successor = await self._open_producer(driver, f"successor-{index}", True, None)
        await append_values(driver, successor, 1)
        if cause == "failure":
            history.error = None
            await append_values(driver, history, 0)

    async def _reuse_epoch(self, driver: DriverProcess, epoch: int) -> None:
        """If the second producer's value is acknowledged as a duplicate, the checks find it missing."""
        for name in ("first-in-epoch", "second-in-epoch"):
            history = await self._open_producer(driver, name, name == "first-in-epoch", epoch)
            await append_values(driver, history, 1)

    async def _race_for_epoch(self, drivers: list[DriverProcess], epoch: int) -> None:
        """Producers in two processes start at once with one ID and epoch. At most one may succeed."""
        histories = [
            await self._open_producer(driver, f"racing-{index}", False, epoch)
            for index, driver in enumerate(drivers)
        ]
        await asyncio.gather(*map(append_values, drivers, histories, [1, 1]))


def get_token(history: ProducerHistory) -> str:
    """The healthy producers share a client, so that their appends share batches."""
    return "healthy" if history.is_healthy else history.name


async def call_producer(
    driver: DriverProcess, history: ProducerHistory, operation: str, **arguments: object
) -> str | None:
    """Returns `None` if the producer fails, or has failed."""
    if history.error:
        return None
    timeout_seconds = LONG_TIMEOUT_SECONDS if history.is_healthy else SHORT_TIMEOUT_SECONDS
    arguments |= {"producer": history.name, "token": get_token(history)}
    try:
        return await driver.execute_command(operation, retry_timeout_seconds=timeout_seconds, **arguments)
    except ClientError as error:
        history.error = str(error)
        return None


async def append_values(driver: DriverProcess, history: ProducerHistory, count: int) -> None:
    values = history.list_values(history.submitted_count + count)[history.submitted_count :]
    history.submitted_count += count
    if offset := await call_producer(driver, history, "append", values=values):
        history.acknowledgements.append((history.submitted_count, offset))
