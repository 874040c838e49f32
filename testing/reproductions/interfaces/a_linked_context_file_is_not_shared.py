"""A command replaces a `--context` or `--bookmark` that is a symbolic link, and never updates the file behind it.

Two services share one context file, the first through a link in its own folder. The second then gets none of what the
first has seen, so its payment is replayed before the order. Both exit with 0.
Likewise a linked bookmark: once the link is made again, a reader with `--from end` skips entries.
The control gives the files' own paths.
"""
import sys
import time
from pathlib import Path

from http_rig import run

CONTROL = bool({"control", "--control"} & set(sys.argv))


def check(cluster):
    def linked(name):
        real, link = Path(cluster.top, name), Path(cluster.top, name + ".link")
        real.touch()
        link.unlink(missing_ok=True)
        link.symlink_to(real)
        return real if CONTROL else link

    def data(*words):
        return [line.split("\t")[-1] for line in cluster.cli("read", *words).stdout.decode().splitlines()]

    cluster.cli("append", "--shard", "3", "--context", linked("seen"), "order")
    cluster.cli("--region", "far", "append", "--shard", "4", "--context", f"{cluster.top}/seen", "payment")
    time.sleep(3)
    replay = data("--shard", "3,4", "--region", "far")
    assert len(replay) == 2
    print("far replays", replay)

    data("--shard", "5", "--from", "end", "--bookmark", linked("place"))
    cluster.cli("append", "--shard", "5", "between the runs")
    resumed = data("--shard", "5", "--from", "end", "--bookmark", linked("place"))
    print("the second run gets", resumed)
    return replay != ["order", "payment"] or not resumed


run(check, "east,far", flags=("--rtt", "600ms"))
