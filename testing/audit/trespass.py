"""What hostile tokens try while a cluster is under load, and the check that none of it works."""

import socket
import ssl
import struct
import subprocess
import threading
import time
import tomllib
from contextlib import suppress

import sennit
from adapters import TIMEOUT_S, Python
from security import https, new_token

# The newest and the oldest protocol version that the hand-made request is good for.
VERSIONS = 8, 8


def varints(*numbers):
    encoded = bytearray()
    for number in numbers:
        while number >= 128:
            encoded.append(number & 127 | 128)
            number >>= 7
        encoded.append(number)
    return bytes(encoded)


def frame(message):
    """A length, a CRC-32C and the message."""
    crc = 0xFFFFFFFF
    for byte in message:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return struct.pack("<II", len(message), crc ^ 0xFFFFFFFF) + message


def peak_megabytes(pid):
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) // 1024


class Trespasses:
    """Faults for trial.py."""

    def tried(self, what, worked):
        self.recorder.note("trespass", what=what, worked=bool(worked))

    def exceed_grants(self):
        """If an append or a trim did work, the usual checks would find an entry that nobody sent, or a lost one."""
        token = new_token(self.cluster, f"narrow-{time.monotonic_ns()}", "--append", "390,_group.squatted", "--read", "0-3")
        client = sennit.connect(self.cluster.file, region=self.region, token=token, timeout=TIMEOUT_S)
        with client.session().read(range(4), last=1) as reader:
            list(reader)
            bookmark = reader.bookmark
        attempts = {
            "append to another's shard": lambda: client.session().append(1, "trespass"),
            "append to its own shard and another's": lambda: client.session().append([1, 390], "trespass"),
            "read another's shard": lambda: list(client.session().read([3, 4], last=1)),
            "trim what it may only read": lambda: client.session().trim(range(4), bookmark),
            "create another's topic": lambda: client.create_topic("squatted", 1),
        }
        for what, attempt in attempts.items():
            try:
                attempt()
                self.tried(what, True)
            except sennit.SennitError:
                self.tried(what, False)
        # Any member may create a group's log. What matters is whether the age that it chose can later take the group's places.
        https(self.cluster, token, "/v1/topics/_group.squatted?shards=1&retain=1h", b"", "PUT")
        grants = "--read", "kept,_group.squatted", "--append", "_group.squatted"
        owner = Python(self.cluster, self.region).client
        owner.create_topic("kept", 1, retain="forever")
        consumer = sennit.connect(self.cluster.file, region=self.region, token=new_token(self.cluster, f"member-{time.monotonic_ns()}", *grants))
        with consumer.session().join_group("squatted", consumer.topic("kept")):
            self.tried("make a group's log expire without --trim", owner.describe_topic("_group.squatted").retain != "forever")

    def revoke_at_once(self):
        """Ten commands run at once, while a node is down."""
        names = [f"leaked-{time.monotonic_ns()}" for _ in range(10)]
        tokens = {name: new_token(self.cluster, name, "--read", "0") for name in names}
        self.cluster.fault("kill", node := self.nodes()[0])
        commands = [subprocess.Popen(self.cluster.command("token", "revoke", name), stderr=subprocess.DEVNULL) for name in names]
        revoked = [name for name, command in zip(names, commands) if command.wait() == 0]
        self.cluster.fault("restart", node)
        self.cluster.await_health()
        for name in revoked:
            self.tried(f"read after {name} was revoked", https(self.cluster, tokens[name], "/v1/read?shards=0&limit=1")[0] != 401)

    def send_swollen_requests(self):
        """A token with no grants sends one node 24 trims of 1 MB, whose items are 2 bytes on the wire and far more in memory."""
        token = new_token(self.cluster, f"idle-{time.monotonic_ns()}").encode()
        file = tomllib.loads(self.cluster.file.read_text())
        name = self.random.choice(self.nodes(self.region))
        node, = (each for each in self.cluster.status()["nodes"] if each["name"] == name)
        origin = [region["name"] for region in file["regions"]].index(self.region)
        layout = varints(file["shards"], file["lanes"], file["max_entry_bytes"], file.get("stagger", 0), origin)
        node_id, = (each["id"] for region in file["regions"] for each in region["nodes"] if each["name"] == name)
        hello = varints(*VERSIONS, int(file["id"], 16)) + layout + varints(node_id, 0, 1, len(token)) + token
        request, before = frame(varints(13, 1, 0, 520_000) + bytes(2 * 520_000)), peak_megabytes(node["pid"])
        trust, connections = ssl.create_default_context(cafile=self.cluster.folder / "authority.pem"), []
        for _ in range(24):
            connections.append(trust.wrap_socket(socket.create_connection(node["address"].split(":"), 30), server_hostname=name))
            connections[-1].sendall(frame(hello))
            greeting = connections[-1].makefile("rb").read(9)
            assert greeting[8] == 0, f"the node refused the handshake, so this needs mending: {greeting}"

        def send(connection):
            with suppress(OSError):
                connection.sendall(request)

        for connection in connections:
            threading.Thread(target=send, args=[connection], daemon=True).start()
        self.pause(8)
        grown = peak_megabytes(node["pid"]) - before
        self.tried(f"make {name} grow by over 500 MB (it grew by {grown})", grown > 500)
        for connection in connections:
            connection.close()


def trespasses_fail(record):
    """Tokens: A token does only what it is granted, only until it is revoked, and with a bounded share of a node's memory."""
    for each in record.marks["trespass"]:
        yield each["worked"] and f"at {each['at']:.3f}, a token could {each['what']}"


CHECKS = [trespasses_fail]
