"""A cluster with TLS and tokens on loopback, made with `sennit init`, and just enough of Kafka's protocol to talk to it.

$SENNIT is the program and $PORT the first port. A case exits with 1 if it shows a fault, 0 if not, and 2 if its set-up failed.
"""
import http.client
import json
import os
import resource
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from io import BytesIO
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


class Cluster:
    """With `memory_mib`, a node whose resident memory passes that is killed, as a container's limit would have it."""

    def __init__(self, folder, regions={"east": 3}, flags=("--lanes", 4, "--shards", 16), config="", memory_mib=4096, files=None):  # noqa: B006
        self.program, port = os.environ["SENNIT"], int(os.environ["PORT"])
        self.dir = Path(folder, "prod")
        self.file, self.processes, self.out_of_memory = self.dir / "cluster.toml", {}, []
        self.memory_mib, self.files = memory_mib, files
        names = [f"{region}-{n + 1}" for region, count in regions.items() for n in range(count)]
        self.ports = {name: port + n for n, name in enumerate(names)}
        sites = [f"{region}=" + ",".join(f"127.0.0.1:{self.ports[it]}" for it in names if it.startswith(region + "-")) for region in regions]
        subprocess.run([self.program, "init", "--dir", self.dir, *map(str, flags), *sites], check=True, capture_output=True)
        self.admin = (self.dir / "admin.token").read_text().strip()
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.load_verify_locations(self.dir / "authority.pem")
        for name in names:
            path = self.dir / name / "node.toml"
            path.write_text(config + "\n" + path.read_text())
            self.start(name)
        background(self.enforce_memory_limit)
        self.must("admin", "found")
        self.must("status", "--wait", 60)

    def start(self, name):
        limit = self.files and (lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (self.files, self.files)))
        with open(self.dir / f"{name}.log", "ab") as log:
            command = [self.program, "node", "--config", self.dir / name / "node.toml"]
            accept_one_copy(command[-1])
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, preexec_fn=limit)
        children.append(self.processes[name])

    def memory(self, name, field="VmRSS"):
        """In MiB, or 0 if the node has ended."""
        try:
            lines = Path(f"/proc/{self.processes[name].pid}/status").read_text().splitlines()
            return next((int(it.split()[1]) >> 10 for it in lines if it.startswith(field)), 0)
        except OSError:
            return 0

    def enforce_memory_limit(self):
        while True:
            for name in list(self.processes):
                if name not in self.out_of_memory and self.memory(name) > self.memory_mib:
                    self.out_of_memory.append(name)
                    self.processes[name].kill()
                    say(f"{name} passed its limit of {self.memory_mib} MiB, and was killed")
            time.sleep(0.02)

    def dead(self):
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def log(self, name):
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def run(self, *words, token=None, timeout=100, **options):
        env = dict(os.environ, SENNIT_CLUSTER=str(self.file), SENNIT_TOKEN=token or self.admin)
        return subprocess.run([self.program, *map(str, words)], env=env, capture_output=True, text=True, errors="replace", timeout=timeout, **options)

    def must(self, *words, **options):
        done = self.run(*words, **options)
        assert done.returncode == 0, f"{words} gave {done.returncode}: {done.stdout[-1500:]}{done.stderr[-700:]}"
        return done.stdout

    def token(self, name, *grants, wait=1.2):
        token = self.must("token", "add", name, *grants).strip()
        time.sleep(wait)
        return token

    def connect(self, node, offset, timeout=20):
        tcp = socket.create_connection(("127.0.0.1", self.ports[node] + offset), timeout)
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self.tls.wrap_socket(tcp, server_hostname="127.0.0.1")

    def http(self, node, method, path, body=None, headers={}, token=None, timeout=20):  # noqa: B006
        """Returns the status and the body. The status is 0 if there was no answer."""
        connection = http.client.HTTPSConnection("127.0.0.1", self.ports[node] + 1000, context=self.tls, timeout=timeout)
        try:
            connection.request(method, path, body, {"Authorization": f"Bearer {token or self.admin}", **headers})
            response = connection.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()
        return response.status, json.loads(text) if text[:1] == b"{" else text.decode(errors="replace")


# Kafka's protocol.

CRC_TABLE = []
for value in range(256):
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    CRC_TABLE.append(value)


def crc32c(data):
    value = 0xFFFFFFFF
    for byte in data:
        value = CRC_TABLE[(value ^ byte) & 255] ^ value >> 8
    return value ^ 0xFFFFFFFF


def unsigned(number):
    out = b""
    while number > 127:
        number, out = number >> 7, out + bytes([number & 127 | 128])
    return out + bytes([number])


def zigzag(number): return unsigned(number << 1 ^ number >> 63)
def string(text): return struct.pack(">h", len(text.encode())) + text.encode()
def array(items):
    items = list(items)
    return struct.pack(">i", len(items)) + b"".join(items)
def compact_string(text): return unsigned(len(text.encode()) + 1) + text.encode()
def compact_array(items):
    items = list(items)
    return unsigned(len(items) + 1) + b"".join(items)


def record(value, index=0, key=None, headers=()):
    def sized(data):
        return zigzag(-1) if data is None else zigzag(len(data)) + data
    body = b"\0\0" + zigzag(index) + sized(key) + sized(value) + zigzag(len(headers)) + b"".join(sized(a) + sized(b) for a, b in headers)
    return zigzag(len(body)) + body


def batch(records, codec=0, compress=bytes):
    summed = struct.pack(">hiqqqhii", codec, len(records) - 1, 1, 1, -1, -1, -1, len(records)) + compress(b"".join(records))
    return struct.pack(">qiibI", 0, len(summed) + 9, -1, 2, crc32c(summed)) + summed


class Answer(BytesIO):
    def take(self, form):
        return struct.unpack(f">{form}", self.read(struct.calcsize(f">{form}")))

    def string(self):
        return self.read(max(self.take("h")[0], 0)).decode()


class Kafka:
    def __init__(self, cluster, node, token, timeout=20):
        self.socket = cluster.connect(node, 2000, timeout)
        self.input = self.socket.makefile("rb")
        self.call(17, 1, string("PLAIN"))
        secret = b"\0token\0" + token.encode()
        if self.call(36, 0, struct.pack(">i", len(secret)) + secret).take("h")[0]:
            raise PermissionError("the token was refused")

    def send(self, key, version, body, flexible=False):
        message = struct.pack(">hhih", key, version, 0, -1) + b"\0" * flexible + body
        self.socket.sendall(struct.pack(">i", len(message)) + message)

    def receive(self):
        prefix = self.input.read(4)
        if len(prefix) < 4:
            raise ConnectionError("the broker closed the connection")
        return Answer(self.input.read(struct.unpack(">i", prefix)[0])[4:])

    def call(self, *request, **options):
        self.send(*request, **options)
        return self.receive()

    def close(self):
        self.input.close()
        self.socket.close()

    def begin_produce(self, topic, records, partition=0):
        data = array([string(topic) + array([struct.pack(">ii", partition, len(records)) + records])])
        self.send(0, 3, struct.pack(">hhi", -1, -1, 30_000) + data)

    def finish_produce(self):
        """Returns the error's code."""
        answer = self.receive()
        answer.take("i"), answer.string()
        return answer.take("iih")[2]

    def produce(self, *request):
        self.begin_produce(*request)
        return self.finish_produce()

    def commit(self, group, topic, offset, metadata=""):
        """Returns the error's code."""
        places = array([string(topic) + array([struct.pack(">iq", 0, offset) + string(metadata)])])
        answer = self.call(8, 2, string(group) + struct.pack(">i", -1) + string("") + struct.pack(">q", -1) + places)
        answer.take("i"), answer.string()
        return answer.take("iih")[2]

    def committed(self, group, topic):
        """Returns the offset, its metadata and the error's code."""
        answer = self.call(9, 1, string(group) + array([string(topic) + array([bytes(4)])]))
        answer.take("i"), answer.string()
        return answer.take("iiq")[2], answer.string(), answer.take("h")[0]


def coordinator(cluster, group, token):
    """The node that coordinates a group."""
    answer = Kafka(cluster, next(iter(cluster.ports)), token).call(10, 0, string(group))
    assert answer.take("hi")[0] == 0
    answer.string()
    port = answer.take("i")[0]
    return next(name for name, own in cluster.ports.items() if own + 2000 == port)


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
    shutil.rmtree(folder, ignore_errors=True)
    print(finding, flush=True)
    os._exit(status)
