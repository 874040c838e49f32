"""In a region with a retention, a token with `--append all` and no `--trim` runs `topic create _kafka.groups --shards 16`.
A group commits, and pauses for longer than that retention. Its coordinator restarts. The commit must still be there,
as groups are kept for 30 days. The control does not create the topic."""
import time

from script import CONTROL, main, say
from secure_kafka import Kafka, coordinator
from secure_rig import SecureCluster


def case(folder):
    cluster = SecureCluster(folder, flags=("--lanes", 4, "--shards", 16, "--retain-age", "5s"))
    cluster.must("topic", "create", "orders", "--shards", 1, "--retain", "forever")
    cluster.must("append", "--topic", "orders", "x")
    token = cluster.add_token("loader", "--append", "all")
    if not CONTROL:
        say("create:", cluster.run("topic", "create", "_kafka.groups", "--shards", 16, token=token).returncode)
    node = coordinator(cluster, "billing", cluster.token)
    assert Kafka(cluster, node, cluster.token).commit("billing", "orders", 1) == 0
    assert Kafka(cluster, node, cluster.token).committed("billing", "orders") == (1, "", 0)
    for _ in range(30):
        cluster.must("append", "--shard", 0, "other traffic")
        time.sleep(1)
    assert cluster.run("read", "--shard", 0).returncode == 1, "the region's retention has dropped nothing"
    cluster.processes[node].terminate()
    cluster.processes[node].wait(30)
    cluster.start(node)
    cluster.must("status", "--wait", 60)
    for _ in range(30):
        offset, _, error = Kafka(cluster, node, cluster.token).committed("billing", "orders")
        if error == 0:
            return [] if offset == 1 else [f"the acknowledged commit of offset 1 is now {offset}, with no error"]
        time.sleep(1)
    raise TimeoutError("the group's offsets could not be fetched")


main(case)
