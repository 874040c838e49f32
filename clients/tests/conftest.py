"""Real clusters, and each client in turn. Run the tests with `../check`."""

import os
import uuid
from contextlib import ExitStack

import pytest
from dev_rig import PATIENCE_S, running

from drivers import LANGUAGES, Driver

BINARY = os.environ["SENNIT_BINARY"]
TWO_REGIONS = ["--regions", "east,far", "--nodes", "3", "--rtt", "20ms"]


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Tests share it, so they must leave it healthy."""
    with running(BINARY, tmp_path_factory.mktemp("dev"), *TWO_REGIONS) as cluster:
        yield cluster


@pytest.fixture
def own_cluster(tmp_path_factory):
    with ExitStack() as stack:
        yield lambda *flags: stack.enter_context(running(BINARY, tmp_path_factory.mktemp("dev"), *flags or TWO_REGIONS))


@pytest.fixture(params=LANGUAGES)
def language(request):
    return request.param


@pytest.fixture
def connect(language):
    with ExitStack() as stack:

        def connect(nodes, timeoutMs=PATIENCE_S * 1000, **options):
            driver = Driver(language)
            stack.callback(driver.kill)
            driver.ask("connect", nodes=nodes, timeoutMs=timeoutMs, **options)
            return driver

        yield connect


@pytest.fixture
def client(cluster, connect):
    return connect(cluster.urls()[:1])


@pytest.fixture
def new_topic(client):
    def new_topic(shards=8):
        name = f"t{uuid.uuid4().hex[:12]}"
        client.ask("create", topic=name, shards=shards)
        return name

    return new_topic


@pytest.fixture
def topic(new_topic):
    return new_topic()
