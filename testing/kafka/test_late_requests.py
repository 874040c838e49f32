"""Requests that their callers have given up, and changes of settings that race."""

import json
import socket
import struct
import time
from contextlib import suppress
from http.client import HTTPConnection

from wire import LATEST, METADATA, PRODUCE, Connection, batch, one_topic, text

DELETE_TOPICS, DELETE_RECORDS, DESCRIBE_CONFIGS, ALTER_CONFIGS = 20, 21, 32, 44
SET = 0


def begin_alter(broker, topic, name, value):
    change = text(name) + bytes([SET]) + text(value)
    broker.send(ALTER_CONFIGS, 0, struct.pack(">ib", 1, 2) + text(topic) + struct.pack(">i", 1) + change + b"\0")


def finish_alter(broker):
    assert broker.receive().take("iih")[2] == 0


def retention(cluster, topic):
    return json.loads(cluster.run("topic", "describe", topic, "--json"))["retain"]


def test_a_woken_broker_carries_out_no_old_request(own_cluster):
    """BUG-3053. The callers stay connected, as they seem to if the network loses their farewell."""
    cluster = own_cluster("--regions", "east", "--nodes", "4", "--lanes", "2")
    deleted, trimmed, written = (cluster.create_topic() for _ in range(3))
    callers = [Connection(cluster.brokers()["east-4"]) for _ in range(3)]
    for caller in callers:
        assert caller.list_offsets(written, LATEST) == [(0, 0)]
    cluster.run("fault", "pause", "east-4")
    callers[0].send(DELETE_TOPICS, 1, struct.pack(">i", 1) + text(deleted) + struct.pack(">i", 4000))
    callers[1].send(DELETE_RECORDS, 0, one_topic(trimmed, [struct.pack(">iq", 0, LATEST)]) + struct.pack(">i", 4000))
    callers[2].begin_produce(written, batch([b"stale"]))
    time.sleep(4)
    cluster.run("topic", "delete", deleted, "--yes")
    cluster.run("topic", "create", deleted, "--shards", 1)
    for topic in [deleted, trimmed, written]:
        cluster.run("append", "--topic", topic, "later")
    cluster.run("fault", "resume", "east-4")
    for caller in callers:
        with suppress(struct.error, ConnectionError):
            caller.receive()
    cluster.wait_until_healthy()
    for topic in [deleted, trimmed, written]:
        assert [entry["data"] for entry in cluster.read(topic, "--from", "oldest")] == ["later"]


def test_a_request_that_waited_behind_a_slow_one_is_not_carried_out(own_cluster):
    """BUG-3053."""
    cluster = own_cluster("--regions", "east", "--nodes", "4", "--lanes", "2")
    topic, caller = cluster.create_topic(), Connection(cluster.brokers()["east-4"])
    assert caller.list_offsets(topic, LATEST) == [(0, 0)]
    cluster.run("fault", "isolate", "east-4")
    caller.send(DESCRIBE_CONFIGS, 1, struct.pack(">ib", 1, 2) + text(topic) + struct.pack(">ib", -1, 0))
    caller.send(DELETE_RECORDS, 0, one_topic(topic, [struct.pack(">iq", 0, LATEST)]) + struct.pack(">i", 4000))
    time.sleep(4)
    cluster.run("append", "--topic", topic, "later")
    cluster.run("fault", "heal")
    with suppress(struct.error, ConnectionError):
        caller.receive()
        caller.receive()
    cluster.wait_until_healthy()
    assert len(cluster.read(topic, "--from", "oldest")) == 1


def test_a_node_that_was_cut_off_appends_nothing_for_an_http_caller_that_has_gone(own_cluster):
    """BUG-3053."""
    cluster = own_cluster("--regions", "east", "--nodes", "4", "--lanes", "4")
    topic = cluster.create_topic(4)
    [node] = [it for it in cluster.description["regions"][0]["nodes"] if it["name"] == "east-4"]
    callers = {f"/v1/append?shards={topic}/{number}": HTTPConnection(node["http"]) for number in range(4)}
    for path, caller in callers.items():
        caller.request("POST", path, "first")
        assert b"stamp" in caller.getresponse().read()
    cluster.run("fault", "isolate", "east-4")
    for path, caller in callers.items():
        caller.request("POST", path, "abandoned")
    time.sleep(2)
    for number, caller in enumerate(callers.values()):
        caller.close()
        cluster.run("append", "--shard", f"{topic}/{number}", "later")
    cluster.run("fault", "heal")
    cluster.wait_until_healthy()
    for number, (path, caller) in enumerate(callers.items()):
        # This queues behind whatever the node still holds for the lane.
        caller.request("POST", path, "last")
        caller.getresponse().read()
        values = [entry["data"] for entry in map(json.loads, cluster.run("read", "--shard", f"{topic}/{number}", "--json").splitlines())]
        assert "abandoned" not in values[values.index("later") :]


def test_a_node_that_was_cut_off_makes_no_old_change_for_an_http_caller(own_cluster):
    """BUG-5007. The callers stay connected, as they seem to if the network loses their farewell."""
    cluster = own_cluster("--regions", "east", "--nodes", "5", "--lanes", "2")
    deleted, consumed = cluster.create_topic(), cluster.create_topic()
    cluster.run("read", "--topic", consumed, "--group", "billing")
    [node] = [it for it in cluster.description["regions"][0]["nodes"] if it["name"] == "east-5"]
    requests = [("DELETE", f"/v1/topics/{deleted}"), ("POST", "/v1/groups/billing/reset?to=end")]
    callers = [HTTPConnection(node["http"]) for _ in requests]
    for caller in callers:
        caller.request("GET", f"/v1/topics/{deleted}")
        caller.getresponse().read()
    cluster.run("fault", "isolate", "east-5")
    for caller, request in zip(callers, requests, strict=True):
        caller.request(*request)
    time.sleep(4)
    cluster.run("topic", "delete", deleted, "--yes")
    cluster.run("topic", "create", deleted, "--shards", 1)
    for topic in [deleted, consumed]:
        cluster.run("append", "--topic", topic, "later")
    cluster.run("fault", "heal")
    for caller in callers:
        with suppress(ConnectionError):
            assert caller.getresponse().status == 503
    cluster.wait_until_healthy()
    assert [entry["data"] for entry in cluster.read(deleted)] == ["later"]
    assert [entry["data"] for entry in cluster.read(consumed, "--group", "billing")] == ["later"]


def test_a_compacted_topic_keeps_its_records_whatever_races_with_that_change(cluster):
    """BUG-3054."""
    brokers = [Connection(address) for address in cluster.brokers().values()][:2]
    for turn in range(10):
        topic = cluster.create_topic()
        changes = [("cleanup.policy", "compact"), ("retention.ms", "2000")][:: 1 if turn % 2 else -1]
        for broker, change in zip(brokers, changes, strict=True):
            begin_alter(broker, topic, *change)
        for broker in brokers:
            finish_alter(broker)
        assert retention(cluster, topic) == "forever"


def test_a_topics_own_retention_outlasts_a_spell_of_compaction(cluster, topic):
    """BUG-3054."""
    cluster.run("topic", "set-retention", topic, "30d")
    broker = Connection(cluster.brokers()["east-1"])
    for policy, expected in [("compact", "forever"), ("delete", "30d")]:
        begin_alter(broker, topic, "cleanup.policy", policy)
        finish_alter(broker)
        assert retention(cluster, topic) == expected


def test_a_retention_that_was_replaced_during_a_spell_of_compaction_does_not_come_back(cluster, topic):
    """BUG-3054."""
    broker = Connection(cluster.brokers()["east-1"])
    for retain, policy in [("5s", "compact"), ("forever", "delete")]:
        cluster.run("topic", "set-retention", topic, retain)
        begin_alter(broker, topic, "cleanup.policy", policy)
        finish_alter(broker)
    assert retention(cluster, topic) == "forever"


def test_records_that_want_no_answer_are_appended_after_their_producer_has_left(cluster, topic):
    """A request for metadata is among them."""
    broker, records = Connection(cluster.brokers()["east-1"]), batch([b"x"])
    produce = PRODUCE, 3, struct.pack(">hhi", -1, 0, 0) + one_topic(topic, [struct.pack(">ii", 0, len(records)) + records])
    for request in [produce] * 5 + [(METADATA, 1, struct.pack(">i", 0))] + [produce] * 5:
        broker.send(*request)
    broker.socket.shutdown(socket.SHUT_WR)
    broker.input.read()
    assert len(cluster.read(topic)) == 10
