"""A broker must drop a request that a pause held up for 3 s. A busy thread passes one to another, whose own stall has ended.

While east-1 is paused for 5 s, a service's consumers each ask for metadata, and 200 producers each send a record. The producers
give up, send it again to east-2, and then send a newer value. The bug: east-1 wakes and appends some old values last.
With `--fetch`, the consumers fetch instead. $CONSUMERS is their count. With `--control`, they send nothing during the pause.
"""
import os
import signal
import struct
import sys
import time

from script import main, say
from secure_kafka import Kafka, array, batch, record, string
from secure_rig import SecureCluster

CONTROL = bool({"control", "--control"} & set(sys.argv))
CONSUMERS, TOPICS = int(os.environ.get("CONSUMERS", "600")), int(os.environ.get("TOPICS", "24"))


def case(folder):
    cluster, wide = SecureCluster(folder), [f"wide{n}" for n in range(TOPICS)]
    cluster.must("topic", "create", "prices", "--shards", 1)
    for name in wide:
        cluster.must("topic", "create", name, "--shards", 1000)
    token = cluster.add_token("shop", "--append", "prices", "--read", ",".join(["prices", *wide]))
    request = (3, 1, array(map(string, wide)))
    if "--fetch" in sys.argv:
        places = array(struct.pack(">iqi", it, 0, 1 << 20) for it in range(1000))
        request = (1, 4, struct.pack(">iiiib", -1, 0, 1, 1 << 20, 0) + array([string(wide[0]) + places]))
    keys, order = [], []
    for number in range(CONSUMERS):
        order.append((None, Kafka(cluster, "east-1", token)))
        if number % (CONSUMERS // 200) == 0:
            keys.append(b"key%d" % number)
            order.append((keys[-1], Kafka(cluster, "east-1", token)))
            assert order[-1][1].produce("prices", batch([record(keys[-1] + b"=first")])) == 0
    order[0][1].call(*request)
    cluster.processes["east-1"].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    for key, client in order:
        if key:
            client.begin_produce("prices", batch([record(key + b"=old")]))
        elif not CONTROL:
            client.send(*request)
    time.sleep(5)
    other = Kafka(cluster, "east-2", token)
    for key in keys:
        for value in (b"=old", b"=new"):
            assert other.produce("prices", batch([record(key + value)])) == 0
    cluster.processes["east-1"].send_signal(signal.SIGCONT)
    say("woken")
    [client for key, client in order if key][-1].finish_produce()
    say("the last producer has its answer")
    time.sleep(4)
    assert not cluster.dead()
    last = dict(line.split("\t")[-1].split("=") for line in cluster.must("read", "--topic", "prices").splitlines())
    stale = [key for key, value in last.items() if value != "new"]
    return [f"{len(stale)} of {len(last)} keys end with a value from before the pause"] * bool(stale)


main(case, seconds=100)
