"""After the upgrade's rebalance, a Kafka group gets nothing from any partition while its bucket is slow or down.

It reads `orders`, where it is up to date, and the quiet topic `audit`, whose records precede its start and are evicted. It needs no old record.
From 8 s after the upgrade, or at once with `early`, each GET takes $DELAY seconds, 2.5 by default. With `down` it fails, and with `--control` the bucket is well.
With `uncommitted` the group never commits.
"""
import os
import sys
import threading
import time
from itertools import pairwise

from confluent_kafka import Consumer, Producer
from s3_rig import S3, Cluster, is_object, main, say, wait_until


def case(folder):
    s3, new = S3(), os.environ["SENNIT"]
    os.environ["SENNIT"] = os.environ["LAST_RELEASE"]
    config = '[tuning]\nupload_after = "1s"\n[storage]\nlocal_bytes = "4MiB"\ncompact_after = "1s"\n'
    cluster = Cluster(folder, "prod", {"east": 3}, config).found(s3.url("prod"), lanes=2)
    settings = {
        "bootstrap.servers": ",".join(f"127.0.0.1:{port + 2000}" for port in cluster.ports.values()),
        "security.protocol": "SASL_SSL", "ssl.ca.location": str(cluster.home / "authority.pem"), "log_level": 0,
        "sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": cluster.token,
    }
    for topic in "orders", "audit", "filler":
        cluster.must("topic", "create", topic, "--shards", 4)
    producer, arrivals, gets = Producer(settings), [], []
    for number in range(48):
        producer.produce("audit" if number < 16 else "filler", os.urandom(400_000), partition=number % 4)
        assert not producer.flush(30)
        time.sleep(0.2)
    time.sleep(4)

    def work():
        consumer = Consumer({**settings, "group.id": "billing", "enable.auto.commit": "uncommitted" not in sys.argv})
        consumer.subscribe(["orders", "audit"], on_assign=lambda *_: say("assigned"))
        while True:
            for partition in range(4):
                producer.produce("orders", "order", partition=partition)
            if any(not it.error() and it.topic() == "orders" for it in consumer.consume(1000, 0.2)):
                arrivals.append(time.monotonic())

    def hook(request):
        if request.kind != "GET" or not is_object(request.key):
            return False
        gets.append(request.key)
        if "--control" in sys.argv:
            return False
        return request.fail(503, "SlowDown") if "down" in sys.argv else time.sleep(float(os.environ.get("DELAY", "2.5")))

    threading.Thread(target=work, daemon=True).start()
    assert wait_until(lambda: len(arrivals) > 35, 40)
    for process in cluster.processes.values():
        process.terminate()
    for process in cluster.processes.values():
        process.wait()
    os.environ["SENNIT"] = new
    cluster.start()
    cluster.must("status", "--wait", 60)
    say("upgraded")
    time.sleep(0 if "early" in sys.argv else 8)
    s3.hook, began = hook, time.monotonic()
    time.sleep(35)
    times = [began, *(it for it in arrivals if it > began), time.monotonic()]
    pause, start = max((b - a, a - began) for a, b in pairwise(times))
    say(f"longest pause {pause:.1f} s, from {start:.0f} s; last order {times[-1] - arrivals[-1]:.1f} s ago;", len(gets), "GETs; `status` gives", cluster.run("status").returncode)
    s3.hook, count = lambda _: False, len(arrivals)
    say("goes on with a fast bucket:", wait_until(lambda: len(arrivals) > count, 20))
    return [f"the group got no order for {pause:.0f} s"] * (pause > 10)


main(case, seconds=180)
