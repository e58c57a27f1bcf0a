"""One process produces many conversations over TLS, and other processes tail and verify them.

The load is open-loop: a token's latency runs from its scheduled time to its arrival at the reader.
"""

import argparse
import asyncio
import itertools
import math
import multiprocessing
import os
import random
import signal
import statistics
import tempfile
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import httpx
from support import collect_text, get_urls, run_tls_cluster

from tailwater import AsyncClient

TICK_SECONDS = 0.005
TOKEN_COUNT = 4099
generator = random.Random(1)
WORDS = [generator.randbytes(3).hex() for _ in range(500)]
# Each token's delay after the previous one, and its text: 50 ms and 300 B on average.
TOKENS = [
    (
        generator.uniform(0.025, 0.075),
        " ".join(generator.choices(WORDS, k=1 + int(generator.expovariate(1 / 42)))),
    )
    for _ in range(TOKEN_COUNT)
]


def generate_tokens(conversation_index, start_time, duration):
    """Yields the scheduled time and the text of each token."""
    scheduled_time = start_time
    for index in itertools.count(conversation_index * 997):
        delay, text = TOKENS[index % TOKEN_COUNT]
        scheduled_time += delay
        if scheduled_time > start_time + duration:
            return
        yield scheduled_time, text


class SharedTimers(dict):
    """A future for each tick. With a timer for each token, the load generator alone needs most of a core."""

    def __missing__(self, tick):
        self[tick] = future = asyncio.Future()
        delay = tick * TICK_SECONDS - time.monotonic()
        future.get_loop().call_later(delay, lambda: self.pop(tick).set_result(None))
        return future


async def produce_conversation(stream, tokens, timers, options):
    """Each response has 20 to 500 tokens and a producer of its own."""
    scheduled_time = 0
    while scheduled_time is not None:
        producer, scheduled_time = stream.create_producer(), None
        send_token = getattr(producer, options.method)
        for scheduled_time, text in itertools.islice(tokens, generator.randint(20, 500)):
            if (delay := scheduled_time - time.monotonic()) > 0:
                tick = math.ceil(scheduled_time / TICK_SECONDS)
                await (asyncio.sleep(delay) if options.timer_per_token else timers[tick])
            await send_token(text)
        await producer.flush()
    await producer.close()


async def verify_conversation(reader, tokens):
    """Returns the scheduled time and the latency of each token."""
    samples, text, arrival_time = [], "", 0
    for scheduled_time, expected in tokens:
        while len(text) < len(expected):
            text += (await anext(reader)).data
            arrival_time = time.monotonic()
        assert text.startswith(expected), f"expected {expected!r}, but read {text[: len(expected)]!r}"
        text = text[len(expected) :]
        samples.append((scheduled_time, arrival_time - scheduled_time))
    assert text + await collect_text(reader) == "", "the stream has bytes after its last token"
    return samples


async def read_conversations(barrier, urls, token, indexes, start_time, options):
    async with AsyncClient(urls, token=token) as client:
        readers = {index: client.get_stream(f"chat/{index}").read_text() for index in indexes}
        live_indexes = indexes[:: options.tail_every]
        await asyncio.to_thread(barrier.wait)
        for index in live_indexes:
            await anext(readers[index])
        await asyncio.to_thread(barrier.wait)
        await asyncio.to_thread(barrier.wait)
        first_time = start_time.value

        def verify_index(index):
            return verify_conversation(
                readers.pop(index), generate_tokens(index, first_time, options.duration)
            )

        samples = await asyncio.gather(*map(verify_index, live_indexes))
        for index in list(readers):
            await verify_index(index)
        return list(itertools.chain(*samples))


def run_readers(barrier, *arguments):
    try:
        return asyncio.run(read_conversations(barrier, *arguments))
    except Exception:
        traceback.print_exc()
        barrier.abort()
        raise


async def produce_conversations(nodes, token, barrier, start_time, options):
    urls = get_urls(nodes)[: options.endpoints]
    async with AsyncClient(
        urls, token=token, http_client=httpx.AsyncClient() if options.httpx else None
    ) as client:
        streams = [client.get_stream(f"chat/{index}") for index in range(options.conversations)]
        await asyncio.gather(*(stream.create() for stream in streams))
        # The barrier is passed when the streams exist, the readers are connected, and `start_time` is set.
        await asyncio.to_thread(barrier.wait)
        await asyncio.to_thread(barrier.wait)
        start_time.value = first_time = time.monotonic() + 0.5
        await asyncio.to_thread(barrier.wait)
        if options.signal:
            arguments = (nodes[-1]["pid"], signal.Signals[f"SIG{options.signal}"])
            asyncio.get_running_loop().call_later(options.duration / 2, os.kill, *arguments)
        initial_cpu_time, timers = time.process_time(), SharedTimers()
        async with asyncio.TaskGroup() as tasks:
            for index, stream in enumerate(streams):
                tokens = generate_tokens(index, first_time, options.duration)
                tasks.create_task(produce_conversation(stream, tokens, timers, options))
        print(f"producer: {(time.process_time() - initial_cpu_time) / options.duration:.2f} cores,", end=" ")
        print(f"{len(os.listdir('/dev/fd'))} open files at the end")


def print_latencies(samples):
    seconds = {}
    for scheduled_time, latency in samples:
        seconds.setdefault(int(scheduled_time), []).append(latency * 1000)
    quantiles = statistics.quantiles(itertools.chain(*seconds.values()), n=1000)
    worst_p99 = max(sorted(latencies)[len(latencies) * 99 // 100] for latencies in seconds.values())
    print(
        f"{len(samples)} timed tokens: p50 {quantiles[499]:.0f} ms, p99 {quantiles[989]:.0f} ms, "
        f"p99.9 {quantiles[998]:.0f} ms, worst second's p99 {worst_p99:.0f} ms; every stream verified"
    )


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--conversations", type=int, default=2000, help="each has 20 tokens/s")
    parser.add_argument("--duration", type=float, default=300, help="seconds")
    parser.add_argument(
        "--method", choices=("submit", "append"), default="submit", help="the producer's call"
    )
    parser.add_argument("--signal", choices=("KILL", "STOP"), help="sent to one node after half the duration")
    parser.add_argument(
        "--endpoints", type=int, default=3, help="the number of nodes that the producer knows"
    )
    parser.add_argument("--httpx", action="store_true", help="give the producer an http_client")
    parser.add_argument(
        "--reader-processes", type=int, default=8, help="each can follow about 300 conversations"
    )
    parser.add_argument(
        "--tail-every", type=int, default=1, help="tail every Nth stream, and read the others later"
    )
    parser.add_argument("--timer-per-token", action="store_true", help="call asyncio.sleep for each token")
    return parser.parse_args()


def run_benchmark(options, directory):
    context = multiprocessing.get_context("spawn")
    process_count = options.reader_processes
    os.environ["SSL_CERT_FILE"] = str(directory / "keys/ca.pem")
    with (
        context.Manager() as manager,
        ProcessPoolExecutor(process_count, context) as executor,
        run_tls_cluster(directory, group_count=3072) as (nodes, token),
    ):
        barrier, start_time = manager.Barrier(process_count + 1, timeout=300), manager.Value("d", 0)
        shares = [range(first, options.conversations, process_count) for first in range(process_count)]
        results = [
            executor.submit(run_readers, barrier, get_urls(nodes), token, indexes, start_time, options)
            for indexes in shares
        ]
        try:
            asyncio.run(produce_conversations(nodes, token, barrier, start_time, options))
        except BaseException:
            # Live readers would retry without limit.
            for process in context.active_children():
                process.kill()
            raise
        finally:
            if options.signal == "STOP":
                os.kill(nodes[-1]["pid"], signal.SIGCONT)
        print_latencies([sample for result in results for sample in result.result()])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(parse_options(), Path(temporary_directory))
