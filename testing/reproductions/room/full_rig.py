"""A cluster without TLS whose regions nftables can part, and whose nodes may each have a small tmpfs.

It gives the script a network and a mount namespace of its own, so it needs root.
"""

import ctypes
import os
import subprocess
from contextlib import suppress

from cluster_rig import region_of
from node_rig import node_names
from plain_rig import PlainCluster
from script import CLEAN_UPS, PORT

NEW_NET, NEW_MOUNTS = 0x40000000, 0x20000
assert ctypes.CDLL(None).unshare(NEW_NET | NEW_MOUNTS) == 0, "cannot make namespaces"
subprocess.run("mount --make-rprivate / && ip link set lo up", shell=True, check=True)


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)


class FullCluster(PlainCluster):
    listeners = {"http": 100, "kafka": 50}

    def __init__(self, regions, lanes=3, settings="", found=(), tmpfs_mib=0):
        self.tmpfs_mib, self.mounted, self.dialled, rules = tmpfs_mib, set(), {}, ""
        names, free, tables = node_names(regions), iter(range(PORT + 150, PORT + 200)), {}
        for region in regions:
            for n, other in enumerate(names):
                if region_of(other) != region:
                    self.dialled.setdefault(frozenset((region, region_of(other))), []).append(port := next(free))
                    rules += f"tcp dport {port} redirect to :{PORT + n}\n"
                    tables[region] = tables.get(region, "[dial]\n") + f'{other} = "127.0.0.1:{port}"\n'
        if rules:
            nft(f"table ip full {{ chain dial {{ type nat hook output priority -100; {rules} }}\n"
                "chain cut { type filter hook input priority 0; }\n}")
        own = settings if callable(settings) else lambda _: settings
        super().__init__(regions, lanes, lambda name: f"{own(name)}\n{tables.get(region_of(name), '')}", found)

    def prepare(self, node):
        if self.tmpfs_mib and node not in self.mounted:
            self.mounted.add(node)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.tmpfs_mib}m", "tmpfs", self.data(node)], check=True)
            CLEAN_UPS.append(lambda: subprocess.run(["umount", "-l", self.data(node)]))
        return {}

    def split(self, *pairs):
        ports = [port for pair in pairs for port in self.dialled[frozenset(pair)]]
        nft("flush chain ip full cut\n" + "".join(f"add rule ip full cut meta l4proto tcp ct original proto-dst {it} drop\n" for it in ports))

    def heal(self):
        self.split()

    def fill(self, node, leave=0):
        """Another program takes the disk's free space."""
        with open(self.data(node) / "other-program", "ab", buffering=0) as file, suppress(OSError):
            while (free := self.free(node)) > leave:
                file.write(bytes(min(free - leave, 1 << 20)))

    def unfill(self, node):
        (self.data(node) / "other-program").unlink(missing_ok=True)

    def free(self, node):
        return (it := os.statvfs(self.data(node))).f_bavail * it.f_frsize

    def used(self, node):
        total = 0
        for path in self.data(node).iterdir():
            with suppress(OSError):
                total += path.stat().st_blocks * 512
        return total

    def wipe(self, node):
        for path in self.data(node).iterdir():
            path.unlink()

    def brokers(self, region):
        return ",".join(f"127.0.0.1:{self.ports[it] + 50}" for it in self.nodes(region))
