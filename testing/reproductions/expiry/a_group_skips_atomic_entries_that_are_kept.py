"""Each sale is one atomic entry in `ledger`, which is kept for ever, and in a topic of notices, which is kept for 5 s.

A group of both topics falls behind, and is reset to `oldest` as the manual says. It must then get every sale, since `ledger` has them all.
With `control` the notices' topic has another name, whose shards sort after the ledger's.
"""
import time

from script import CONTROL, main, say, wait_until
from split_rig import SplitCluster


def case(folder):

    cluster = SplitCluster(folder, {"east": 3}).deploy()
    client = cluster.connect("east")
    session, ledger = client.session(), client.create_topic("ledger", 4, retain="forever")
    others = (client.create_topic(f"notices-{n}", 4, retain="5s") for n in range(900))
    notices = next(it for it in others if (it.shard(0) > ledger.shard(0)) == CONTROL)
    session.join_group("audit", [ledger, notices]).leave()
    for number in range(100):
        session.append([ledger.key(str(number)), notices.key(str(number))], f"sale {number}", key=str(number))
    assert wait_until(lambda: cluster.run("read", "--topic", notices.name, "--from", "oldest").stdout == "", 30)
    time.sleep(2)
    assert cluster.show("group", "reset", "audit", "--to", "oldest").returncode == 0

    read = len(list(session.read([ledger, notices], start="oldest")))
    with session.join_group("audit", [ledger, notices], follow=False) as member:
        got = len(list(member))
        member.commit()
    lag = client.describe_group("audit").lag_entries
    say(f"of ledger and {notices.name}, a reader gets {read} sales, and the group {got}. Its lag is {lag}")
    assert read == 100 == len(list(session.read(ledger)))
    return [f"the group silently passed over {100 - got} of the 100 sales that `ledger` keeps"] if got < 100 else []


main(case)
