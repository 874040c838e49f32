"""A token that may append to one topic sends malformed batches of under 16 MiB, one at a time, and does not read the refusals.
The node has 3 GiB, and must stay up. The control's batches are as long, and are malformed in another way."""
import time

from script import CONTROL, main, say
from secure_rig import SecureCluster


def case(folder):
    cluster = SecureCluster(folder, memory_mib=3072)
    cluster.must("topic", "create", "orders", "--shards", 1)
    token = cluster.add_token("shop", "--append", "orders")
    body = (b'[?' if CONTROL else b'["') + b"\x7f" * 16_000_000 + b'"]'
    head = f"POST /v1/append/batch?topic=orders HTTP/1.1\r\nHost: east-1\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n"
    connections = []
    for sent in range(1, 41):
        try:
            connections.append(cluster.dial("east-1", 1000))
            connections[-1].sendall(head.encode() + body)
            answer = connections[-1].recv(300)
        except OSError as error:
            say(error)
            answer = b""
        if sent % 5 == 1:
            counted = [it for it in str(cluster.http("east-1", "GET", "/metrics")[1]).splitlines() if "pool_used" in it and "http_body" in it]
            say(sent, answer.split(b"\r\n")[:3], cluster.memory("east-1"), "MiB", counted)
        time.sleep(0.1)
        if cluster.dead():
            return [f"{sent} refused requests ran {cluster.dead()} out of memory"]
    return []


main(case)
