"""A token with no grants leaves 40 fetches of under 1 MiB waiting, each with a long list of forgotten topics.

The node has 3 GiB, and must stay up. With `control` the requests are as long, but the list has one item.
"""
import struct
import time

from script import CONTROL, main, say
from secure_kafka import Kafka, compact_array, compact_string
from secure_rig import SecureCluster


def case(folder):
    cluster = SecureCluster(folder, memory_mib=3072)
    token = cluster.add_token("prometheus")
    # An empty name, no partitions, and one empty tagged field.
    forgotten = [compact_string("x" * 10**6) + b"\1\0"] if CONTROL else [b"\1\1\1\7\0"] * 200_000
    request = struct.pack(">iiiibii", -1, 60_000, 1, 1024, 0, 0, -1) + compact_array([]) + compact_array(forgotten) + b"\1\0"
    connections = [Kafka(cluster, "east-1", token, timeout=60) for _ in range(40)]
    say("at first the node has", cluster.memory("east-1"), "MiB")
    try:
        for connection in connections:
            connection.send(1, 12, request, flexible=True)
    except OSError as error:
        say(error)
    end = time.monotonic() + 15
    while time.monotonic() < end and not cluster.dead():
        time.sleep(0.2)
    say("its peak:", cluster.memory("east-1", "VmHWM"), "MiB")
    return [f"{cluster.dead()} ran out of memory"] if cluster.dead() else []


main(case)
