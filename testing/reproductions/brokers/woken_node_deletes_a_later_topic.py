"""A deletion of a topic times out on a paused node, and its caller hangs up. It is repeated elsewhere, and the name is
used again. The new topic's records must survive the node's waking.

The deletion goes by Kafka's protocol, or with `http` by HTTP. With `control` the node is restarted, and so never reads it.
"""

import socket
import struct
import sys
import time

from kafka_requests import Wire
from kafka_rig import KafkaCluster
from script import CONTROL, judge


def test():
    cluster = KafkaCluster(regions="east", nodes=4)
    cluster.must("topic", "create", "orders", "--shards", 1)
    if "http" in sys.argv:
        host, port = cluster.nodes["east-4"]["http"].split(":")
        caller, line = socket.create_connection((host, int(port))), f" /v1/topics/orders HTTP/1.1\r\nHost: {host}:{port}\r\n\r\n"
        caller.sendall(f"GET{line}".encode())
        assert b" 200 " in caller.recv(65536)
        request = f"DELETE{line}".encode()
    else:
        wire = Wire(cluster.nodes["east-4"]["kafka"])
        assert wire.offset("orders", 0, -1)[0] == 0
        wire.input.close()
        body = struct.pack(">hhi", 20, 1, 0) + Wire.text("admin") + struct.pack(">i", 1) + Wire.text("orders") + struct.pack(">i", 5000)
        caller, request = wire.socket, struct.pack(">i", len(body)) + body
    cluster.fault("pause", "east-4")
    caller.sendall(request)
    time.sleep(5)
    caller.close()
    cluster.must("topic", "delete", "orders", "--yes")
    cluster.must("topic", "create", "orders", "--shards", 1)
    cluster.must("append", "--topic", "orders", input="record\n" * 100)
    time.sleep(10)
    cluster.paused.clear()
    cluster.fault("restart" if CONTROL else "resume", "east-4")
    time.sleep(8)
    left = cluster.must("read", "--topic", "orders").count("record") if "orders" in cluster.must("topic", "list") else 0
    print(f"{left} of the new topic's 100 records are left")
    return left < 100


judge(test)
