"""Creating a topic again with the same count must change nothing, and no key of a stored topic may move (TOPICS.md, CHANGELOG.md).

$SENNIT_OLD is release 0.4.0. It creates `orders`, and the cluster is upgraded. South is then added by the recipe. A service that
was waiting for south creates its topic as it starts, with the same count. No node or link fails, and no link is slowed.
With `control`, the service starts only when south lists the topic.
"""
import os
import time

from deployment_rig import Deployment
from script import CONTROL, background, main, say, wait_until


def case(folder):
    import sennit

    cluster = Deployment(folder, {"east": 3}, program=os.environ["SENNIT_OLD"]).deploy()
    cluster.must("topic", "create", "orders", "--shards", 8)
    cluster.must("append", "--topic", "orders", "--key", "k1", "from 0.4.0")
    cluster.stop(*cluster.nodes())
    cluster.program = os.environ["SENNIT"]
    cluster.start(*cluster.nodes())
    cluster.must("status", "--wait", 60)

    def update(region):
        client = cluster.connect(region)
        orders, session = client.topic("orders"), client.session()
        reader = session.read(orders.key("k1"))
        list(reader)
        session.append(orders, "guarded", key="k1", tag="k1", unless_changed=reader.bookmark)

    def start_service():
        wait_until(lambda: len(cluster.running("south")) == 3, 60)
        while True:
            try:
                client = cluster.connect("south", connect_timeout=60)
                if CONTROL:
                    client.topic("orders")
                return client.session().append(client.create_topic("orders", 8), "from south", key="k1")
            except sennit.SennitError:
                time.sleep(0.02)

    update("east")
    service = background(start_service)
    cluster.add_region("south", cluster.nodes("east"))
    service.join(60)
    assert not service.is_alive(), "the service did not start"
    cluster.must("status", "--wait", 60)
    time.sleep(5)
    client, faults = cluster.connect("east"), []
    places = [(it.data.decode(), client.shard_name(it.shards[0])) for it in client.session().read(client.topic("orders"))]
    say("the key's entries:", places)
    if len({shard for _, shard in places}) > 1:
        faults.append("the key has two shards")
    for region in ("east", "south"):
        try:
            update(region)
        except sennit.SennitError as error:
            faults.append(f"a read and guard by key fails in {region}: {error}")
    return faults


main(case)
