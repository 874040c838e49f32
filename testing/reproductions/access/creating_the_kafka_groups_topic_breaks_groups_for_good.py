"""Before the first Kafka group, a token with `--append all` runs `topic create _kafka.groups --shards 1`.
Either that is refused, or groups work, at the latest after an administrator's repair. The control does not create it."""
import time

from script import CONTROL, main, say
from secure_kafka import Kafka, coordinator
from secure_rig import SecureCluster


def case(folder):
    cluster = SecureCluster(folder)
    cluster.must("topic", "create", "orders", "--shards", 1)
    token = cluster.add_token("loader", "--append", "all")
    if not CONTROL:
        say("create:", cluster.run("topic", "create", "_kafka.groups", "--shards", 1, token=token).returncode)

    def broken():
        groups, deadline = [f"group-{n}" for n in range(16)], time.monotonic() + 15
        def commits(group):
            return Kafka(cluster, coordinator(cluster, group, cluster.token), cluster.token).commit(group, "orders", 0) == 0
        while (groups := [it for it in groups if not commits(it)]) and time.monotonic() < deadline:
            time.sleep(1)
        return groups

    if not broken():
        return []
    for words in ("resize", "_kafka.groups", "--shards", 16), ("create", "_kafka.groups", "--shards", 16), ("delete", "_kafka.groups", "--yes"):
        done = cluster.run("topic", *words)
        say(*words, "->", done.returncode, done.stderr.strip())
        if done.returncode == 0:
            break
    say("status exits with", cluster.run("status").returncode)
    return [f"{len(groups)} of 16 groups cannot commit, and nothing mends that"] if (groups := broken()) else []


main(case)
