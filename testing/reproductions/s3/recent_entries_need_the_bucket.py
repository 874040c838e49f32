"""While the bucket is down, callers who want only the newest entries, which every disk has, get nothing.

The region has evicted its old history. Its credentials expire, and its nodes are restarted in turn, as an operator would try.
A plain tail goes on. `control` has no outage.
"""
import os
import threading
import time

from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import CONTROL, main, say, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.


def case(folder):
    from confluent_kafka import Consumer

    s3 = S3()
    config = '[tuning]\nupload_after = "1s"\n[storage]\nlocal_bytes = "4MiB"\ncompact_after = "1s"\n'
    old = S3Cluster(folder, "old", {"east": 3}, config).found(s3.url("old"))
    client = old.connect(timeout=15)
    orders, got = client.create_topic("orders", 4), {"a plain tail": 0, "a running native group": 0, "a running Kafka group": 0}
    kafka = {"bootstrap.servers": ",".join(f"127.0.0.1:{port + 2000}" for port in old.ports.values()), "log_level": 0,
             "security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": old.token,
             "ssl.ca.location": str(old.home / "authority.pem"), "group.id": "billing", "session.timeout.ms": 10000}

    def write():
        while True:
            client.session().append(orders, "order")
            time.sleep(pause)

    def tail():
        for _ in client.session().read(orders, follow=True):
            got["a plain tail"] += 1

    def native():
        member = client.session().join_group("native", orders)
        while True:
            got["a running native group"] += len(member.batch())
            member.commit()

    def consume():
        consumer = Consumer(kafka)
        consumer.subscribe(["orders"])
        while True:
            got["a running Kafka group"] += sum(not it.error() for it in consumer.consume(100, 0.2))

    pause = 0.002
    for work in (write, tail, native, consume):
        threading.Thread(target=work, daemon=True).start()
    time.sleep(12)
    pause = 0.2
    for n in range(48):
        client.session().append(n % 4, os.urandom(250_000))
        time.sleep(0.25)
    time.sleep(4)
    assert all(got.values()), got
    s3.hook = lambda it: not CONTROL and it.fail(403, "ExpiredToken")
    for node, process in list(old.processes.items()):
        process.terminate()
        process.wait()
        old.start(node)
        old.must("status", "--wait", 60)
    time.sleep(30)
    before, faults = dict(got), []
    for words in (("read", "--topic", "orders", "--last", 3), ("read", "--topic", "orders", "--from", "2s ago"),
                  ("group", "describe", "native")):
        done = old.run(*words, "--timeout", "15s")
        say(*words, "->", done.returncode, done.stdout.count("\n"), "lines", done.stderr.strip()[-100:])
        faults += [" ".join(map(str, words)) + " fails"] * bool(done.returncode)
    time.sleep(20)
    say({name: got[name] - before[name] for name in got})
    faults += [f"{name} gets nothing" for name in got if got[name] == before[name]]
    s3.hook, before = lambda _: False, dict(got)
    say("all go on after the repair:", wait_until(lambda: all(got[it] > before[it] for it in got), 60, every=0.3))
    return faults


main(case, seconds=400)
