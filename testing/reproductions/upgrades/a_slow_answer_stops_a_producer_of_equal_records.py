"""BUG-3201 again: after one answer that took 4 s, a refusal and an equal record stop librdkafka, which had every answer.

With `--control` the disk is not slow.
"""
import os
import subprocess
import sys
import time
import tomllib

from confluent_kafka import KafkaException, Producer
from script import children, main, say, wait_until


def case(folder):
    def run(*words):
        subprocess.run([os.environ["SENNIT"], "--cluster", folder / "cluster.toml", *map(str, words)], check=True, capture_output=True)

    flags = ["--dir", folder, "--port", os.environ["PORT"], "--regions", "east", "--nodes", "1", "--lanes", "2"]
    with (folder / "dev.log").open("w") as log:
        children.append(dev := subprocess.Popen([os.environ["SENNIT"], "dev", *flags], cwd=folder, stdout=log, stderr=log))
    try:
        assert wait_until(lambda: "bootstrap.servers" in (folder / "dev.log").read_text(), 30)
        address = tomllib.loads((folder / "cluster.toml").read_text())["regions"][0]["nodes"][0]["kafka"]
        run("topic", "create", "orders", "--shards", 1)
        producer, errors = Producer({"bootstrap.servers": address, "enable.idempotence": True, "message.max.bytes": 4 << 20, "compression.type": "gzip"}), []

        def send(value):
            producer.produce("orders", value, timestamp=1000, on_delivery=lambda error, _: errors.append(error and error.name()))
            assert not producer.flush(30)

        send("first")
        if "--control" not in sys.argv:
            run("fault", "slow-disk", "east-1", "--sync-delay", "4s")
        send("tick")
        run("fault", "heal")
        time.sleep(8)
        send(bytes(2 << 20))
        assert errors == [None, None, "MSG_SIZE_TOO_LARGE"], errors
        try:
            send("tick")
            send("last")
        except (KafkaException, SystemError) as error:
            return [f"the producer stopped: {error.__cause__ or error}"]
        say(errors)
        return [it for it in errors[3:] if it]
    finally:
        dev.terminate()
        dev.wait()


main(case, seconds=60)
