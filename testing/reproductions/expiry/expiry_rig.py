"""A real cluster on loopback, made with `sennit init`. Regions reach each other through a relay, which can part them.

$SENNIT is the program and $PORT the first port. A case exits with 1 if it shows a fault, 0 if not, and 2 if its set-up failed.
"""
import glob
import json
import os
import shutil
import signal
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

RELAY = """
import asyncio, json, sys
async def main():
    cut, writers, loop = set(), {}, asyncio.get_running_loop()
    async def pipe(reader, writer):
        try:
            while data := await reader.read(1 << 16):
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
                await asyncio.sleep(0.3)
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
            await asyncio.start_server(serve(frozenset(rest[0]), rest[2]), "127.0.0.1", rest[1], reuse_address=True)
        else:
            cut = set(map(frozenset, rest[0]))
            for pair in cut:
                for writer in writers.get(pair, ()):
                    writer.transport.abort()
        print(flush=True)
asyncio.run(main())
"""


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


def wrong_clock(**how):
    """The environment for a process whose wall clock, and no other, is set by libfaketime."""
    return {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_DONT_FAKE_MONOTONIC": "1", **how}


class Cluster:
    def __init__(self, folder, regions, *flags, config="", name="prod", lanes=4, first_port=0, has_fake_clocks=False, maker=("init",)):
        self.program, self.home, self.regions = os.environ["SENNIT"], Path(folder, name), regions
        self.file, self.processes, self.has_fake_clocks = self.home / "cluster.toml", {}, has_fake_clocks
        free = iter(range(int(os.environ["PORT"]) + first_port, int(os.environ["PORT"]) + 200))
        self.ports = {f"{region}-{n + 1}": next(free) for region, count in regions.items() for n in range(count)}
        sites = [f"{region}=" + ",".join(f"127.0.0.1:{self.ports[it]}" for it in self.nodes(region)) for region in regions]
        shape = ["--lanes", lanes, "--shards", max(16, lanes)] if maker == ("init",) else []
        made = subprocess.run([self.program, *map(str, [*maker, "--dir", self.home, *shape, *flags, *sites])], capture_output=True, text=True)
        self.words = made.stdout + made.stderr
        assert made.returncode == 0, self.words
        self.token = (self.home / "admin.token").read_text().strip()
        self.relay = subprocess.Popen([sys.executable, "-c", RELAY], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        children.append(self.relay)
        for region in regions:
            table = ""
            for other in [it for it in self.ports if region_of(it) != region]:
                self.tell_relay("listen", (region, region_of(other)), port := next(free), self.ports[other])
                table += f'{other} = "127.0.0.1:{port}"\n'
            for node in self.nodes(region):
                with open(self.home / node / "node.toml", "a") as file:
                    file.write(f"\n{config}\n" + (f"[dial]\n{table}" if table else ""))
                self.set_clock(node, "+0")

    def tell_relay(self, *order):
        print(json.dumps(order), file=self.relay.stdin, flush=True)
        assert self.relay.stdout.readline(), "the relay has stopped"

    def split(self, *pairs):
        self.tell_relay("cut", pairs)

    def heal(self):
        self.split()

    def nodes(self, region=None):
        return [it for it in self.ports if region in (None, region_of(it))]

    def set_clock(self, node, offset):
        (self.home / f"{node}.new").write_text(offset)
        os.rename(self.home / f"{node}.new", self.home / f"{node}.clock")

    def start(self, *nodes):
        for node in nodes:
            clock = self.has_fake_clocks and wrong_clock(FAKETIME_TIMESTAMP_FILE=str(self.home / f"{node}.clock"), FAKETIME_CACHE_DURATION="1")
            with open(self.home / f"{node}.log", "ab") as log:
                command = [self.program, "node", "--config", self.home / node / "node.toml"]
                accept_one_copy(command[-1])
                self.processes[node] = subprocess.Popen(command, stderr=log, stdout=log, env=os.environ | (clock or {}))
            children.append(self.processes[node])

    def send(self, how, *nodes):
        for node in nodes:
            self.processes[node].send_signal(how)

    def kill(self, *nodes):
        self.send(signal.SIGKILL, *nodes)
        for node in nodes:
            self.processes[node].wait(20)

    def deploy(self):
        self.start(*self.nodes())
        self.must("admin", "found")
        self.must("status", "--wait", 60)
        return self

    def command(self, *words):
        return [self.program, "--cluster", str(self.file), "--token", self.token, *map(str, words)]

    def run(self, *words, **options):
        return subprocess.run(self.command(*words), capture_output=True, text=True, timeout=130, **options)

    def must(self, *words, **options):
        done = self.run(*words, **options)
        assert done.returncode == 0, f"{words} gave {done.returncode}: {done.stdout[-2500:]}{done.stderr[-700:]}"
        return done.stdout

    def show(self, *words, **options):
        done = self.run(*words, **options)
        say("sennit", *words, "->", done.returncode, done.stdout.strip()[-900:], done.stderr.strip()[-500:])
        return done

    def connect(self, region, **options):
        import sennit

        return sennit.connect(str(self.file), region=region, **{"token": self.token, **options})


def main(case, seconds=280):
    """Runs `case(folder)`, which returns a list of faults."""
    folder = Path(tempfile.mkdtemp(prefix="sennit-expiry-"))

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
    for log in folder.glob("*/*.log"):
        if "panicked" in (text := log.read_text(errors="replace")):
            print(log.name, text[text.index("panicked"):][:400])
    if status and os.environ.get("KEEP"):
        print("kept", folder)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    print(finding[:3000], flush=True)
    os._exit(status)
