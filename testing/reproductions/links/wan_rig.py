"""A cluster from `sennit init` (TLS and tokens), with a network namespace and an address for each node, and no proxy.

Packets between regions pass through wan.c, which gives each direction a delay, a rate, a drop-tail queue and loss. So TCP is
the kernel's own from end to end. Clients, and the nodes of one region, reach each other directly. It needs root, `ip` and `cc`.
"""
import ctypes
import os
import subprocess
import threading
import time
from pathlib import Path

from cluster_rig import region_of
from node_rig import NodeCluster, node_names
from script import PORT, background, children, folder, wait_until

libc, NEW_NET = ctypes.CDLL(None, use_errno=True), 0x40000000
assert libc.unshare(NEW_NET) == 0, "cannot make a network namespace"


def ip(lines, *prefix):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


class WanCluster(NodeCluster):
    def __init__(self, regions, *flags, config="threads = 1\n", mtu=1500, **link):
        root = Path(folder())
        super().__init__(root / "prod", {node: PORT for node in node_names(regions)})
        self.regions, self.holders, self.link, self.lock = list(regions), {}, link, threading.Lock()
        self.hosts = {it: f"10.{self.regions.index(region_of(it)) + 1}.0.{it.rsplit('-', 1)[1]}" for it in self.ports}
        program = os.environ.get("WAN") or root / "wan"
        if not os.path.exists(program):
            subprocess.run(["cc", "-O2", "-o", program, Path(__file__).with_name("wan.c")], check=True)
        self.wan = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        children.append(self.wan)
        assert self.wan.stdout.readline()
        os.setpriority(os.PRIO_PROCESS, self.wan.pid, -20)  # A network does not wait for the nodes' cores.
        for name, value in {"ip_forward": 1, "conf/all/rp_filter": 0, "conf/default/rp_filter": 0, "conf/wan/rp_filter": 0}.items():
            Path("/proc/sys/net/ipv4", name).write_text(str(value))
        ip(["link set lo up", "addr add 10.0.0.1/32 dev lo", f"link set wan up txqueuelen 10000 mtu {mtu}", "route add default dev wan table 7",
            "rule add pref 10 iif wan lookup main", "rule add pref 11 iif lo lookup main", "rule add pref 30 lookup 7",
            *[f"rule add pref 20 from 10.{n}.0.0/16 to 10.{n}.0.0/16 lookup main" for n in range(1, 5)]])
        for n, (node, host) in enumerate(self.hosts.items()):
            holder = self.holders[node] = subprocess.Popen(["cat"], stdin=subprocess.PIPE, preexec_fn=lambda: libc.unshare(NEW_NET))
            children.append(holder)
            here, there = f"02:00:00:00:01:{n:02x}", f"02:00:00:00:02:{n:02x}"
            ip([f"link add v{n} address {here} mtu {mtu} type veth peer name eth0 address {there} mtu {mtu} netns {holder.pid}", f"link set v{n} up",
                f"route add {host} dev v{n} src 10.0.0.1", f"neigh add {host} lladdr {there} dev v{n}"])
            ip(["link set lo up", f"addr add {host}/32 dev eth0", "link set eth0 up", "route add default via 10.0.0.1 dev eth0 onlink",
                f"neigh add 10.0.0.1 lladdr {here} dev eth0"], "nsenter", "-n", "-t", str(holder.pid))
        self.heal()
        self.init(*flags)
        for node in self.ports:
            file = self.node_folder(node) / "node.toml"
            file.write_text(config + file.read_text())

    @property
    def sites(self):
        return [f"{region}=" + ",".join(f"{self.hosts[it]}:{PORT}" for it in self.nodes(region)) for region in self.regions]

    def prepare(self, node):
        return {"preexec_fn": lambda: libc.setns(os.open(f"/proc/{self.holders[node].pid}/ns/net", os.O_RDONLY), NEW_NET)}

    def deploy(self):
        self.start(*self.nodes())
        self.must("admin", "found", "--bucket", "none")
        return self.healthy(90)

    def tell(self, *words):
        with self.lock:
            print(*words, file=self.wan.stdin, flush=True)
            return self.wan.stdout.readline()

    def shape_one_way(self, one, other, **changes):
        it = {"round_trip_ms": 150, "mbit_s": 0, "queue_ms": 150, "loss": 0, "max_packet": 0, **self.link, **changes}
        ends = [self.regions.index(end) + 1 for end in (one, other)]
        self.tell("link", *ends, it["round_trip_ms"] / 2, it["mbit_s"] * 125_000, it["queue_ms"], it["loss"], it["max_packet"])

    def shape(self, *pairs, **changes):
        """With no pairs, it shapes every link. What it does not name goes back to the cluster's own values."""
        for one, other in pairs or [(a, b) for a in self.regions for b in self.regions if a < b]:
            self.shape_one_way(one, other, **changes)
            self.shape_one_way(other, one, **changes)

    def split(self, *pairs):
        self.shape(*pairs, loss=1)

    def heal(self):
        self.shape()

    def firewall(self, *rules):
        """Replaces the nft rules for packets between regions."""
        text = "flush ruleset\ntable ip t { chain c { type filter hook forward priority 0;\n" + "".join(f"oifname wan {it}\n" for it in rules) + "}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def counts(self):
        """The bytes carried, the packets dropped and the connections begun, over all links."""
        rows = [[int(n) for n in row.split(",")] for row in self.tell("stats").split()]
        return [sum(row[n] for row in rows) for n in (2, 3, 4)]

    def cpu_seconds(self):
        fields = [Path(f"/proc/{self.processes[it].pid}/stat").read_text().split() for it in self.running()]
        return sum(int(it[13]) + int(it[14]) for it in fields) / 100


class Traffic:
    """One region appends a few small entries a second, and another tails them."""

    def __init__(self, cluster, origin, reader, shards, per_s=10, size=100):
        self.sent, self.seen, self.slowest, self.errors, self.size, self.per_s, self.running = [], {}, 0, [], size, per_s, True
        self.origin = origin
        background(self.write, cluster.connect(origin).session(), shards)
        background(self.tail, cluster.connect(reader).session(), shards)

    def write(self, session, shards):
        while self.running:
            began, n = time.monotonic(), len(self.sent)
            try:
                session.append(n % shards, f"{self.origin} {n} ".encode() + os.urandom(self.size))
                self.sent.append(time.monotonic())
            except Exception as error:
                self.errors.append(repr(error))
            self.slowest = max(self.slowest, time.monotonic() - began)
            time.sleep(max(0, began + 1 / self.per_s - time.monotonic()))

    def tail(self, session, shards):
        for entry in session.read(list(range(shards)), follow=True):
            words = bytes(entry.data[:30]).split(b" ")
            if words[0] == self.origin.encode():
                self.seen[int(words[1])] = time.monotonic()

    def lag(self):
        """The age of the oldest acknowledged entry that the reader lacks."""
        return next((time.monotonic() - at for n, at in enumerate(list(self.sent)) if n not in self.seen), 0)


def watch(cluster, traffic, seconds, every=2, until=lambda: False):
    began = time.monotonic()
    while time.monotonic() - began < seconds and not until():
        before, cpu, at = cluster.counts(), cluster.cpu_seconds(), time.monotonic()
        wait_until(until, every)
        took = time.monotonic() - at
        carried, dropped, dials = [(b - a) / max(took, 0.001) for a, b in zip(before, cluster.counts(), strict=False)]
        print(f"  +{time.monotonic() - began:5.1f} s: {carried / 125_000:6.2f} Mbit/s in all, {dropped:6.0f} drops/s, {dials:5.0f} dials/s,",
              f"{(cluster.cpu_seconds() - cpu) / max(took, 0.001):.2f} cores, read", *[f"{len(it.seen)}/{len(it.sent)} (lag {it.lag():.1f} s, append {it.slowest:.2f} s)" for it in traffic], flush=True)
        for it in traffic:
            it.slowest = 0
