"""A token with no grants sends each node one ListOffsets of under 1 MiB, whose merged topic has an overlong name.
Each node has 3 GiB, and must stay up. The control is as long, but its name does not begin with `_merged.`.
With the argument `fetch`, the request is a Fetch."""
import struct
import sys
import time

from script import CONTROL, main, say
from secure_kafka import Kafka, compact_array, compact_string
from secure_rig import SecureCluster


def case(folder):
    cluster = SecureCluster(folder, memory_mib=3072)
    nothing = cluster.add_token("prometheus")
    name = compact_string(("ordinary" if CONTROL else "_merged.") + "x" * 500_000)
    if "fetch" in sys.argv:
        partitions = compact_array([struct.pack(">iiqiqi", 1, -1, 0, -1, -1, 1024) + b"\0"] * 16_000)
        request = 1, 12, struct.pack(">iiiibii", -1, 500, 1, 1024, 0, 0, -1) + compact_array([name + partitions + b"\0"]) + b"\1\1\0"
    else:
        partitions = compact_array([struct.pack(">iiq", 1, -1, -1) + b"\0"] * 30_000)
        request = 2, 6, struct.pack(">ib", -1, 0) + compact_array([name + partitions + b"\0"]) + b"\0"
    for node in cluster.ports:
        connection, before = Kafka(cluster, node, nothing, timeout=60), cluster.memory(node)
        try:
            connection.call(*request, flexible=True)
            say(node, "answered; its memory went from", before, "to a peak of", cluster.memory(node, "VmHWM"), "MiB")
        except OSError as error:
            say(node, "had", before, "MiB;", error)
    time.sleep(1)
    return [f"one request each ran {cluster.dead()} out of memory"] if cluster.dead() else []


main(case)
