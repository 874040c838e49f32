"""A node must refuse an HTTP append that a pause held up for 3 s. It doubts only what it reads within 1 s of waking.

One service's callers share a token. While east-1 is paused for 5 s, many send it a read with a long list of shards, and twenty an append.
Those give up, send it again to east-2, and then send a newer value. The bug: east-1 wakes and appends the old values last.
With `--control`, nobody reads.
"""
import os
import signal
import sys
import time

from script import main, say
from secure_rig import SecureCluster

CONTROL = bool({"control", "--control"} & set(sys.argv))
READERS = int(os.environ.get("READERS", "800"))


def case(folder):
    cluster = SecureCluster(folder)
    cluster.must("topic", "create", "prices", "--shards", 1)
    token = cluster.add_token("shop", "--append", "prices", "--read", "prices")

    def request(line, body=""):
        return f"{line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()

    read = request("GET /v1/read?shards=" + ",".join(map(str, range(11000))))
    order = []
    for number in range(READERS):
        for key in [None] + [f"key{number}"] * (number % (READERS // 20) == 0):
            connection = cluster.dial("east-1", 1000)
            began = time.monotonic()
            connection.sendall(read)
            answer = connection.recv(1 << 20)
            order.append((key, connection))
    say(f"one read takes {(time.monotonic() - began) * 1000:.0f} ms:", answer[:15])
    cluster.processes["east-1"].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    for key, connection in order:
        if key or not CONTROL:
            connection.sendall(request("POST /v1/append?shards=prices/0", f"{key}=old") if key else read)
    time.sleep(5)
    for key in [key for key, _ in order if key]:
        for value in ("old", "new"):
            assert cluster.http("east-2", "POST", "/v1/append?shards=prices/0", f"{key}={value}", token=token)[0] == 200
    cluster.processes["east-1"].send_signal(signal.SIGCONT)
    time.sleep(8)
    last = dict(line.split("\t")[-1].split("=") for line in cluster.must("read", "--topic", "prices").splitlines())
    stale = [key for key, value in last.items() if value != "new"]
    return [f"{len(stale)} of {len(last)} keys end with a value from before the pause"] * bool(stale)


main(case, seconds=100)
