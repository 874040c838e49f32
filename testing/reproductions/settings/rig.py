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


class Cluster:
    def __init__(self, folder, regions, flags=("--lanes", 4, "--shards", 16), program=None, config=""):
        self.program, self.next_port = program or os.environ["SENNIT"], int(os.environ["PORT"])
        self.root, self.prod, self.config = Path(folder), Path(folder, "prod"), config
        self.file, self.ports, self.processes = self.prod / "cluster.toml", {}, {}
        sites = [f"{region}=" + ",".join(self.site(f"{region}-{n + 1}") for n in range(count)) for region, count in regions.items()]
        subprocess.run([self.program, "init", "--dir", self.prod, *map(str, flags), *sites], check=True, capture_output=True)
        self.token = (self.prod / "admin.token").read_text().strip()

    def site(self, node):
        self.ports[node], self.next_port = self.next_port, self.next_port + 1
        return f"127.0.0.1:{self.ports[node]}"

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
                Path(f"{target}.new").write_text(source.read_text() + ("\n" + self.config if source.name == "node.toml" else ""))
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
