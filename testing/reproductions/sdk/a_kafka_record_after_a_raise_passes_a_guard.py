"""After a raise, a Kafka producer's keyed record is invisible to guards and to a state machine's update, so Ann's balance is -100.

A strict topic is raised from one shard to eight. A Kafka producer that was already running has the old count for five minutes,
which is its default, and sends Ann's withdrawal to partition 0. That is acknowledged while an update is deciding on another
withdrawal. The update's guard is on Ann's new shard, and passes. With `control` there is no raise, and the update decides again.

Promise: 16, "The state that it was decided on had every earlier entry of that region with one of its keys"; 12, a key "keeps its
order and its guards through" a raise; CONDITIONAL.md, "an entry's keys count as tags, whoever appends it". This is BUG-5205.
Cause: a strict topic takes a Kafka record on its key's former shard (BUG-2601, which relied on Kafka's records having no tags).
The key counts only on that shard (`keys_in`, crates/protocol/src/lane/log/guarded_shards.rs), and guards go to the present one.
A refusal of the record or of the update passes too.
"""

import time

import sennit
from confluent_kafka import Producer
from dev_rig import DevCluster
from script import CONTROL, judge, say


def apply(balances, entry):
    balances[entry.key.decode()] = balances.get(entry.key.decode(), 0) + int(entry.data)


def shows_bug():
    cluster = DevCluster(lanes=3)
    client = cluster.connect()
    client.create_topic("ledger", 1, retain="forever")
    producer = Producer({"bootstrap.servers": cluster.bootstrap(), "enable.idempotence": True, "partitioner": "murmur2_random"})

    def produce(amount):
        producer.produce("ledger", amount, key="ann", on_delivery=lambda error, it: say("Kafka:", amount, it.partition(), error or "ok"))
        assert producer.flush(20) == 0

    produce("100")
    if not CONTROL:
        client.resize_topic("ledger", 8)
    time.sleep(5)
    ledger = client.describe_topic("ledger")
    bank, once = client.session().state_machine("balances", ledger, {}, apply), ["-100"]
    bank.update("ann", lambda _: "0")

    def decide(balances):
        if once:
            produce(once.pop())
        return "-100" if balances["ann"] >= 100 else None

    try:
        bank.update("ann", decide)
    except sennit.Refused as error:
        say("refused:", error)
        assert not CONTROL
    session = client.session()
    say("the topic:", [(ledger.shards.index(it.shards[0]), it.data) for it in session.read(ledger)])
    say("a read of ann:", [it.data for it in session.read(ledger.key("ann"), only=True)], bank.catch_up())
    return bank.state["ann"] < 0


judge(shows_bug, seconds=120)
