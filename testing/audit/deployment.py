"""A cluster that is made by `sennit init` and run as an operator would, for the faults that `sennit dev` does not have."""

import os
import resource
import shutil
import signal
import subprocess
import time
from pathlib import Path

from cluster import BINARY, OLD_BINARY, PORT, Cluster, Stuck


def region_of(node):
    return node.rpartition("-")[0]


def loopback(number):
    """One of this process's own 62,500 addresses, so that audits can run side by side."""
    return f"127.{1 + os.getpid() % 250}.{1 + number // 250}.{1 + number % 250}"


class Deployment(Cluster):
    """`sizes` has each region's count of nodes. With `dials`, which is "addresses" or "names", each node reaches each remote one
    through a proxy of its own, which can be cut and adds no delay. With "names" it looks up every peer, local or remote, by a host name.
    """

    hosts_taken = 0

    def __init__(self, folder, sizes, *options, dials=None, restore=(), config=""):
        super().__init__(folder, *options)
        self.hosts = {f"{region}-{number + 1}": self.new_host() for region, size in sizes.items() for number in range(size)}
        self.dials, self.restore, self.processes = dials, restore, {}
        self.proxies, self.cuts = {}, set()
        self.config, self.founder = config, OLD_BINARY if self.is_upgraded and not restore else BINARY

    @classmethod
    def new_host(cls):
        cls.hosts_taken += 1
        return loopback(cls.hosts_taken)

    def nodes(self, region=None):
        return [node for node in self.hosts if region in (None, region_of(node))]

    def __enter__(self):
        regions = dict.fromkeys(map(region_of, self.hosts))
        sites = [f"{region}=" + ",".join(f"{self.hosts[node]}:{PORT}" for node in self.nodes(region)) for region in regions]
        command = [self.founder, *(["restore", *self.restore] if self.restore else ["init", *self.usual_lanes()]), "--dir", self.folder, *self.options, *sites]
        if (done := subprocess.run(list(map(str, command)), capture_output=True)).returncode != 0:
            raise Stuck(f"{command[1:]}: {done.stderr.decode()}")
        try:
            self.use_adjacent_ports()
            self.configure(self.config)
            if len(self.hosts) == len(regions):
                self.configure("[tuning]\nmin_replicas = 1\n")
            if self.dials:
                self.lay_links()
            for node in self.hosts:
                self.start(node, self.founder)
            if not self.restore:
                self.found()
            if self.founder != BINARY:
                subprocess.run([self.founder, *self.command("status", "--wait", "60")[1:]], capture_output=True, check=True)
                for node in self.hosts:
                    self.fault("stop", node)
                for node in self.hosts:
                    self.start(node)
            self.await_health()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.end(node, signal.SIGKILL)

    def configure(self, text):
        for node in self.hosts:
            with open(self.folder / node / "node.toml", "a") as config:
                config.write(f"\n{text}")

    def found(self, *options):
        deadline = time.monotonic() + 60
        command = [self.founder, *self.command("admin", "found", *options)[1:]]
        while (done := subprocess.run(command, capture_output=True)).returncode != 0:
            if time.monotonic() > deadline:
                raise Stuck(f"admin found: {done.stderr.decode()}")
            time.sleep(0.5)

    def add_node(self, region):
        node = f"{region}-{len(self.nodes(region)) + 1}"
        self.hosts[node] = self.new_host()
        if (done := self.run("add-node", region, f"{self.hosts[node]}:{PORT}")).returncode != 0:
            raise Stuck(f"add-node: {done.stderr.decode()}")
        self.use_adjacent_ports()
        return node

    def start(self, node, binary=None):
        names = {"LD_PRELOAD": str(self.folder / "resolver.so"), "AUDIT_NAMES": str(self.folder / node / "names")}
        with open(self.folder / f"{node}.log", "a") as log:
            command = [binary or BINARY, "node", "--config", self.folder / node / "node.toml"]
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | (names if self.dials == "names" else {}))

    def end(self, node, blow):
        if process := self.processes.pop(node, None):
            process.send_signal(blow)
            process.wait()

    def fault(self, what, *arguments):
        """The words of `sennit fault`, and `lose-route NODE`, after which that node cannot call the other regions."""
        match what, arguments:
            case "kill" | "stop", [node]:
                self.end(node, signal.SIGKILL if what == "kill" else signal.SIGTERM)
            case "pause", [node]:
                self.processes[node].send_signal(signal.SIGSTOP)
                os.waitpid(self.processes[node].pid, os.WUNTRACED)
            case "resume", [node]:
                self.processes[node].send_signal(signal.SIGCONT)
            case "restart", [node, *wipe]:
                self.end(node, signal.SIGKILL)
                if wipe:
                    shutil.rmtree(self.disk(node))
                self.start(node)
            case "split", [a, b]:
                self.cut(self.cuts | {link for link in self.proxies if set(map(region_of, link)) == {a, b}})
            case "lose-route", [node]:
                self.cut(self.cuts | {link for link in self.proxies if link[0] == node})
            case "heal", []:
                self.cut(set())
            case _:
                raise NotImplementedError(what, arguments)

    # Links, each from one node to another.

    def lay_links(self):
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self.proxies = {(a, b): self.new_host() for a in self.hosts for b in self.hosts if region_of(a) != region_of(b)}
        for node in self.hosts:
            peers = {peer: f"{peer}.test" if self.dials == "names" else self.way(node, peer) for peer in self.hosts if peer != node}
            with open(self.folder / node / "node.toml", "a") as config:
                config.write("\n[dial]\n" + "".join(f'{peer} = "{host}:{PORT}"\n' for peer, host in peers.items()))
        if self.dials == "names":
            self.compile("resolver.c", "resolver.so", "-shared", "-fPIC", "-ldl")
            self.resolve()
        self.compile("links.c", "links", "-pthread")
        (states := self.folder / "links.states").write_bytes(bytes(len(self.proxies)))
        ends = [host for (_, peer), proxy in self.proxies.items() for host in (proxy, self.hosts[peer])]
        self.processes["links"] = subprocess.Popen([self.folder / "links", states, str(PORT), *ends])

    def way(self, node, peer):
        return self.proxies.get((node, peer), self.hosts[peer])

    def resolve(self, delay_s=0.0, across_cuts=True):
        """From now on a lookup takes this long. Without `across_cuts`, one across a link that is now cut times out after 5 s."""
        for node in self.hosts:
            (names := self.folder / node / "names").mkdir(exist_ok=True)
            for peer in self.hosts:
                answer = "none 5000000" if (node, peer) in self.cuts and not across_cuts else f"{self.way(node, peer)} {int(delay_s * 1e6)}"
                (names / "new").write_text(answer)
                (names / "new").replace(names / f"{peer}.test")

    def compile(self, source, output, *flags):
        subprocess.run(["cc", "-O2", "-w", Path(__file__).with_name(source), "-o", self.folder / output, *flags], check=True)

    def cut(self, links):
        """From now on, these links are cut and no others."""
        with open(self.folder / "links.states", "r+b", buffering=0) as file:
            states = [(state + (state % 2 != (link in links))) % 256 for state, link in zip(file.read(), self.proxies)]
            os.pwrite(file.fileno(), bytes(states), 0)
        self.cuts = links
