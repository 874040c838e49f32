"""Real clusters on loopback, with a folder for a bucket and a relay between each two regions.

$SENNIT is the program and $PORT the first port. A case exits with 1 if it shows a fault, 0 if not, and 2 if its set-up failed.
"""
import itertools
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.path.append(os.path.dirname(os.path.dirname(os.path.realpath(__file__))))
from one_copy import accept_one_copy  # noqa: E402

CONTROL = "control" in sys.argv[1:]
children, began, offsets = [], time.monotonic(), itertools.cycle(range(200))

RELAY = """
import asyncio, sys
async def pipe(reader, writer):
    try:
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()
async def main():
    for pair in sys.argv[1:]:
        listen, target = map(int, pair.split(":"))
        async def serve(reader, writer, target=target):
            try:
                other = await asyncio.open_connection("127.0.0.1", target)
            except OSError:
                return writer.close()
            await asyncio.gather(pipe(reader, other[1]), pipe(other[0], writer))
        await asyncio.start_server(serve, "127.0.0.1", listen)
    await asyncio.Event().wait()
asyncio.run(main())
"""


def say(*words):
    print(f"[{time.monotonic() - began:6.1f}]", *words, flush=True)


def wait_until(is_done, seconds):
    deadline = time.monotonic() + seconds
    while not is_done():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def next_port():
    return int(os.environ["PORT"]) + next(offsets)


class Cluster:
    def __init__(self, folder, name, regions, config=""):
        self.folder, self.home, self.config, self.regions = folder, folder / name, config, dict(regions)
        self.buckets, self.file = folder / f"{name}-buckets", folder / name / "cluster.toml"
        self.ports, self.processes, self.relays, self.dials, self.configured = {}, {}, {}, {}, set()
        self.sites = [f"{region}=" + ",".join(self.site(f"{region}-{n + 1}") for n in range(count)) for region, count in regions.items()]
        for region in regions:
            (self.buckets / region).mkdir(parents=True)

    def site(self, node):
        self.ports[node] = next_port()
        return f"127.0.0.1:{self.ports[node]}"

    def nodes(self, region):
        return [node for node in self.ports if node.rsplit("-", 1)[0] == region]

    def data(self, node):
        return self.home / node / "data"

    def with_relays(self):
        for pair in itertools.combinations(self.regions, 2):
            routes = []
            for here, there in (pair, pair[::-1]):
                for node in self.nodes(there):
                    self.dials.setdefault(here, {})[node] = port = next_port()
                    routes.append(f"{port}:{self.ports[node]}")
            self.relays[frozenset(pair)] = subprocess.Popen([sys.executable, "-c", RELAY, *routes], stderr=subprocess.DEVNULL)
            children.append(self.relays[frozenset(pair)])
        return self

    def split(self, one, other):
        self.relays[frozenset((one, other))].send_signal(signal.SIGSTOP)

    def heal(self, *pair):
        for relay in [self.relays[frozenset(pair)]] if pair else self.relays.values():
            relay.send_signal(signal.SIGCONT)

    def found(self, *flags, lanes=4, shards=16, has_bucket=False):
        bucket = ["--bucket", self.buckets / "{region}"] if has_bucket else []
        words = ["init", "--dir", self.home, "--lanes", lanes, "--shards", shards, *bucket, *flags, *self.sites]
        subprocess.run([os.environ["SENNIT"], *map(str, words)], check=True, capture_output=True)
        self.start(*self.ports)
        self.must("admin", "found")
        self.must("status", "--wait", 60)
        return self

    def restore(self, name, source="east", regions=None, flags=()):
        new = Cluster(self.folder, name, regions or self.regions, self.config)
        words = ["restore", "--dir", new.home, "--from", self.buckets / source, "--bucket", new.buckets / "{region}", *flags, *new.sites]
        done = subprocess.run([os.environ["SENNIT"], *map(str, words)], capture_output=True, text=True)
        self.words = new.words = done.stdout + done.stderr
        say("restore ->", done.returncode, new.words.split("Copy cluster.toml")[0].strip())
        if done.returncode:
            return None
        new.start(*new.ports)
        return new

    def start(self, *nodes):
        for node in nodes:
            file = self.home / node / "node.toml"
            if node not in self.configured:
                self.configured.add(node)
                dials = self.dials.get(node.rsplit("-", 1)[0], {})
                table = "".join(f'{name} = "127.0.0.1:{port}"\n' for name, port in dials.items())
                file.write_text(file.read_text() + "\n" + self.config + ("\n[dial]\n" + table if table else ""))
            accept_one_copy(file)
            with open(self.home / f"{node}.log", "ab") as log:
                self.processes[node] = subprocess.Popen([os.environ["SENNIT"], "node", "--config", file], stderr=log, stdout=log)
            children.append(self.processes[node])

    def kill(self, *nodes):
        for node in nodes or self.processes:
            self.processes[node].kill()
        for node in nodes or self.processes:
            self.processes[node].wait()

    @property
    def token(self):
        return (self.home / "admin.token").read_text().strip()

    def command(self, *words):
        return [os.environ["SENNIT"], "--cluster", str(self.file), "--token", self.token, *map(str, words)]

    def run(self, *words, **options):
        return subprocess.run(self.command(*words), capture_output=True, text=True, errors="replace", timeout=150, **options)

    def must(self, *words, **options):
        done = self.run(*words, **options)
        assert done.returncode == 0, f"{words} gave {done.returncode}: {done.stdout[-2500:]}{done.stderr[-700:]}"
        return done.stdout

    def show(self, *words, **options):
        done = self.run(*words, **options)
        say("sennit", *words, "->", done.returncode, done.stdout.strip()[-2500:], done.stderr.strip()[-700:])
        return done

    def is_backed_up(self):
        done = self.run("status", "--bucket-wait", 10)
        return done.returncode == 0 and done.stdout.count("bucket: has everything") == len(self.regions)

    def connect(self, region="east", **options):
        import sennit

        return sennit.connect(str(self.file), region=region, token=self.token, **options)


def main(case, seconds=285):
    """Runs `case(folder)`, which returns a list of faults."""
    folder = Path(tempfile.mkdtemp(prefix="sennit-disks-"))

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
    for child in children:
        child.kill()
        child.wait()
    for log in folder.glob("*/*.log"):
        text = log.read_text(errors="replace")
        if "panicked" in text:
            print(log.relative_to(folder), text[text.index("panicked"):][:400])
    if status and os.environ.get("KEEP"):
        print("kept", folder)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    print(finding[:3000], flush=True)
    os._exit(status)
