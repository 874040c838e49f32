"""A real cluster on loopback, made and run as docs/OPERATIONS.md says, with a folder for each machine.

$SENNIT is the program and $PORT the first port. A case exits with 1 if it shows a fault, 0 if not, and 2 if its set-up failed.
"""
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.path.append(os.path.dirname(os.path.dirname(os.path.realpath(__file__))))
from one_copy import accept_one_copy  # noqa: E402

CONTROL = "control" in sys.argv[1:]
children, began = [], time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - began:6.1f}]", *words, flush=True)


def region_of(node):
    return node.rsplit("-", 1)[0]


def background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def wait_until(is_done, seconds):
    deadline = time.monotonic() + seconds
    while not is_done():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


RELAY = """
import asyncio, json, sys
async def main():
    cut, writers, loop = set(), {}, asyncio.get_running_loop()
    rate, free_at = 0, 0
    async def pipe(reader, writer):
        nonlocal free_at
        try:
            while data := await reader.read(1 << 15):
                if rate and len(data) > 4096:
                    free_at = max(free_at, loop.time() - 0.01) + len(data) / rate
                    await asyncio.sleep(free_at - loop.time())
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()
    def serve(pair, port):
        async def handle(reader, writer):
            try:
                if pair in cut:
                    raise OSError
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                await asyncio.sleep(0.5)
                return writer.close()
            if pair in cut:
                return writer.close(), far_writer.close()
            writers.setdefault(pair, set()).update((writer, far_writer))
            await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))
            writers[pair] -= {writer, far_writer}
        return handle
    while line := await loop.run_in_executor(None, sys.stdin.readline):
        order, *rest = json.loads(line)
        if order == "listen":
            await asyncio.start_server(serve(tuple(rest[0]), rest[3]), rest[1], rest[2], reuse_address=True)
        elif order == "rate":
            rate = rest[0]
        else:
            cut = set(map(tuple, rest[0]))
            for pair in cut:
                for writer in writers.get(pair, ()):
                    writer.transport.abort()
        print(flush=True)
asyncio.run(main())
"""


class Cluster:
    """With `relayed`, each node dials the others through a relay, so that `cut` can part them."""

    def __init__(self, folder, regions, flags=("--lanes", 4, "--shards", 16), program=None, config="", relayed=False, spare=()):
        self.first_port, self.relay, self.relayed, self.listening, self.planned = int(os.environ["PORT"]), None, relayed, set(), {}
        if relayed:
            self.relay = subprocess.Popen(os.environ.get("RELAY") or [sys.executable, "-c", RELAY], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
            children.append(self.relay)
        for node in [f"{region}-{n + 1}" for region, count in regions.items() for n in range(count)] + list(spare):
            self.planned[node] = self.first_port + len(self.planned)
        self.program = program or os.environ["SENNIT"]
        self.root, self.prod, self.config = Path(folder), Path(folder, "prod"), config
        self.file, self.ports, self.processes = self.prod / "cluster.toml", {}, {}
        sites = [f"{region}=" + ",".join(self.site(f"{region}-{n + 1}") for n in range(count)) for region, count in regions.items()]
        subprocess.run([self.program, "init", "--dir", self.prod, *map(str, flags), *sites], check=True, capture_output=True)
        self.token = (self.prod / "admin.token").read_text().strip()

    def site(self, node):
        self.ports[node] = self.planned.setdefault(node, self.first_port + len(self.planned))
        return f"127.0.0.1:{self.ports[node]}"

    def tell_relay(self, *order):
        print(json.dumps(order), file=self.relay.stdin, flush=True)
        assert self.relay.stdout.readline(), "the relay has stopped"

    def dial_table(self, node):
        lines = []
        for other, port in self.planned.items():
            if other != node and (self.relayed == "all" or self.relayed and region_of(other) != region_of(node)):
                host = f"127.1.0.{self.planned[node] - self.first_port + 1}"
                if (node, other) not in self.listening:
                    self.listening.add((node, other))
                    self.tell_relay("listen", (node, other), host, port + 100, port)
                lines.append(f'{other} = "{host}:{port + 100}"')
        return "\n[dial]\n" + "\n".join(lines) + "\n" if lines else ""

    def limit_links(self, bytes_per_second):
        """The relayed links share this rate, and small packets skip the queue. Zero removes the limit."""
        self.tell_relay("rate", bytes_per_second)

    def add_region(self, region, old_nodes):
        """The recipe of OPERATIONS.md, "A lost region", up to `admin found`."""
        before = shutil.copy(self.file, self.prod / "before.toml")
        nodes = [self.add_node(region) for _ in range(3)]
        self.install(*nodes)
        self.start(*nodes)
        self.roll(old_nodes, file=before)
        self.must("admin", "found", "--region", region)

    def cut(self, *pairs):
        """Cuts just these links. Each end is a node, a region or "*". With none, it heals all."""
        def named(name):
            return [it for it in self.planned if name in (it, region_of(it), "*")]
        links = [(a, b) for one, other in pairs for a in named(one) for b in named(other) if b not in named(one)]
        self.tell_relay("cut", links + [it[::-1] for it in links])

    def nodes(self, region=None):
        return [it for it in self.ports if region in (None, it.rsplit("-", 1)[0])]

    def running(self, region=None):
        return [it for it in self.nodes(region) if it in self.processes and self.processes[it].poll() is None]

    def add_node(self, region):
        node = f"{region}-{len(self.nodes(region)) + 1}"
        self.must("add-node", region, self.site(node))
        return node

    def install(self, *nodes):
        """What deploy/install does."""
        for node in nodes:
            (self.root / node / "node").mkdir(parents=True, exist_ok=True)
            files = [(self.prod / it, self.root / node / it) for it in ("cluster.toml", "authority.pem", "tokens.toml")]
            files += [(self.prod / node / it, self.root / node / "node" / it) for it in ("node.pem", "node.key", "node.toml")]
            for source, target in files:
                Path(f"{target}.new").write_text(source.read_text() + ("\n" + self.config + self.dial_table(node) if source.name == "node.toml" else ""))
                os.rename(f"{target}.new", target)

    def data(self, node):
        return self.root / node / "node" / "data"

    def log(self, node):
        return self.root / f"{node}.log"

    def start(self, *nodes, program=None):
        for node in nodes:
            with open(self.log(node), "ab") as log:
                command = [program or self.program, "node", "--config", self.root / node / "node" / "node.toml"]
                accept_one_copy(command[-1])
                self.processes[node] = subprocess.Popen(command, stderr=log, stdout=log)
                children.append(self.processes[node])

    def send(self, how, *nodes):
        for node in nodes:
            self.processes[node].send_signal(how)

    def stop(self, *nodes, how=signal.SIGTERM):
        self.send(how, *nodes)
        for node in nodes:
            self.processes[node].wait(20)

    def kill(self, *nodes):
        self.stop(*nodes, how=signal.SIGKILL)

    def deploy(self):
        self.install(*self.nodes())
        self.start(*self.nodes())
        self.must("admin", "found")
        self.must("status", "--wait", 60)
        return self

    def roll(self, nodes, file=None, wait=60):
        for node in nodes:
            self.install(node)
            self.stop(node)
            self.start(node)
            self.must("status", "--wait", wait, "--excuse-differing-files", file=file)

    def command(self, *words, program=None, file=None, token=None):
        return [program or self.program, "--cluster", str(file or self.file), "--token", token or self.token, *map(str, words)]

    def run(self, *words, program=None, file=None, token=None, timeout=130, **options):
        command = self.command(*words, program=program, file=file, token=token)
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)

    def spawn(self, *words, **options):
        children.append(subprocess.Popen(self.command(*words), text=True, **{"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, **options}))
        return children[-1]

    def must(self, *words, **options):
        done = self.run(*words, **options)
        assert done.returncode == 0, f"{words} gave {done.returncode}: {done.stdout[-2500:]}{done.stderr[-700:]}"
        return done.stdout

    def show(self, *words, **options):
        done = self.run(*words, **options)
        say("sennit", *words, "->", done.returncode, done.stdout.strip()[-600:], done.stderr.strip()[-500:])
        return done

    def status(self, *words, **options):
        return json.loads(self.run("status", "--json", *words, **options).stdout)

    def connect(self, region, **options):
        import sennit

        return sennit.connect(str(self.file), region=region, **{"token": self.token, **options})

    def https(self, node, timeout=15):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.load_verify_locations(self.prod / "authority.pem")
        return http.client.HTTPSConnection("127.0.0.1", self.ports[node] + 1000, context=tls, timeout=timeout)

    def http(self, to, method, path, body=None, headers={}, token=None):  # noqa: B006
        connection = self.https(to) if isinstance(to, str) else to
        connection.request(method, path, body, {"Authorization": f"Bearer {token or self.token}", **headers})
        response = connection.getresponse()
        text = response.read()
        return response.status, json.loads(text) if text[:1] in (b"{", b"[") else text.decode(errors="replace")

    def set_in_file(self, name, value):
        text = re.sub(rf"(?m)^{name} = .*\n", "", self.file.read_text())
        self.file.write_text(f"{name} = {value}\n{text}")

    def panics(self):
        return [f"{node}: {it}" for node in self.processes for it in re.findall(r".*panick.*\n.*", self.log(node).read_text(errors="replace"))]


class Biller:
    """A member of the group `billing`, which commits the numbers of each batch of `orders` to `invoices`."""

    def __init__(self, cluster, region):
        self.client, self.done, self.is_stopped = cluster.connect(region, connect_timeout=30), [], False
        self.thread = background(self.work)

    def work(self):
        import sennit

        while not self.is_stopped:
            try:
                orders, invoices = self.client.topic("orders"), self.client.topic("invoices")
                with self.client.session().join_group("billing", orders) as member:
                    while not self.is_stopped:
                        try:
                            batch = [it.data.decode() for it in member.batch(timeout=0.3)]
                        except TimeoutError:
                            continue
                        member.commit_with(invoices, " ".join(batch))
                        self.done += batch
            except sennit.SennitError:
                time.sleep(0.3)

    def stop(self):
        self.is_stopped = True
        self.thread.join(40)


def invoiced_twice(cluster, region, orders):
    """The faults among the invoices of orders 0 up to `orders`."""
    client, regions = cluster.connect(region), {}
    for invoice in client.session().read(client.topic("invoices")):
        for order in invoice.data.split():
            regions.setdefault(int(order), []).append(invoice.origin)
    twice, missing = {it: by for it, by in regions.items() if len(by) > 1}, set(range(orders)) - set(regions)
    say(orders, "orders;", len(twice), "have several invoices, and", len(missing), "have none")
    faults = [f"{len(twice)} of {orders} orders were invoiced twice, such as {min(twice.items())}"] if twice else []
    return faults + [f"{len(missing)} orders have no invoice"] * bool(missing)


def main(case, seconds=280):
    """Runs `case(folder)`, which returns a list of faults."""
    folder = Path(tempfile.mkdtemp(prefix="sennit-case-"))

    def give_up(*_):
        raise KeyboardInterrupt("out of time, or told to stop")

    signal.signal(signal.SIGALRM, give_up)
    signal.signal(signal.SIGTERM, give_up)
    signal.alarm(seconds)
    try:
        faults = case(folder)
        status, finding = (1, "FAIL: " + "; ".join(faults)) if faults else (0, "PASS")
    except BaseException as error:
        traceback.print_exc(file=sys.stdout)
        status, finding = 2, f"SET-UP FAILED: {error!r}"[:300]
    signal.alarm(0)
    threading.excepthook = lambda _: None
    for child in children:
        child.kill()
        child.wait()
    if status and os.environ.get("KEEP"):
        print("kept", folder)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    print(finding, flush=True)
    os._exit(status)
