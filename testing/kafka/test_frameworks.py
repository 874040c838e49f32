"""Distributed Connect and at-least-once Streams go on from where they were, after they and every node restart."""

import json
import socket
import subprocess
import urllib.request
from contextlib import contextmanager

from clients import JAVA, require
from members import poll_until, send

THREE_NODES = ["--regions", "east", "--nodes", "3", "--lanes", "4"]


@contextmanager
def running(*words):
    require("java")
    with subprocess.Popen([*JAVA, *words]) as process:
        try:
            yield
        finally:
            process.terminate()


def restart(cluster):
    for fault in "kill", "restart":
        for node in cluster.brokers():
            cluster.run("fault", fault, node)
    cluster.wait_until_healthy()


def test_streams_restores_its_counts_from_their_changelog(own_cluster, tmp_path):
    cluster = own_cluster(*THREE_NODES)
    bootstrap, numbers, counts = cluster.bootstrap(), cluster.create_topic(2), cluster.create_topic()

    def count_up_to(total):
        send(bootstrap, numbers, range(1000), 2)
        wanted = {str(digit): str(total) for digit in range(10)}
        with running("Counter", bootstrap, numbers, counts, tmp_path / str(total)):
            poll_until(lambda: {entry["key"]: entry["data"] for entry in cluster.read(counts)} == wanted)
        assert {entry["key"]: entry["data"] for entry in cluster.read(counts)} == wanted

    count_up_to(100)
    restart(cluster)
    count_up_to(200)


def test_connect_keeps_its_connectors_and_their_places(own_cluster, tmp_path):
    cluster = own_cluster(*THREE_NODES)
    topic, source, sink, worker = cluster.create_topic(), tmp_path / "in", tmp_path / "out", tmp_path / "worker"
    with socket.create_server(("127.0.0.1", 0)) as probe:
        url = f"http://127.0.0.1:{probe.getsockname()[1]}"
    settings = {"bootstrap.servers": cluster.bootstrap(), "group.id": "workers", "plugin.discovery": "service_load"}
    settings |= {"listeners": url, "rest.advertised.host.name": "127.0.0.1"}
    settings |= {f"{it}.converter": "org.apache.kafka.connect.storage.StringConverter" for it in ("key", "value")}
    settings |= {f"{it}.storage.topic": f"connect-{it}" for it in ("config", "offset", "status")}
    worker.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
    sink.touch()

    def add(name, config):
        body, headers = json.dumps({"connector.class": name} | config).encode(), {"Content-Type": "application/json"}
        request = urllib.request.Request(f"{url}/connectors/{name}/config", body, headers, method="PUT")
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()
        except OSError:
            return False
        return True

    def copy(numbers):
        with source.open("a") as file:
            file.writelines(f"{number}\n" for number in numbers)
        poll_until(lambda: sink.stat().st_size >= source.stat().st_size)

    with running("org.apache.kafka.connect.cli.ConnectDistributed", worker):
        poll_until(lambda: add("FileStreamSource", {"file": str(source), "topic": topic}))
        poll_until(lambda: add("FileStreamSink", {"file": str(sink), "topics": topic}))
        copy(range(2000))
    restart(cluster)
    with running("org.apache.kafka.connect.cli.ConnectDistributed", worker):
        copy(range(2000, 4000))
    assert sink.read_text() == source.read_text()
