"""A token is revoked. More than a second later, when every node already refuses it, its open Kafka connections delete groups.
The groups' commits must survive. The control waits 4 s instead."""
import time

from script import CONTROL, main, say
from secure_kafka import Kafka, array, coordinator, string
from secure_rig import SecureCluster


def case(folder):
    cluster = SecureCluster(folder)
    cluster.must("topic", "create", "orders", "--shards", 1)
    cluster.must("append", "--topic", "orders", "x")
    token = cluster.add_token("billing", "--read", "orders,_group.billing", "--append", "_group.billing")
    node = coordinator(cluster, "billing", token)
    assert Kafka(cluster, node, token).commit("billing", "orders", 1) == 0

    connection = Kafka(cluster, node, token)
    cluster.must("token", "revoke", "billing")
    revoked = time.monotonic()
    time.sleep(4 if CONTROL else 2)
    assert all(cluster.http(it, "GET", "/v1/topics", token=token)[0] == 401 for it in cluster.ports)
    waited = time.monotonic() - revoked
    try:
        answer = connection.call(42, 0, array([string("billing")]))
        answer.take("ii"), answer.string()
        say(f"DeleteGroups, {waited:.1f} s after the revocation, gave code", answer.take("h")[0])
    except OSError as error:
        say("DeleteGroups:", error)
    offset = Kafka(cluster, node, cluster.token).committed("billing", "orders")[0]
    return [] if offset == 1 else [f"a token that was revoked {waited:.1f} s earlier deleted the group's commits (offset {offset})"]


main(case)
