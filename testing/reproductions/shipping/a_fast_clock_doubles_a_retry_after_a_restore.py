"""A restore must end Kafka's idempotent producers, or their retries are stored twice. It needs libfaketime.

One broker's clock is an hour fast as it gives a producer its id. The producer's batch is backed up, the cluster is restored, and the
producer sends that batch again. The bug: it is stored again. With `control`, every clock is right.
With `restorer`, only the clock of `sennit restore` is an hour fast. The bug is then that every new producer is fenced.
"""
import glob
import json
import os
import subprocess
import sys
import time

from wire import Connection, batch
from script import CONTROL, children, main, say, wait_until

SENNIT, PORT, ON_RESTORER = os.environ["SENNIT"], int(os.environ["PORT"]), "restorer" in sys.argv
SITES = "east=" + ",".join(f"127.0.0.1:{PORT + n}" for n in range(3))
FAST = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME": "+3600"}


def run(home, *words):
    return subprocess.run([SENNIT, "--cluster", home / "cluster.toml", *words], check=True, capture_output=True, text=True).stdout


def start(home, first_clock):
    """Without TLS or tokens, which `wire` does not speak."""
    (home / "cluster.toml").write_text((home / "cluster.toml").read_text().replace('authority = "authority.pem"', ""))
    for node, clock in ("east-1", first_clock), ("east-2", {}), ("east-3", {}):
        (home / node / "node.toml").write_text(f'name = "{node}"\ncluster = "../cluster.toml"\ndata = "data"\n')
        command = [SENNIT, "node", "--config", home / node / "node.toml"]
        children.append(subprocess.Popen(command, stderr=subprocess.DEVNULL, env=os.environ | clock))


def case(folder):
    old, new = folder / "old", folder / "new"
    for bucket in "a", "b":
        (folder / bucket).mkdir()
    subprocess.run([SENNIT, "init", "--dir", old, "--lanes", "3", "--bucket", folder / "a", SITES], check=True, capture_output=True)
    start(old, {} if CONTROL or ON_RESTORER else FAST)
    run(old, "admin", "found")
    run(old, "status", "--wait", "60")
    run(old, "topic", "create", "orders", "--shards", "1")
    broker = Connection(f"127.0.0.1:{PORT + 2000}")
    payment = batch([b"pay 100"], broker.new_producer(), 0)
    assert broker.produce("orders", payment) == (0, 0)
    time.sleep(2)
    assert wait_until(lambda: json.loads(run(old, "status", "--json", "--wait", "60"))["regions"][0]["bucket"]["lag_ms"] == 0, 100)
    for node in children:
        node.kill()
        node.wait()

    command = [SENNIT, "restore", "--dir", new, "--from", folder / "a", "--bucket", folder / "b", SITES]
    subprocess.run(command, check=True, capture_output=True, env=os.environ | (FAST if ON_RESTORER else {}))
    start(new, {})
    run(new, "status", "--wait", "90")
    broker = Connection(f"127.0.0.1:{PORT + 2000}")
    say("the retry gets the error and offset", broker.produce("orders", payment))
    error, _ = broker.produce("orders", batch([b"new"], broker.new_producer(), 0))
    copies = run(new, "read", "--topic", "orders").count("pay 100")
    say("a new producer gets the error", error, "and the log has", copies, "of the payment")
    return ["the retry was stored again"] * (copies > 1) + [f"a producer that was born after the restore got error {error}"] * bool(error)


main(case)
