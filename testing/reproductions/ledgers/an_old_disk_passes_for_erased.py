"""An erasure finishes. A node then returns with a disk from before it, and can reach no other node, though clients can reach it.
`status` must not both show it up, and call the erasure finished. In the control it returns with its own disk.
"""

import json
import re
import shutil
import socket
import time
from pathlib import Path

from marks import mark, marked_files
from dev_rig import eventually
from rig import expect, main, started
from script import CONTROL


def case(folder: Path) -> None:
    with started(folder, "--regions", "east", "--nodes", "4", config="", bucket=False) as cluster:
        marks, node = [mark() for _ in range(100)], cluster.folder / "east-2"
        cluster.must("topic", "create", "people", "--shards", 8)
        cluster.must("append", "--topic", "people", input="\n".join(marks))
        cluster.must("fault", "kill", node.name)
        shutil.copytree(node / "data", folder / "old")
        cluster.must("fault", "restart", node.name)
        cluster.healthy()
        cluster.must("erase", "--topic", "people", "--yes", "--wait", 60)
        assert marked_files(folder / "old", marks) and not marked_files(node, marks)

        cluster.must("fault", "kill", node.name)
        if not CONTROL:
            shutil.rmtree(node / "data")
            shutil.move(folder / "old", node / "data")
        config = node / "node.toml"
        settings = config.read_text()
        # A port that is bound, and refuses connections.
        closed = socket.socket()
        closed.bind(("127.0.0.1", 0))
        config.write_text(re.sub(r'(east-[^2]) = ".*"', rf'\1 = "127.0.0.1:{closed.getsockname()[1]}"', settings))
        cluster.must("fault", "restart", node.name)
        for _ in range(20):
            status = json.loads(cluster.run("status", "--json").stdout)
            [own] = [it for it in status["nodes"] if it["name"] == node.name]
            if own["up"] and not status["erasure"]["waits"]:
                expect(not marked_files(node, marks), "the erasure is called finished, and a node that is up has its bytes")
            time.sleep(0.05)
        cluster.must("fault", "kill", node.name)
        config.write_text(settings)
        cluster.must("fault", "restart", node.name)
        cluster.healthy()
        eventually(lambda: not json.loads(cluster.run("status", "--json").stdout)["erasure"]["waits"])
        expect(not marked_files(node, marks), "the node kept the bytes once it could reach the others")


main(case)
