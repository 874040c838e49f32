"""A folder from release 0.5.0 has no `last-node-id`. east-4 is forgotten, and its entry and its folder are deleted.

The bug: `add-node` issues id 4 again, and that node never serves. With `control`, the old node's folder is kept.
$OLD_SENNIT makes the folder if it is set. Otherwise the file is deleted, which is the same.
"""
import os
import shutil

from deployment_rig import Deployment
from script import CONTROL, main, wait_until


def case(folder):
    cluster = Deployment(folder, {"east": 4}, program=os.environ.get("OLD_SENNIT"))
    (cluster.home / "last-node-id").unlink(missing_ok=True)
    cluster.program = os.environ["SENNIT"]
    cluster.deploy().must("admin", "drain", "east-4")
    cluster.stop("east-4")
    cluster.must("admin", "forget", "east-4", "--yes")
    shutil.rmtree(cluster.root / "east-4")
    text = cluster.file.read_text()
    cluster.file.write_text(text[: text.rindex("[[regions.nodes]]")])
    del cluster.ports["east-4"]
    if not CONTROL:
        shutil.rmtree(cluster.home / "east-4")
    node = cluster.add_node("east")
    cluster.install(node)
    cluster.start(node)
    serves = wait_until(lambda: any(it["replicas"] for it in cluster.status()["nodes"] if it["name"] == node), 12)
    cluster.show("status")
    return [] if serves else ["the new node takes no lanes"]


main(case)
