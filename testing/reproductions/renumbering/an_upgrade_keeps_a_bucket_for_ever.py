"""Under the release at $RELEASE_0_5, an operator gave `_kafka.groups` the region's retention, so that the bucket keeps no more than that.
After the upgrade the topic is kept for ever, with no warning, and the bucket deletes nothing.

With `control`, there is no such topic.
"""

import json
import os
import subprocess
import time
from pathlib import Path

import kafka_rig
from kafka_rig import BINARY, CONTROL, Cluster, eventually, folder, main, within


def test():
    kafka_rig.BINARY, bucket = os.environ["RELEASE_0_5"], Path(folder())
    cluster = Cluster("--bucket", bucket, "--retain-age", "15s", regions="east", nodes=1, lanes=1)
    if not CONTROL:
        kafka = cluster.kafka()
        kafka.committed("billing")
        cluster.run("topic", "set-retention", "_kafka.groups", "default")
    cluster.close()
    kafka_rig.BINARY = BINARY
    [config] = Path(cluster.dir).rglob("node.toml")
    text = config.read_text()
    text += "" if "[tuning]" in text else "\n[tuning]\n"
    config.write_text(text.replace("[tuning]", '[tuning]\nupload_after = "1s"'))
    log = Path(cluster.top, "again.log")
    cluster.process = subprocess.Popen([BINARY, "dev", "--dir", cluster.dir], stdout=log.open("w"), stderr=subprocess.STDOUT)
    eventually(lambda: "Ready" in log.read_text())

    def large_objects():
        cluster.run("append", "--shard", 0, "more")
        time.sleep(0.3)
        return subprocess.run(["find", bucket, "-type", "f", "-size", "+100k"], check=False, capture_output=True).stdout

    cluster.run("append", "--shard", 0, input=os.urandom(300_000).hex())
    eventually(large_objects, 20)
    began = time.monotonic()
    is_freed = within(35, lambda: not large_objects())
    print(f"the expired object is gone: {is_freed}, after {time.monotonic() - began:.0f} s")
    print(cluster.run("topic", "list"), "warnings:", json.loads(cluster.run("status", "--json"))["warnings"])
    return not is_freed and (CONTROL or '"forever"' in cluster.run("topic", "describe", "_kafka.groups", "--json"))


main(test)
