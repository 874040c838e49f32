"""The recipe's `status --wait 60` follows `deploy/install` at once, and is healthy before any node has looked at its new files.

With `control` it follows two seconds later."""
import sys
import time

from deployment_rig import Deployment
from script import main


def case(folder):
    cluster = Deployment(folder, {"east": 3}).deploy()
    cluster.must("certificate", "renew", "east-3")
    (cluster.home / "east-3/node.pem").write_text((cluster.home / "east-2/node.pem").read_text())
    cluster.install(*cluster.nodes())
    time.sleep(2 if "control" in sys.argv else 0.3)
    was_healthy = cluster.status("--wait", 3)["healthy"]
    time.sleep(2)
    assert not cluster.status()["healthy"]
    return ["`status --wait` was healthy after east-3 had been given a certificate that it refuses"] * was_healthy


main(case)
