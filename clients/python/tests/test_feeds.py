import uuid

import pytest
from aiohttp import web
from support import HttpProxy

from tailwater import AsyncClient, Client, TailwaterError


def test_create_consume_and_delete_a_feed(endpoints):
    feed_id = uuid.uuid4().hex
    prefix = f"{feed_id}/"
    with Client(endpoints) as client:
        feed = client.create_feed(feed_id, destination=f"{prefix}feed", prefix=prefix, events=["closed"])
        assert (feed["events"], feed["partitions"]) == (["closed"], 1)
        assert feed in client.list_feeds()
        with pytest.raises(TailwaterError, match="configuration_mismatch"):
            client.create_feed(feed_id, destination="other")

        source, partition = client.get_stream(f"{prefix}é"), client.get_stream(f"{prefix}feed/0")
        source.create()
        source.close("cancelled")
        [event] = next(chunk.data for chunk in partition.read_messages() if chunk.data)
        assert (event["event"], event["stream"], event["close_reason"]) == (
            "closed",
            source.name,
            "cancelled",
        )

        client.purge_prefix(prefix)
        assert [info.name for info in client.list_streams(prefix)] == [partition.name]
        for _ in range(2):
            client.delete_feed(feed_id)
        assert feed not in client.list_feeds()
        assert partition.get_info() is None


@pytest.mark.anyio
async def test_ignore_late_attempts_after_later_changes(endpoints):
    feed_id, attempts = uuid.uuid4().hex, {}

    def record_attempt(request, forward_request):
        attempts.setdefault(request.method, forward_request)
        return forward_request()

    async with HttpProxy(endpoints[0], record_attempt) as proxy, AsyncClient([proxy.url]) as client:
        await client.create_feed(feed_id, destination=f"{feed_id}/old")
        await client.delete_feed(feed_id)
        assert (await attempts["PUT"]()).status == 412
        feed = await client.create_feed(feed_id, destination=f"{feed_id}/new")
        assert (await attempts["DELETE"]()).status == 404
        assert feed in await client.list_feeds()


@pytest.mark.anyio
async def test_recreate_no_feed_that_was_deleted_after_lost_answer(endpoints):
    feed_id = uuid.uuid4().hex

    async def lose_first_creation(request, forward_request):
        response = await forward_request()
        if request.method != "PUT" or len(proxy.get_requests("PUT")) > 1:
            return response
        async with AsyncClient(endpoints) as other_client:
            await other_client.delete_feed(feed_id)
        return web.Response(status=504)

    async with HttpProxy(endpoints[0], lose_first_creation) as proxy, AsyncClient([proxy.url]) as client:
        with pytest.raises(TailwaterError, match="outcome_unknown"):
            await client.create_feed(feed_id, destination=f"{feed_id}/feed")
        assert feed_id not in [feed["id"] for feed in await client.list_feeds()]
