import asyncio
from contextlib import nullcontext

import httpx
import pytest

from tailwater import AsyncClient, Client, Stream, TailwaterError


def test_update_list_and_purge_the_streams_of_a_user(endpoints, stream):
    prefix = f"{stream.name}/~/"
    with Client(endpoints) as client:
        first, second, fork = (client.get_stream(f"{prefix}{name}") for name in ("a", "b", "c"))
        assert first.get_metadata() is None
        with pytest.raises(TailwaterError, match="stream_not_found"):
            first.update_metadata({})
        first.create(ttl_seconds=600)
        second.create()
        fork.fork_from(second.name)
        first.close()
        second.update_metadata(
            {"attributes": {"title": "é", "count": 2**70}, "expires_at": "2100-01-01T00:00:00Z"}
        )
        first.update_metadata({"attributes": {"title": "Trip"}, "ttl_seconds": None})

        listing = client.list_newest_streams(prefix)
        assert [(info.name, info.attributes, info.ttl_seconds, info.expires_at) for info in listing] == [
            (first.name, {"title": "Trip"}, None, None),
            (second.name, {"title": "é", "count": 2**70}, None, "2100-01-01T00:00:00Z"),
            (fork.name, {}, None, None),
        ]
        assert listing[0].updated_at > listing[1].updated_at > listing[2].updated_at
        assert client.list_newest_streams(prefix, limit=1) == listing[:1]
        first.update_metadata({"attributes": None}, if_unchanged=listing[0])
        with pytest.raises(TailwaterError, match="stale_metadata_version"):
            first.update_metadata({"attributes": {"title": "stale"}}, if_unchanged=listing[0])
        with pytest.raises(ValueError, match="if_unchanged is None"):
            first.update_metadata({"attributes": {"title": "absent"}}, if_unchanged=None)
        assert first.get_metadata().attributes == {}

        second.delete()
        client.purge_prefix(prefix)
        assert client.list_newest_streams(prefix) == []
        second.create()


def test_address_and_purge_names_with_dot_segments(endpoints):
    names = ["dots/../a", "dots/./a", "dots/a", "dots/a/..", "dots/b/.//"]

    def remove_dot_segments(request):
        request.url = httpx.URL(str(request.url).replace("%2F", "/"))
        return httpx.AsyncHTTPTransport().handle_async_request(request)

    proxy_client = httpx.AsyncClient(transport=httpx.MockTransport(remove_dot_segments))
    with Client(endpoints) as client, Client(endpoints, http_client=proxy_client) as proxied_client:
        for name in names:
            client.get_stream(name).create()
            client.get_stream(name).create_producer().append(name)
        listing = client.list_streams("dots/")
        assert [client.get_stream(info.name).read_text_page().data for info in listing] == names
        with pytest.raises(TailwaterError, match="name_changed_by_proxy"):
            proxied_client.get_stream("dots/./a").delete()
        client.purge_prefix("dots/")
        assert list(client.list_streams("dots/")) == []


class LossyTransport(httpx.AsyncHTTPTransport):
    """Records each `PATCH`, and loses the answers to the next `loss_count`."""

    def __init__(self):
        super().__init__()
        self.patches, self.loss_count = [], 0
        self.forwards_request_id = False

    async def handle_async_request(self, request):
        if not self.forwards_request_id:
            # As at a node that ignores it.
            request.headers.pop("stream-request-id", None)
        response = await super().handle_async_request(request)
        if request.method == "PATCH":
            self.patches.append(request)
            if self.loss_count:
                self.loss_count -= 1
                await response.aclose()
                raise httpx.ReadError("the answer is lost")
        return response


@pytest.mark.anyio
async def test_survive_lost_answers_concurrent_patches_and_late_attempts(endpoints, stream):
    transport = LossyTransport()
    async with AsyncClient(endpoints, http_client=httpx.AsyncClient(transport=transport)) as client:
        handle = client.get_stream(stream.name)
        await handle.create()
        transport.loss_count = 2
        await asyncio.gather(*(handle.update_metadata({"attributes": {key: 1}}) for key in "abcdef"))
        info = await handle.get_metadata()
        assert info.attributes == dict.fromkeys("abcdef", 1)

        transport.loss_count = 1
        with pytest.raises(TailwaterError, match="outcome_unknown"):
            await handle.update_metadata({"attributes": None}, if_unchanged=info)
        async with httpx.AsyncClient() as http_client:
            assert {(await http_client.send(request)).status_code for request in transport.patches} == {412}
        assert (await handle.get_metadata()).attributes == {}


@pytest.mark.anyio
async def test_recognize_own_patch_after_lost_answer(endpoints, stream):
    transport = LossyTransport()
    transport.forwards_request_id = True
    async with AsyncClient(endpoints, http_client=httpx.AsyncClient(transport=transport)) as client:
        handle = client.get_stream(stream.name)
        await handle.create()
        info = await handle.get_metadata()
        for options in ({"if_unchanged": info}, {}):
            transport.loss_count = 1
            await handle.update_metadata({"attributes": {"a": 1}}, **options)
        assert int((await handle.get_metadata()).metadata_version) == int(info.metadata_version) + 2


@pytest.mark.anyio
@pytest.mark.parametrize("later_count", [15, 16])
async def test_never_repeat_forgotten_patch(endpoints: list[str], stream: Stream, later_count: int) -> None:
    class OvertakenTransport(httpx.AsyncHTTPTransport):
        is_answer_lost = False

        async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
            response = await super().handle_async_request(request)
            if request.method != "PATCH" or self.is_answer_lost:
                return response
            self.is_answer_lost = True
            for _ in range(later_count):
                stream.update_metadata({"attributes": {"title": "later"}})
            await response.aclose()
            return httpx.Response(504)

    stream.create()
    async with AsyncClient(
        endpoints, http_client=httpx.AsyncClient(transport=OvertakenTransport())
    ) as client:
        handle = client.get_stream(stream.name)
        with pytest.raises(TailwaterError, match="outcome_unknown") if later_count == 16 else nullcontext():
            await handle.update_metadata({"attributes": {"title": "first"}})
        assert (await handle.get_metadata()).attributes == {"title": "later"}
