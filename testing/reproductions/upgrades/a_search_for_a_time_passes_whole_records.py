"""With two lost batches, a search for a time passes the whole records between them, and gives a later offset with no error.

With `--control` only the first batch is lost.
"""
import os
import re
import subprocess
import sys
import tomllib

from script import children, main, say, wait_until

from wire import Connection, batch

LOST, AHEAD_MS = b"the batch that is damaged", 4_000_000_000_000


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
        broker, starts = Connection(address), []
        second = b"whole" if "--control" in sys.argv else LOST
        plan = [(b"whole", 5, 1), (LOST, 8, 2), (b"whole", 2, 3), (b"whole", 2, 7), (second, 20, 4), (b"whole", 5, 5), (b"whole", 50, 8)]
        for value, count, ms in plan:
            starts.append(broker.produce("orders", batch([value] * count, timestamp=AHEAD_MS + ms))[1])
        for _ in range(2):
            run("fault", "restart", "east-1")
            run("status", "--wait", 30)
            run("fault", "stop", "east-1")
        for segment in (folder / "east-1/data").glob("*.log"):
            with segment.open("r+b") as file:
                for found in re.finditer(LOST, file.read()):
                    os.pwrite(file.fileno(), b"X", found.start())
        run("fault", "restart", "east-1")
        run("append", "--topic", "orders", "last")
        broker = Connection(address)
        say("batches start at", starts, "with times", [it[2] for it in plan])
        say("fetch errors:", {it: broker.fetch("orders", {0: it})[0].error for it in starts})
        for _ in range(2):
            found = {ms: broker.list_offsets("orders", AHEAD_MS + ms)[0] for ms in range(1, 10)}
            say(found)
        error, offset = found[7]
        return [f"time 7 gave offset {offset}, though {starts[3]} is whole"] * (not error and offset != starts[3])
    finally:
        dev.terminate()
        dev.wait()


main(case, seconds=60)
