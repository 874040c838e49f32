"""A writer that asks about each number in turn, and awaits each append, meets no limit of `was_committed` (PROMISES.md).

Under $RELEASE_0_5, such a writer makes 15,000 transfers between two keys each, in a topic that was raised before it began. After the
upgrade its restart loop must go on. $RELEASE_0_5_PYTHON has that release's SDK. With `control`, $SENNIT runs from the start.
"""
import os
import subprocess
import sys

from deployment_rig import Deployment
from script import CONTROL, main

WRITER = """
import sys, sennit
client = sennit.connect(sys.argv[1], token=sys.argv[2])
ledger, writer = client.topic("ledger"), client.writer("teller")
for number in range(1, int(sys.argv[3]) + 1):
    keys = [ledger.key(f"from-{number}"), ledger.key(f"to-{number}")]
    if not writer.was_committed(number, keys):
        writer.append(number, keys, str(number))
"""


def case(folder):
    first = os.environ["SENNIT" if CONTROL else "RELEASE_0_5"]
    cluster = Deployment(folder, {"east": 3}, ("--lanes", 1, "--shards", 16), program=first).deploy()

    def write(python, through):
        return subprocess.run([python, "-c", WRITER, cluster.file, cluster.token, str(through)], capture_output=True, text=True).stderr

    cluster.must("topic", "create", "ledger", "--shards", 2)
    cluster.must("topic", "resize", "ledger", "--shards", 4)
    for through in (14_990, 15_000):
        assert not (error := write(sys.executable if CONTROL else os.environ["RELEASE_0_5_PYTHON"], through)), error
    cluster.stop(*cluster.nodes())
    cluster.program = os.environ["SENNIT"]
    cluster.start(*cluster.nodes())
    cluster.must("status", "--wait", 60)
    errors = [write(sys.executable, 15_010) for _ in range(3)]
    if all(errors):
        return [f"every restart of the writer fails: {errors[-1].splitlines()[-1]}"]
    assert len(cluster.must("read", "--topic", "ledger").splitlines()) == 15_010
    return []


main(case)
