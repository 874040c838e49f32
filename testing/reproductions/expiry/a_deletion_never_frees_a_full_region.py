"""A region that one topic has filled never obeys another region's deletion of that topic.

Far's disks are smaller than east's, and `junk` fills them. The operator deletes `junk` in the east. Far must then get room, copy
east's later entries, take appends, and let the name be used again. With `--control`, `junk` is too small to fill far.
"""
import os
import sys
import time

import sennit
from script import main, say, wait_until
from split_rig import SplitCluster


def case(folder):
    cluster = SplitCluster(folder, {"east": 3, "far": 3}, config='[storage]\nmax_bytes = "2GiB"')
    for node in cluster.nodes("far"):
        file = cluster.home / node / "node.toml"
        file.write_text(file.read_text().replace('"2GiB"', '"128MiB"'))
    cluster.deploy()
    client = cluster.connect("east")
    junk, orders, session = client.create_topic("junk", 1, "forever"), client.create_topic("orders", 1, "forever"), client.session()
    for _ in range(200 if "--control" in sys.argv else 1600):
        try:
            session.append(junk, os.urandom(100_000))
        except sennit.Refused:
            break
        time.sleep(0.002)
    time.sleep(2)
    cluster.show("topic", "delete", "junk", "--yes", "--force", "--region", "east")
    session.append(orders, "later")

    def has_caught_up():
        return "later" in cluster.run("read", "--topic", "orders", "--region", "far", "--timeout", "3s").stdout

    is_freed = wait_until(has_caught_up, 60)
    say("far has east's later entry:", is_freed)
    cluster.show("append", "--topic", "orders", "--region", "far", "--timeout", "3s", "x")
    if not is_freed:
        print(cluster.run("status").stdout)
        cluster.show("--region", "east", "topic", "create", "junk", "--shards", 1, "--timeout", "3s")
        cluster.show("topic", "delete", "junk", "--yes", "--force", "--region", "far")
        say("after deleting it in far too:", wait_until(has_caught_up, 40))
    return ["far is still full and behind, 60 s after the deletion"] * (not is_freed)


main(case)
