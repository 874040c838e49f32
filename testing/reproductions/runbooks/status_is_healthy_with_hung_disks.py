"""Every disk of an idle region hangs. Each node knows it, and `/healthz` says so, but `status` is healthy. With `control` none hangs.

It needs a C compiler."""
import os
import subprocess
import sys
import time

from deployment_rig import Deployment
from script import main, say, wait_until

HANG = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (access(getenv("HANG"), F_OK) == 0) usleep(20000); }
int fsync(int file) { hang(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { hang(); return syscall(SYS_fdatasync, file); }
"""


def case(folder):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "hang.so"], input=HANG, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(folder / "hang.so"), HANG=str(folder / "hang"))
    cluster = Deployment(folder, {"east": 3}, config='[storage]\ncompact_after = "5s"\n').deploy()
    cluster.must("append", "--shard", 0, input="x\n" * 1000)
    time.sleep(2)  # The next write is the node's own, as it rolls a segment.
    if "control" not in sys.argv:
        (folder / "hang").touch()

    def hung():
        return [it for it in cluster.nodes() if cluster.http(it, "GET", "/healthz")[0] != 200]

    wait_until(lambda: len(hung()) == 3, 60)
    nodes, status = hung(), cluster.status()
    say("hung:", nodes, "healthy:", status["healthy"], status["problems"], status["warnings"])
    cluster.show("append", "--shard", 0, "y", "--timeout", "8s")
    return [f"`status` is healthy while the disks of {nodes} have hung"] if nodes and status["healthy"] else []


main(case)
