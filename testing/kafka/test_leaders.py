"""A client that would reorder its records when a leader changes keeps each leader until that node stops (BUG-3902)."""

import json

from confluent_kafka.admin import AdminClient

from members import poll_until
from test_producers import leaders_for_kafkajs
from wire import PATIENCE_S


def test_a_leader_changes_only_when_its_node_stops(own_cluster):
    cluster = own_cluster("--regions", "east", "--nodes", "4", "--lanes", "8")
    topic, nodes = cluster.create_topic(8), {it["name"]: it["id"] for it in cluster.description["regions"][0]["nodes"]}

    def leaders(node):
        """Those of librdkafka, and then kafkajs's."""
        address = cluster.brokers()[node]
        partitions = AdminClient({"bootstrap.servers": address}).list_topics(topic, PATIENCE_S).topics[topic].partitions
        return [partitions[it].leader for it in range(8)] + list(leaders_for_kafkajs(address, topic))

    def holders():
        return {node for lane in json.loads(cluster.run("status", "--json"))["lanes"] for node in lane["replicas"]}

    first = leaders("east-1")
    [leaver] = [name for name, id in nodes.items() if id == first[-1]]
    others = sorted(set(nodes) - {leaver})
    assert leaver in holders() and nodes[leaver] in first[:8]
    cluster.run("admin", "drain", leaver)
    poll_until(lambda: leaver not in holders())
    assert [leaders(it) for it in nodes] == [first] * 4

    cluster.run("fault", "kill", leaver)
    poll_until(lambda: not any({nodes[leaver], -1} & set(leaders(it)) for it in others))
    second = leaders(others[0])
    listed = AdminClient({"bootstrap.servers": cluster.brokers()[others[0]]}).list_topics(topic, PATIENCE_S).brokers
    assert nodes[leaver] in listed, "BUG-6105"
    assert all(old in (new, nodes[leaver]) for old, new in zip(first, second, strict=True))

    cluster.run("fault", "restart", leaver)
    cluster.run("admin", "enlist", leaver)
    poll_until(lambda: leaver in holders())
    assert [leaders(it) for it in nodes] == [second] * 4
