import pytest
from support import get_urls, run_cluster

from tailwater import Client


@pytest.fixture(scope="module")
def endpoints(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as nodes:
        yield get_urls(nodes)


@pytest.fixture
def stream(endpoints, request):
    with Client([f"{url}/" for url in endpoints]) as client:
        yield client.get_stream(f"{request.node.name}/ü ?#%")


@pytest.fixture
def anyio_backend():
    return "asyncio"
