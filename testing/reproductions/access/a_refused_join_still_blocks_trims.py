"""A join that is refused still blocks another token's trims behind snapshots.

1. A worker's token lacks `--read _group.billing`. Its join is refused, and no group exists, but the trim of `orders` fails.
2. A member of `mailer`, a group of `mail`, once names `ledger` by mistake and is refused. The trim of `ledger` then fails.

The trimming token has all that SNAPSHOTS.md asks for, since neither topic has a group. The control makes neither join.
"""
import sys

from script import main, say
from secure_rig import SecureCluster

CONTROL = bool({"control", "--control"} & set(sys.argv))


def case(folder):
    cluster, faults = SecureCluster(folder), []
    for topic in ("orders", "ledger", "mail"):
        cluster.must("topic", "create", topic, "--shards", 2)
        cluster.must("append", "--topic", topic, "entry")
    own = "orders,ledger,_snapshot.orders,_snapshot.ledger"
    keeper = cluster.add_token("keeper", "--read", own, "--append", own, "--trim", own, wait=0)
    worker = cluster.add_token("worker", "--read", "orders", "--append", "_group.billing")
    cluster.must("read", "--topic", "mail", "--group", "mailer")
    for topic, group, token in [("orders", "billing", worker), ("ledger", "mailer", None)]:
        if not CONTROL:
            joined = cluster.run("read", "--topic", topic, "--group", group, token=token)
            assert joined.returncode == 1
            say("the join:", joined.stderr.strip())
        cluster.must("read", "--topic", topic, "--bookmark", folder / topic, token=keeper)
        cluster.must("snapshot", "save", topic, "--bookmark", folder / topic, token=keeper, input="state")
        trimmed = cluster.run("snapshot", "trim", topic, "--topic", topic, token=keeper)
        say("the trim:", trimmed.returncode, trimmed.stderr.strip())
        if trimmed.returncode:
            faults.append(f"{topic} cannot be trimmed")
    say("groups:", cluster.must("group", "list").split(), "and `group delete billing`:", cluster.run("group", "delete", "billing").stderr.strip())
    return faults


main(case)
