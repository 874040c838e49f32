"""Changing only `cleanup.policy`, to `compact` and back, takes away a topic's own retention, and its records expire.

The region keeps entries for 10 s, and the topic for 30 days, which DescribeConfigs shows as `retention.ms`. No call names
`retention.ms`, so it must stay, and so must the records. With `control`, the policy is only set to `delete`.
"""

import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource
from dev_rig import DevCluster
from script import CONTROL, judge


def shows_bug():
    with DevCluster("--retain-age", "10s", ready_s=60).healthy() as cluster:
        cluster.must("topic", "create", "ledger", "--shards", 1)
        cluster.must("topic", "set-retention", "ledger", "30d")
        settings = {"bootstrap.servers": cluster.bootstrap()}
        admin, producer, outcomes = AdminClient(settings), Producer(settings), []
        for n in range(100):
            producer.produce("ledger", f"entry {n}", on_delivery=lambda error, _: outcomes.append(error))
        producer.flush(30)
        assert outcomes == [None] * 100

        def describe(when):
            [future] = admin.describe_configs([ConfigResource("topic", "ledger")]).values()
            print(when, {name: it.value for name, it in future.result().items() if name in ("retention.ms", "cleanup.policy")})

        describe("at first:")
        for policy in ["delete"] if CONTROL else ["compact", "delete"]:
            change = ConfigEntry("cleanup.policy", policy, incremental_operation=AlterConfigOpType.SET)
            [future] = admin.incremental_alter_configs([ConfigResource("topic", "ledger", incremental_configs=[change])]).values()
            future.result()
            describe(f"after cleanup.policy={policy}:")
        deadline = time.monotonic() + 40
        while (left := len(cluster.values("ledger", "--from", "oldest"))) == 100 and time.monotonic() < deadline:
            time.sleep(1)
        print(f"{left} of 100 records are left")
        return left != 100


judge(shows_bug, seconds=None)
