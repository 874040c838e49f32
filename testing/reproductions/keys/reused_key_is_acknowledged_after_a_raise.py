"""In a raised topic, an entry for other shards under a used key is acknowledged, and not appended.

`control` creates the topic with 8 shards."""

import sennit
from plain_rig import PlainCluster, run
from script import SetUpFailed


def scenario(is_control):
    client = PlainCluster({"east": 3}, 4).connect()
    client.create_topic("ledger", 8 if is_control else 1)
    topic, session, key = client.resize_topic("ledger", 8), client.session(), client.new_key()
    for name in ("alice", "bob"):
        session.append(topic.key(name), "open")
    alices, bobs = (entry.shards for entry in session.read(topic))
    if alices == bobs:
        raise SetUpFailed("the keys share a shard")
    first = session.append(topic.key("alice"), "+20", idempotency_key=key)
    try:
        second = session.append(topic.key("bob"), "+20", idempotency_key=key)
    except sennit.KeyReused:
        return False
    print(f"alice's got {first}, and bob's {second}; bob's shard has", [entry.data for entry in session.read(bobs)])
    return True


run(scenario)
