"""One way to call each of Kafka's clients, whatever its language.

Each has a driver, which reads a job from stdin and prints a list of records. Both are JSON, with bytes in Base64.
A job has `bootstrap` and `topic`, and under TLS `authority` and `token`. Then it has one of these:

- `records` and `compression`: produce them, and list the partition and offset that each was acknowledged with.
  `idempotent` turns idempotence on in the clients that lack it by default.
- `count`, and perhaps `group`: consume at least so many, from the beginning or from the group's place, and commit.
"""

import json
import os
import subprocess
import uuid
from base64 import b64decode, b64encode
from dataclasses import asdict, dataclass, field
from pathlib import Path

import pytest

from wire import PATIENCE_S

INSTALLED = Path(os.environ["KAFKA_CLIENTS"])
JAVA = ["java", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
JAVA += ["-cp", f"{INSTALLED}/java:{INSTALLED}/java/lib/*"]


@dataclass
class Record:
    """Records are equal if their contents are, wherever they lie."""

    value: bytes | None = None
    key: bytes | None = None
    headers: list = field(default_factory=list)
    timestamp: int | None = None
    partition: int | None = field(default=None, compare=False)
    offset: int | None = field(default=None, compare=False)

    @property
    def place(self):
        return (self.partition, self.offset)

    def to_json(self):
        return asdict(self) | {"headers": [{"name": name, "value": value} for name, value in self.headers]}

    @classmethod
    def from_json(cls, item):
        def decode(text):
            return None if text is None else b64decode(text)

        headers = [(header["name"], decode(header["value"])) for header in item.get("headers") or []]
        return cls(**item | {"key": decode(item.get("key")), "value": decode(item.get("value")), "headers": headers})


class ClientFailed(Exception):
    """It holds what the client printed."""


def require(language):
    if not (INSTALLED / language / "installed").exists():
        pytest.skip(f"the clients in {language} are not installed")


def debian_path(pattern):
    require("debian")
    [path] = (INSTALLED / "debian").glob(pattern)
    return path


def run(command, stdin=""):
    ran = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    if ran.returncode != 0:
        raise ClientFailed(ran.stdout + ran.stderr)
    return ran.stdout


def java_tool(main_class, *arguments, stdin=""):
    """Runs one of Kafka's own tools, such as org.apache.kafka.tools.TopicCommand, and returns what it prints."""
    require("java")
    return run([*JAVA, main_class, *map(str, arguments)], stdin)


@dataclass
class Client:
    name: str
    language: str
    command: list
    compressions: tuple = ("none", "gzip", "snappy", "lz4", "zstd")

    def produce(self, bootstrap, topic, records, compression="none", **options):
        """Returns each record's partition and offset. kafkajs tells neither, so its list is empty."""
        job = {"records": [record.to_json() for record in records], "compression": compression}
        return [record.place for record in self.do(bootstrap=bootstrap, topic=topic, **job, **options)]

    def consume(self, bootstrap, topic, count, **options):
        if self is KAFKAJS:
            # It cannot consume without one.
            options.setdefault("group", uuid.uuid4().hex)
        return self.do(bootstrap=bootstrap, topic=topic, count=count, **options)

    def do(self, **job):
        require(self.language)
        printed = run(self.command, json.dumps(job, default=lambda data: b64encode(data).decode()))
        return [Record.from_json(item) for item in json.loads(printed)]


CONFLUENT = Client("confluent", "python", [INSTALLED / "python/bin/python", INSTALLED / "python/driver.py"])
JAVA_CLIENT = Client("java", "java", [*JAVA, "Driver"])
FRANZ = Client("franz", "go", [INSTALLED / "go/driver", "franz"])
SARAMA = Client("sarama", "go", [INSTALLED / "go/driver", "sarama"])
KAFKAJS = Client("kafkajs", "node", ["node", INSTALLED / "node/driver.js"], compressions=("none", "gzip"))
CLIENTS = [CONFLUENT, JAVA_CLIENT, FRANZ, SARAMA, KAFKAJS]
