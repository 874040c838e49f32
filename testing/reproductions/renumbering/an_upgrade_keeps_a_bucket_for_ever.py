"""Under the release at $RELEASE_0_5, an operator gave `_kafka.groups` the region's retention, so that the bucket keeps no more than that.
After the upgrade the topic is kept for ever, with no warning, and the bucket deletes nothing.

With `control`, there is no such topic.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from kafka_rig import KafkaCluster, eventually
from script import BINARY, CONTROL, folder, judge, within


def test():
    bucket = Path(folder())
    cluster = KafkaCluster("--bucket", bucket, "--retain-age", "15s", regions="east", nodes=1, lanes=1, program=os.environ["RELEASE_0_5"])
    if not CONTROL:
        kafka = cluster.kafka()
        kafka.committed("billing")
        cluster.must("topic", "set-retention", "_kafka.groups", "default")
    cluster.close()
    cluster.program = BINARY
    [config] = Path(cluster.dir).rglob("node.toml")
    text = config.read_text()
    text += "" if "[tuning]" in text else "\n[tuning]\n"
    config.write_text(text.replace("[tuning]", '[tuning]\nupload_after = "1s"'))
    log = Path(cluster.top, "again.log")
    cluster.process = subprocess.Popen([BINARY, "dev", "--dir", cluster.dir], stdout=log.open("w"), stderr=subprocess.STDOUT)
    eventually(lambda: "Ready" in log.read_text())

    def large_objects():
        cluster.must("append", "--shard", 0, "more")
        time.sleep(0.3)
        return subprocess.run(["find", bucket, "-type", "f", "-size", "+100k"], check=False, capture_output=True).stdout

    cluster.must("append", "--shard", 0, input=os.urandom(300_000).hex())
    eventually(large_objects, 20)
    began = time.monotonic()
    is_freed = within(35, lambda: not large_objects())
    print(f"the expired object is gone: {is_freed}, after {time.monotonic() - began:.0f} s")
    print(cluster.must("topic", "list"), "warnings:", json.loads(cluster.must("status", "--json"))["warnings"])
    return not is_freed and (CONTROL or '"forever"' in cluster.must("topic", "describe", "_kafka.groups", "--json"))


judge(test)
