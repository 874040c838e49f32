"""An erasure finishes. A node then returns with a disk from before it, and can reach no other node, though clients can reach it.
`status` must not both show it up, and call the erasure finished. In the control it can reach the others, and is given time.
"""

import json
import re
import shutil
import time
from pathlib import Path

from marks import mark, marked_files
from rig import CONTROL, expect, main, say, started


def case(folder: Path) -> None:
    with started(folder, "--regions", "east", "--nodes", "4", config="", bucket=False) as cluster:
        marks, node = [mark() for _ in range(100)], cluster.folder / "east-2"
        cluster.run("topic", "create", "people", "--shards", 8)
        cluster.run("append", "--topic", "people", stdin="\n".join(marks))
        cluster.run("fault", "kill", node.name)
        shutil.copytree(node / "data", folder / "old")
        cluster.run("fault", "restart", node.name)
        cluster.wait_until_healthy()
        cluster.run("erase", "--topic", "people", "--yes", "--wait", 60)
        assert marked_files(folder / "old", marks) and not marked_files(node, marks)

        cluster.run("fault", "kill", node.name)
        shutil.rmtree(node / "data")
        shutil.move(folder / "old", node / "data")
        if not CONTROL:
            config = node / "node.toml"
            config.write_text(re.sub(r'(east-[^2]) = ".*"', r'\1 = "127.0.0.1:1"', config.read_text()))
        cluster.run("fault", "restart", node.name)
        for _ in range(20):
            status = json.loads(cluster.attempt("status", "--json").stdout)
            [own] = [it for it in status["nodes"] if it["name"] == node.name]
            say(own.get("pid"), status["erasure"]["waits"], list(marked_files(node, marks)))
            time.sleep(0.05)
        say(cluster.attempt("status").stdout)


main(case)
