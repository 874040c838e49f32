"""A fleet's connections, and a queue that forms at the connections that cause it."""

import gzip
import re
import resource
import struct
import threading
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress

from conftest import Cluster
from wire import API_VERSIONS, GZIP, Connection, batch

ONE_NODE = ["--regions", "east", "--nodes", "1", "--lanes", "1", "--direct"]
FILES = 2000


def is_served(broker: Connection) -> bool:
    with suppress(OSError, struct.error):
        return broker.call(API_VERSIONS, 0, b"").take("h") == (0,)
    return False


def test_connections_may_have_half_of_the_files_and_a_refusal_is_reported(own_cluster: Callable[..., Cluster]) -> None:
    """BUG-4530."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(most, 10 * FILES), most))
    cluster = own_cluster(*ONE_NODE, files=FILES)
    with ExitStack() as stack:
        served = 0
        for _ in range(FILES // 2 + 10):
            broker = Connection(cluster.bootstrap())
            stack.enter_context(closing(broker.socket))
            served += is_served(broker)
        assert served == FILES // 2
        assert "east-1 has refused new clients in the last minute" in cluster.run("status")
        assert cluster.metric("east-1", "sennit_pool_refusals_total", "kafka_connections") == 10
        assert re.search("refusing new connections.*kafka_connections", (cluster.folder / "east-1/node.log").read_text())


def test_compressed_batches_do_not_hold_up_their_tokens_other_producers(own_cluster: Callable[..., Cluster]) -> None:
    """BUG-4531. The wait is counted in the large batches' records, so the verdict is the same on a fast machine."""
    cluster, producers, records = own_cluster(*ONE_NODE), 8, 300
    topic, large = cluster.create_topic(), batch([bytes(100_000)] * records, codec=GZIP, compress=gzip.compress)
    small, errors = Connection(cluster.bootstrap()), []
    offsets = [small.produce(topic, batch([b"first"]))[1]]

    def send_large() -> None:
        errors.append(Connection(cluster.bootstrap()).produce(topic, large)[0])

    threads = [threading.Thread(target=send_large) for _ in range(producers)]
    for thread in threads:
        thread.start()
    while len(errors) < producers:
        offsets.append(small.produce(topic, batch([b"small"]))[1])
    longest = max(later - earlier for earlier, later in zip(offsets, offsets[1:], strict=False))
    print(f"one small record waited for {longest} of {producers * records} large ones")
    assert errors == [0] * producers and longest < producers * records / 2
