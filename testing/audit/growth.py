"""Runs one of the audit's loads on a cluster whose lanes split at the moments of its faults.

Usage: SENNIT_BINARY=... python growth.py crowd|raises|kafka_clients|expiries|main ARGUMENTS...

The arguments are that script's. Unless a scenario says otherwise, each region has three nodes.
"""

import runpy
import subprocess
import sys
import time
from pathlib import Path
from random import Random

from cluster import Cluster, Stuck

FOUNDING, MOST = 2, 8


def grow_among_faults(random: Random) -> None:
    plain_init, plain_fault, plain_health, plain_exit = Cluster.__init__, Cluster.fault, Cluster.await_health, Cluster.__exit__
    orders: list[subprocess.Popen[bytes]] = []
    wanted, began = [FOUNDING], [float("inf")]

    def init(self: Cluster, folder: Path, *options: object) -> None:
        if type(self).__name__ != "Deployment":
            at = options.index("--lanes") if "--lanes" in options else len(options)
            options = (*options[:at], *options[at + 2:], "--lanes", str(FOUNDING), *["--nodes", "3"] * ("--nodes" not in options))
        plain_init(self, folder, *options)

    def fault(self: Cluster, what: str, *arguments: str) -> None:
        # The first faults only set the cluster up.
        began[0] = min(began[0], time.monotonic())
        is_due = not orders and time.monotonic() > began[0] + 8 and wanted[0] < MOST
        if is_due and what in ("kill", "pause", "split", "isolate", "stop", "slow-disk"):
            wanted[0] = min(MOST, wanted[0] + random.choice([1, 1, 2]))
            print(f"  growing to {wanted[0]} lanes at {time.strftime('%T')}, before: {what}", *arguments, flush=True)
            command = self.command("admin", "grow", "--lanes", wanted[0], "--yes", "--region", random.choice(["east", "far"]))
            orders.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
            time.sleep(random.choice([0.05, 0.2, 0.5, 1, 1.5]))
        plain_fault(self, what, *arguments)

    def await_health(self: Cluster) -> None:
        plain_health(self)
        while orders:
            order = orders.pop()
            try:
                said = order.communicate(timeout=90)[0].decode()
            except subprocess.TimeoutExpired:
                order.kill()
                raise Stuck(f"`admin grow` still waits in a healthy cluster: {order.communicate()[0].decode()}") from None
            if order.returncode != 0:
                print("  `admin grow` failed:", said.strip(), flush=True)

    def leave(self: Cluster, *error: object) -> None:
        for order in orders:
            order.kill()
        plain_exit(self, *error)

    Cluster.__init__, Cluster.fault, Cluster.await_health, Cluster.__exit__ = init, fault, await_health, leave


if __name__ == "__main__":
    grow_among_faults(Random(" ".join(sys.argv[1:])))
    sys.argv = [str(Path(__file__).with_name(f"{sys.argv[1]}.py")), *sys.argv[2:]]
    runpy.run_path(sys.argv[0], run_name="__main__")
