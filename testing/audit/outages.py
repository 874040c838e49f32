"""A `sennit dev` cluster whose nodes lose unsynced writes when they are killed, and whose history is in an S3 bucket that keeps failing."""

import os
import shutil
import signal
import struct
import subprocess
import time
from collections import Counter, deque
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from random import Random

from cluster import Cluster, Stuck
from s3 import S3, Fault

# A note of writes.c has its kind, an inode, a number, and the length of the bytes that follow.
NOTE = struct.Struct("4Q")
CREATE, WRITE, TRUNCATE, SYNC_BEGIN, SYNC_END, RENAME, UNLINK = range(7)
FOLDER, SECTOR = 1, 512
# Nodes keep so little that most of a replay comes from the bucket.
CONFIG = '\n[storage]\nlocal_bytes = "4MiB"\ncache_bytes = "256KiB"\ncompact_after = "2s"\n[tuning]\nupload_after = "3s"\n'


class File:
    """What is synced, and each later change with its time. A change without bytes sets the length."""

    def __init__(self, data: bytes = b"") -> None:
        self.synced, self.pending = bytearray(data), deque[tuple[int, int, bytes | None]]()

    @staticmethod
    def change(data: bytearray, offset: int, written: bytes | None) -> None:
        data.extend(bytes(max(0, offset - len(data))))
        data[offset:len(data) if written is None else offset + len(written)] = written or b""

    def sync(self, began: int) -> None:
        while self.pending and self.pending[0][0] < began:
            self.change(self.synced, *self.pending.popleft()[1:])

    def cut(self, random: Random, kept: float) -> None:
        while self.pending:
            _, offset, written = self.pending.popleft()
            for at in range(0, len(written or b"."), SECTOR):
                if random.random() < kept:
                    self.change(self.synced, offset + at, written and written[at:at + SECTOR])

    def contents(self) -> bytearray:
        data = bytearray(self.synced)
        for _, offset, written in self.pending:
            self.change(data, offset, written)
        return data


class Disk:
    """A model of a node's data folder. It is made and changed only while the node is down."""

    def __init__(self, path: Path) -> None:
        self.path, self.notes, self.clock = path, path.with_name("writes"), count()
        self.names = {file.name: File(file.read_bytes()) for file in path.iterdir() if file.suffix != ".ballast"}
        self.synced = dict(self.names)
        # Each unsynced change of a name: its time, the old name, the new one, and the file.
        self.pending = deque[tuple[int, str, str, File]]()
        self.write_out()

    def read_notes(self) -> Iterator[tuple[int, int, int, bytes]]:
        with self.notes.open("rb") as notes:
            while len(head := notes.read(NOTE.size)) == NOTE.size:
                kind, inode, number, length = NOTE.unpack(head)
                if len(body := notes.read(length)) == length:
                    yield kind, inode, number, body

    @staticmethod
    def rename(names: dict[str, File], old: str, new: str, file: File) -> None:
        if names.get(old) is file:
            del names[old]
        if new:
            names[new] = file

    def catch_up(self) -> None:
        began = {}
        for kind, inode, number, body in self.read_notes():
            now = next(self.clock)
            if kind in (WRITE, TRUNCATE):
                self.inodes[inode].pending.append((now, number, body if kind == WRITE else None))
            elif kind == SYNC_BEGIN:
                began[number] = now
            elif kind == SYNC_END and inode != FOLDER:
                self.inodes[inode].sync(began[number])
            elif kind == SYNC_END:
                while self.pending and self.pending[0][0] < began[number]:
                    self.rename(self.synced, *self.pending.popleft()[1:])
            else:
                first, _, second = body.decode().partition("/")
                if kind == CREATE:
                    self.inodes[inode] = File()
                step = ("", first, self.inodes[inode]) if kind == CREATE else (first, second, self.names[first])
                self.rename(self.names, *step)
                self.pending.append((now, *step))

    def cut(self, random: Random, kept_sectors: float) -> Counter[str]:
        """Keeps what was synced, and a random part of the other sectors and names."""
        at_risk = Counter(names=len(self.pending), writes=sum(len(file.pending) for file in self.names.values()))
        kept_names = random.choice([0, 0.5, 1])
        while self.pending:
            _, old, new, file = self.pending.popleft()
            if random.random() < kept_names:
                self.rename(self.synced, old, new, file)
        self.names = dict(self.synced)
        for file in self.names.values():
            file.cut(random, kept_sectors)
        return at_risk

    def write_out(self) -> None:
        # The folder itself stays, or the node would take it for a copy.
        for path in self.path.iterdir():
            path.unlink()
        for name, file in self.names.items():
            (self.path / name).write_bytes(file.contents())
        self.inodes: dict[int, File] = {(self.path / name).stat().st_ino: file for name, file in self.names.items()}
        self.notes.write_bytes(b"")


class Outages(Cluster):
    def __init__(self, folder: Path, seed: int, *options: str) -> None:
        self.s3, self.random = S3(), Random(seed)
        self.disks: dict[str, Disk] = {}
        self.unsynced: Counter[str] = Counter()
        super().__init__(folder, "--bucket", self.s3.url("{region}"), *options)

    def __enter__(self) -> "Outages":
        shim = self.folder / "writes.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("writes.c"), "-o", shim, "-ldl"], check=True)
        # Without keys, a node would ask for the machine's role.
        os.environ.update(AWS_ACCESS_KEY_ID="audit", AWS_SECRET_ACCESS_KEY="not-a-secret", no_proxy="127.0.0.1", LD_PRELOAD=str(shim))
        super().__enter__()
        del os.environ["LD_PRELOAD"]
        try:
            nodes = [node["name"] for node in self.status()["nodes"]]
            super().kill(nodes)
            for node in nodes:
                with (self.folder / node / "node.toml").open("a") as config:
                    config.write(CONFIG)
                self.disks[node] = Disk(self.disk(node))
                self.fault("restart", node)
            self.await_health()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        print(f"  unsynced at the cuts: {dict(self.unsynced)}; requests to S3, by fault: {dict(self.s3.tally())}")
        super().__exit__()
        self.s3.process.kill()

    @contextmanager
    def troubled(self) -> Iterator[None]:
        """The bucket fails during each fault, and as the nodes recover from it."""
        self.s3.fault.value, self.s3.share.value = self.random.choice(list(Fault)[1:]), self.random.choice([0.1, 0.5, 1])
        print(f"  S3: {Fault(self.s3.fault.value).name.lower()} for {self.s3.share.value:.0%}", end=",")
        yield
        time.sleep(self.random.uniform(0, 6))
        self.s3.fault.value = Fault.NONE

    def await_uploads(self) -> None:
        deadline = time.monotonic() + 90
        while not (status := self.status())["healthy"] or any(region["bucket"]["lag_ms"] for region in status["regions"]):
            if time.monotonic() > deadline:
                raise Stuck(f"uploads did not finish: {status['problems']}, {[region['bucket'] for region in status['regions']]}")
            time.sleep(0.5)

    def kill(self, nodes: list[str]) -> None:
        """A whole region first loses all that was unsynced, and is cut again as it recovers. A lone node may only crash."""
        if len(nodes) > 2:
            self.cut(nodes, [0])
            for node in nodes:
                self.fault("restart", node)
            time.sleep(self.random.uniform(0, 5))
        self.cut(nodes, [0, 0, 0.5, 0.9, 0.99] if len(nodes) > 1 or self.random.random() < 0.5 else [])

    def cut(self, nodes: list[str], shares: list[float]) -> None:
        """Stops the nodes at one moment. Each keeps one of these shares of its unsynced sectors. With none, they stay unsynced."""
        # Slow syncs make it likely that some write is unsynced.
        for node in nodes:
            self.fault("slow-disk", node, "--sync-delay", "30ms")
        time.sleep(self.random.uniform(0, 0.3))
        children = subprocess.run(["pgrep", "--parent", str(self.dev.pid), "--full", f"/({'|'.join(nodes)})/node.toml"], capture_output=True)
        for pid in children.stdout.split():
            os.kill(int(pid), signal.SIGSTOP)
        super().kill(nodes)
        self.fault("heal")
        for disk in (self.disks[node] for node in nodes):
            disk.catch_up()
            if shares:
                self.unsynced += disk.cut(self.random, self.random.choice(shares))
            disk.write_out()

    def fault(self, *arguments: str) -> None:
        match arguments:
            case "restart", node, "--wipe":
                shutil.rmtree(self.disk(node))
                self.disk(node).mkdir()
                self.disks[node] = Disk(self.disk(node))
            case "restart", node:
                self.disks[node].catch_up()
                self.disks[node].write_out()
        super().fault(*arguments)
