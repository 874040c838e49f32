"""A topic with a native retention of 5 s is made compacted, is then natively set to `forever`, and gets its policy back.

Nobody asks for 5 s again, so its entries must stay. With `split`, far sets 30d in a split while east sets the policy.
`control` sets the longer retention before the policy is changed, with no split.
"""
import sys
import time

from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource
from http_rig import create_settled, ok, run

IS_SPLIT = "split" in sys.argv


def check(cluster):
    admin = AdminClient({"bootstrap.servers": cluster.endpoints(port="kafka")[0], "log_level": 0})
    east, far = cluster.endpoints()[0], cluster.endpoints("far")[0]

    def set_policy(value):
        entry = ConfigEntry("cleanup.policy", value, incremental_operation=AlterConfigOpType.SET)
        resource = ConfigResource("topic", "ledger", incremental_configs=[entry])
        admin.incremental_alter_configs([resource])[resource].result()

    def set_retention(node, value):
        ok(node, "PUT", "/v1/topics/ledger/retention", retain=value)

    create_settled(east, "ledger", 1)
    set_retention(east, "5s")
    time.sleep(2)
    if "control" in sys.argv:
        set_retention(east, "forever")
        set_policy("compact")
    elif IS_SPLIT:
        cluster.cli("fault", "split", "east", "far")
        set_policy("compact")
        set_retention(far, "30d")
        cluster.cli("fault", "heal")
        cluster.cli("status", "--wait", "60")
        time.sleep(5)
    else:
        set_policy("compact")
        set_retention(east, "forever")
    cluster.cli("append", "--topic", "ledger", stdin=b"deposit\n" * 100)
    set_policy("delete")
    time.sleep(14)
    counts = []
    for node in east, far:
        counts.append(len(ok(node, "GET", "/v1/read", topic="ledger", start="oldest")["entries"]))
        print("the retention is", ok(node, "GET", "/v1/topics/ledger")["retain"], "and", counts[-1], "of 100 entries are left")
    return counts != [100, 100]


run(check, "east,far", flags=["--lanes", "4"])
