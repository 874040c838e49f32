"""A token with no grants sends DescribeConfigs requests of under 1 MiB on 60 connections, and does not read the answers.
The node has 3 GiB, and must stay up. The control reads each answer."""
import time

from script import CONTROL, main, say
from secure_kafka import Kafka, compact_array
from secure_rig import SecureCluster


def case(folder):
    cluster = SecureCluster(folder, memory_mib=3072)
    nothing = cluster.add_token("prometheus")
    request = compact_array([b"\4\1\0\0"] * 250_000) + b"\0\0\0"
    connections = []
    for opened in range(1, 61):
        try:
            connections.append(Kafka(cluster, "east-1", nothing))
            for _ in range(5):
                connections[-1].send(32, 4, request, flexible=True)
                if CONTROL:
                    connections[-1].receive()
        except OSError as error:
            say(error)
        if opened % 10 == 0:
            say(opened, "connections,", cluster.memory("east-1"), "MiB")
        time.sleep(0.05)
        if cluster.dead():
            return [f"{opened} connections ran {cluster.dead()} out of memory"]
    time.sleep(5)
    return [f"{cluster.dead()} ran out of memory"] if cluster.dead() else []


main(case)
