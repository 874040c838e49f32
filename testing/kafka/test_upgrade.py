"""Entries that release 0.4.0 stored have no offsets, and no consumer skips them in silence."""

import random
import re
import socket
import tarfile
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from clients import FRANZ, ClientFailed, Record
from conftest import running
from wire import Connection

UNKNOWN_SERVER_ERROR = -1
# Neither `sennit dev` nor an outgoing connection takes one of these before its node has started.
QUIET_PORTS = range(2000, 7000)
RECORDING = Path(__file__).parents[1] / "stored/recordings/0.4.0.tar.xz"


def move_to_free_ports(folder):
    with ExitStack() as listeners:

        def free_address(_):
            for port in random.sample(QUIET_PORTS, len(QUIET_PORTS)):
                with suppress(OSError):
                    listeners.enter_context(socket.create_server(("127.0.0.1", port)))
                    return f"127.0.0.1:{port}"
            pytest.fail("no port is free")

        file, shape = folder / "cluster.toml", folder / "shape.toml"
        file.write_text(re.sub(r"127\.0\.0\.1:\d+", free_address, file.read_text()))
        shape.write_text(re.sub(r"port = \d+", "", shape.read_text()))
    for config in folder.glob("*/node.toml"):
        config.unlink()


def drop_tls(folder):
    """`sennit dev` would need the authority's key, which the recording leaves out."""
    file = folder / "cluster.toml"
    file.write_text(re.sub(r"authority = .*", "", file.read_text()))
    (folder / "admin.token").unlink()


def test_a_topic_with_older_entries_is_refused_until_they_are_trimmed(tmp_path):
    with tarfile.open(RECORDING) as archive:
        archive.extractall(tmp_path)
    folder, bookmark = tmp_path / "main/cluster", tmp_path / "bookmark"
    move_to_free_ports(folder)
    drop_tls(folder)
    adopt_buckets = ["admin", "set", "--bucket", tmp_path / "main/bucket-{region}", "--copied"]
    with running(folder, "--direct", "--rtt", "10ms", mend=adopt_buckets) as cluster:
        cluster.run("admin", "finalize", "--yes")
        assert cluster.read("rival", "--bookmark", bookmark)
        sent = [Record(b"new", timestamp=1)]
        [place] = FRANZ.produce(cluster.bootstrap(), "rival", sent)

        with pytest.raises(ClientFailed, match="UNSUPPORTED_FOR_MESSAGE_FORMAT"):
            FRANZ.consume(cluster.bootstrap(), "rival", 2)
        assert any("trim them, or copy the topic" in log.read_text() for log in folder.glob("*/node.log"))
        broker = Connection(cluster.brokers()["east-1"])
        assert broker.list_offsets("rival", 1) == [(UNKNOWN_SERVER_ERROR, -1)], "BUG-3702"

        cluster.run("trim", "--topic", "rival", "--before", bookmark)
        consumed = FRANZ.consume(cluster.bootstrap(), "rival", 1)
        assert consumed == sent and consumed[0].place == place
