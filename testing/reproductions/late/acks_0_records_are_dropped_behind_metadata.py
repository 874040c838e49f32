"""A producer with acks=0 sends 5 records, a Metadata request and 5 more, and ends its side cleanly. There is no fault.

With `pause`, it does not hang up. Its broker was paused for 4 s under an earlier record, 15 s before.
`control` sends no Metadata request.
"""
import socket
import sys
import time

from http_rig import ok, run
from kafka_wire import array, connect, frame, produce, string


def check(cluster):
    node = cluster.endpoints()[0]
    ok(node, "PUT", "/v1/topics/clicks", shards=1)
    producer = connect(cluster.endpoints(port="kafka")[2])
    if "pause" in sys.argv:
        producer.sendall(produce("clicks", "early", 0))
        time.sleep(1)
        cluster.cli("fault", "pause", "east-3")
        producer.sendall(produce("clicks", "early", 0))
        time.sleep(4)
        cluster.cli("fault", "resume", "east-3")
        time.sleep(15)
        cluster.cli("status", "--wait", "60")
    metadata = b"" if "control" in sys.argv else frame(3, 1, array(string("clicks")))
    records = produce("clicks", "click", 0) * 5
    producer.sendall(records + metadata + records)
    if "pause" not in sys.argv:
        producer.shutdown(socket.SHUT_WR)
    time.sleep(3)
    count = [entry["data"] for entry in ok(node, "GET", "/v1/read", topic="clicks")["entries"]].count("click")
    print(count, "of 10 records were appended")
    return count != 10


run(check, flags=["--lanes", "4"])
