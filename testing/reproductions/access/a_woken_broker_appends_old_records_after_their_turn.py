"""A broker must drop a request that a pause held up for 3 s. It doubts only what it reads within 1 s of waking.

One service's clients share a token. While east-1 is paused for 5 s, its consumers each send one fetch, and twenty producers a record.
Those give up, send it again to east-2, and then send a newer value. The bug: east-1 wakes and appends the old values last.
$CONSUMERS is their count. With `--control`, nobody fetches during the pause.
"""
import os
import signal
import struct
import sys
import time

from script import main
from secure_kafka import Kafka, array, batch, record, string
from secure_rig import SecureCluster

CONTROL = bool({"control", "--control"} & set(sys.argv))
CONSUMERS, PARTITIONS = int(os.environ.get("CONSUMERS", "300")), int(os.environ.get("PARTITIONS", "1000"))


def case(folder):
    cluster = SecureCluster(folder)
    cluster.must("topic", "create", "prices", "--shards", 1)
    cluster.must("topic", "create", "wide", "--shards", PARTITIONS)
    token = cluster.add_token("shop", "--append", "prices", "--read", "prices,wide")
    places = array(struct.pack(">iqi", it, 0, 1 << 20) for it in range(PARTITIONS))
    fetch = (1, 4, struct.pack(">iiiib", -1, 0, 1, 1 << 20, 0) + array([string("wide") + places]))
    producers, order = {}, []
    for number in range(CONSUMERS):
        order.append((None, Kafka(cluster, "east-1", token)))
        if number % (CONSUMERS // 20) == 0:
            key = b"key%d" % number
            producers[key] = Kafka(cluster, "east-1", token)
            assert producers[key].produce("prices", batch([record(key + b"=first")])) == 0
            order.append((key, producers[key]))
    order[0][1].call(*fetch)
    cluster.processes["east-1"].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    for key, client in order:
        if key:
            client.begin_produce("prices", batch([record(key + b"=old")]))
        elif not CONTROL:
            client.send(*fetch)
    time.sleep(5)
    other = Kafka(cluster, "east-2", token)
    for key in producers:
        for value in (b"=old", b"=new"):
            assert other.produce("prices", batch([record(key + value)])) == 0
    cluster.processes["east-1"].send_signal(signal.SIGCONT)
    time.sleep(8)
    assert not cluster.dead()
    last = dict(line.split("\t")[-1].split("=") for line in cluster.must("read", "--topic", "prices").splitlines())
    stale = [key for key, value in last.items() if value != "new"]
    return [f"{len(stale)} of {len(last)} keys end with a value from before the pause"] * bool(stale)


main(case, seconds=100)
