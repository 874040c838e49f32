"""A cluster file that swaps two other regions must be refused before it can do harm (BUG-3601; promises 121 and 132).

Far is lost. The operator's file lists far before central, and they run `admin retire far --accept-loss --yes`. The bug: the command
fails, but the order has gone out, and east has retired central for good. With `control`, the file is right.
With `gentle`, far is running, and there is no `--accept-loss`.
"""
import re
import sys
import time

from deployment_rig import Deployment
from script import CONTROL, main


def case(folder):
    cluster = Deployment(folder, {"east": 3, "central": 3, "far": 3}).deploy()
    top, east, central, far = re.split(r"(?m)^(?=\[\[regions\]\])", cluster.file.read_text())
    file = cluster.home / "operator.toml"
    file.write_text("\n".join([top, east, central, far] if CONTROL else [top, east, far, central]))
    is_gentle = "gentle" in sys.argv
    if not is_gentle:
        cluster.kill(*cluster.nodes("far"))
    cluster.show("admin", "retire", "far", "--yes", "--timeout", "5s", *["--accept-loss"] * (not is_gentle), file=file)
    time.sleep(3)
    faults = ["central is retired"] * ("central is retired" in cluster.run("status").stdout)
    append = cluster.show("append", "--region", "central", "--shard", 0, "--timeout", "3s", "x")
    return faults + ["central takes no appends"] * bool(append.returncode)


main(case)
