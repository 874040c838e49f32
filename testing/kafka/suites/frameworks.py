"""Debezium, Spring Kafka and Quix Streams, with their defaults, on a cluster from `sennit init`. Start it with `run frameworks`.

They are told only where the brokers are, and given a token. It needs Postgres's programs on the path, and a user that is not root
to run them, so root uses the user `postgres`.
"""

import json
import os
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from confluent_kafka import Consumer
from quixstreams import Application
from quixstreams.kafka import ConnectionConfig

SENNIT, PORT, LOGS = os.environ["SENNIT"], int(os.environ["PORT"]), Path(os.environ["LOGS"])
CLUSTER = LOGS / "cluster"
# A node's port for Kafka's clients is so much higher than its own.
KAFKA_PORT_OFFSET = 2000
BOOTSTRAP = f"127.0.0.1:{PORT + KAFKA_PORT_OFFSET}"
ROWS = 3000


@contextmanager
def running(name: str, *command: object, user: str | None = None) -> Iterator[None]:
    with (LOGS / f"{name}.log").open("w") as log, subprocess.Popen(map(str, command), stdout=log, stderr=log, user=user) as process:
        try:
            yield
        finally:
            process.terminate()


def wait_until(is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + 180
    while True:
        with suppress(OSError):
            if is_done():
                return
        assert time.monotonic() < deadline, f"see {LOGS}"
        time.sleep(0.2)


def sennit(*words: object) -> None:
    subprocess.run([SENNIT, *map(str, words)], check=True, capture_output=True)


def for_librdkafka() -> dict[str, str]:
    secure = {"security.protocol": "sasl_ssl", "sasl.mechanism": "PLAIN", "ssl.ca.location": f"{CLUSTER}/authority.pem"}
    return secure | {"bootstrap.servers": BOOTSTRAP, "sasl.username": "token", "sasl.password": os.environ["SENNIT_TOKEN"]}


def for_java(name: str, prefixes: list[str], more: dict[str, str]) -> Path:
    login = "org.apache.kafka.common.security.plain.PlainLoginModule"
    secure = {"security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "ssl.truststore.type": "PEM"}
    secure |= {"ssl.truststore.location": f"{CLUSTER}/authority.pem"}
    secure |= {"sasl.jaas.config": f'{login} required username="token" password="{os.environ["SENNIT_TOKEN"]}";'}
    settings = {prefix + key: value for prefix in prefixes for key, value in secure.items()} | {"bootstrap.servers": BOOTSTRAP}
    (LOGS / name).write_text("".join(f"{key}={value}\n" for key, value in (settings | more).items()))
    return LOGS / name


def consume(topic: str, count: int) -> list[bytes | None]:
    consumer, values = Consumer(for_librdkafka() | {"group.id": f"check-{topic}", "auto.offset.reset": "earliest"}), []
    wait_until(lambda: topic in consumer.list_topics(timeout=30).topics)
    consumer.subscribe([topic])
    wait_until(lambda: values.extend(it.value() for it in consumer.consume(count, 0.5) if not it.error()) or len(values) >= count)
    consumer.close()
    return values


def spring() -> None:
    with (LOGS / "spring.log").open("w") as log:
        command = ["java", "-cp", "spring:spring/lib/*", "Orders", for_java("spring.properties", [""], {})]
        subprocess.run(command, stdout=log, stderr=log, check=True)


def quix() -> None:
    address = ConnectionConfig.from_librdkafka_dict(for_librdkafka())
    app = Application(address, consumer_group="totals", auto_offset_reset="earliest", state_dir=LOGS / "quix", loglevel=None)
    sales, totals = app.topic("sales"), {}
    with app.get_producer() as producer:
        for number in range(ROWS):
            producer.produce(sales.name, json.dumps({"shop": f"shop-{number % 3}"}), str(number))

    def count(sale: dict[str, str], state) -> None:
        totals[sale["shop"]] = state.get("count", 0) + 1
        state.set("count", totals[sale["shop"]])

    app.dataframe(sales).group_by("shop").update(count, stateful=True)
    app.run(count=ROWS, timeout=60)
    assert totals == {f"shop-{it}": ROWS // 3 for it in range(3)}, totals


def debezium() -> None:
    user, database, rest = "postgres" if os.getuid() == 0 else None, PORT + 10, f"http://127.0.0.1:{PORT + 11}"

    def sql(statement: str) -> bool:
        command = ["psql", "-h", "127.0.0.1", "-p", str(database), "-U", "postgres", "-c", statement]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    settings = {"group.id": "workers", "listeners": rest, "rest.advertised.host.name": "127.0.0.1", "plugin.discovery": "service_load"}
    settings |= {f"{it}.converter": "org.apache.kafka.connect.json.JsonConverter" for it in ("key", "value")}
    settings |= {f"{it}.storage.topic": f"connect-{it}" for it in ("config", "offset", "status")}
    worker = for_java("worker.properties", ["", "producer."], settings)
    connector = {"connector.class": "io.debezium.connector.postgresql.PostgresConnector", "plugin.name": "pgoutput"}
    connector |= {"database.hostname": "127.0.0.1", "database.port": database, "database.user": "postgres"}
    connector |= {"database.password": "", "database.dbname": "postgres", "topic.prefix": "shop"}
    headers = {"Content-Type": "application/json"}
    request = urllib.request.Request(f"{rest}/connectors/shop/config", json.dumps(connector).encode(), headers, method="PUT")
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        os.chmod(folder, 0o777)
        subprocess.run(["initdb", "-U", "postgres", f"{folder}/data"], user=user, cwd=folder, check=True, capture_output=True)
        flags = ["-D", f"{folder}/data", "-k", folder, "-h", "127.0.0.1", "-p", database, "-c", "wal_level=logical"]
        stack.enter_context(running("postgres", "postgres", *flags, user=user))
        wait_until(lambda: sql(f"create table stock (id int primary key, n int); insert into stock select generate_series(1, {ROWS}), 0"))
        stack.enter_context(running("connect", "java", "-cp", "debezium/lib/*", "org.apache.kafka.connect.cli.ConnectDistributed", worker))
        wait_until(lambda: urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))
        assert len(consume("shop.public.stock", ROWS)) == ROWS
        assert sql("update stock set n = 1; delete from stock where id <= 100")
        changes = Counter(it and json.loads(it)["payload"]["op"] for it in consume("shop.public.stock", ROWS + 200))
        assert changes == {"u": ROWS, "d": 100, None: 100}, changes


def main() -> None:
    sennit("init", "--dir", CLUSTER, "--kafka-creates-topics", "east=" + ",".join(f"127.0.0.1:{PORT + it}" for it in range(3)))
    os.environ.update(SENNIT_CLUSTER=f"{CLUSTER}/cluster.toml", SENNIT_TOKEN=(CLUSTER / "admin.token").read_text().strip())
    with ExitStack() as stack:
        for index in range(3):
            stack.enter_context(running(f"east-{index + 1}", SENNIT, "node", "--config", CLUSTER / f"east-{index + 1}/node.toml"))
            wait_until(lambda index=index: socket.create_connection(("127.0.0.1", PORT + index)).close() or True)
        sennit("admin", "found")
        sennit("status", "--wait", 60)
        for framework in spring, quix, debezium:
            framework()
            print("passed", framework.__name__, flush=True)


if __name__ == "__main__":
    main()
