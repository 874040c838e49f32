"""Apache Kafka in place of Sennit, to show that the tests ask for what Kafka does.

A test that needs Sennit's commands or a second region is skipped. Each of the others passes, or is listed here.
"""

import uuid
from contextlib import contextmanager

import pytest
from confluent_kafka.admin import AdminClient, NewTopic

from clients import JAVA, require
from members import poll_until
from real_kafka import real_kafka
from wire import LATEST, Connection

DIFFERENCES = {}


class Cluster:
    def __init__(self, addresses):
        self.addresses = addresses

    def brokers(self, region="east"):
        if region != "east":
            pytest.skip("it needs a second region")
        return {f"east-{number}": address for number, address in enumerate(self.addresses, 1)}

    def bootstrap(self, region="east"):
        return ",".join(self.brokers(region).values())

    def create_topic(self, partitions=1):
        """The first broker leads every partition, since tests that speak the protocol themselves ask that one."""
        name, admin = f"t{uuid.uuid4().hex[:12]}", AdminClient({"bootstrap.servers": self.bootstrap()})
        admin.create_topics([NewTopic(name, partitions, replica_assignment=[[0, 1, 2]] * partitions)])[name].result()
        leader = Connection(self.addresses[0])
        poll_until(lambda: set(leader.list_offsets(name, LATEST, range(partitions))) == {(0, 0)})
        return name

    def __getattr__(self, name):
        pytest.skip(f"it needs Sennit's `{name}`")


@contextmanager
def running(folder):
    require("java")
    with real_kafka(folder, JAVA, 3) as brokers:
        yield Cluster(brokers.addresses)
