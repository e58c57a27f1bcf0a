"""The environment's forward proxy."""

import os

import pytest
from aiohttp import web
from support import HttpProxy

from tailwater import AsyncClient, ResponseError
from tailwater._proxies import ProxySettings


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in list(os.environ):
        if name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)


@pytest.mark.parametrize(
    ("exclusions", "excluded_url", "other_url"),
    [
        ("10.0.0.0/8", "http://10.1.2.3:4437", "http://11.1.2.3:4437"),
        ("a.test, 10.1.2.3/24", "http://10.1.2.200", "http://10.1.3.3"),
        ("a.test 10.1.2.3", "http://10.1.2.3", "http://10.1.2.30"),
        ("fd00::/8", "http://[fd12::1]:4437", "http://[fe80::1]:4437"),
        ("0:0::1", "http://[::1]:4437", "http://[::2]:4437"),
        ("[::1]", "http://[::1]:4437", "http://127.0.0.1"),
        ("[::1]:4437", "http://[::1]:4437", "http://[::1]:4438"),
        ("node.test:443", "https://node.test", "http://node.test"),
        ("Cluster.Test", "http://a.cluster.test.", "http://acluster.test"),
        (".cluster.test.", "http://cluster.test", "http://cluster.test.other"),
        ("*.cluster.test", "http://a.b.cluster.test", "http://acluster.test"),
        ("http://node.test/", "http://node.test:4437", "https://node.test"),
        ("a.test,*", "http://node.test", None),
    ],
)
@pytest.mark.parametrize("variable_name", ["no_proxy", "NO_PROXY"])
def test_bypass_proxy_for_excluded_endpoint(
    exclusions: str,
    excluded_url: str,
    other_url: str | None,
    variable_name: str,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("ALL_PROXY", "proxy.test:3128")
    monkeypatch.setenv(variable_name.swapcase(), "unrelated.test,")
    monkeypatch.setenv(variable_name, exclusions)
    settings = ProxySettings()
    assert settings.select_proxy(excluded_url) is None
    assert not other_url or str(settings.select_proxy(other_url)) == "http://proxy.test:3128"


def test_refuse_socks_proxy(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("ALL_PROXY", "socks5://proxy.test")
    with pytest.raises(ValueError, match="unsupported scheme 'socks5'"):
        ProxySettings().select_proxy("http://node.test")


@pytest.mark.anyio
async def test_send_token_only_to_proxy_that_applies(
    endpoints: list[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    async def refuse_request(*_: object) -> web.Response:
        return web.Response(status=403)

    async with HttpProxy(endpoints[0], refuse_request) as proxy:
        monkeypatch.setenv("HTTP_PROXY", proxy.url)
        monkeypatch.setenv("NO_PROXY", "127.0.0.0/8")
        async with AsyncClient(endpoints, token="secret") as client:
            await client.get_stream("direct").create()
        assert not proxy.requests
        monkeypatch.setenv("NO_PROXY", "10.0.0.0/8")
        async with AsyncClient(endpoints, token="secret") as client:
            with pytest.raises(ResponseError, match="through the environment's proxy"):
                await client.get_stream("direct").create()
