"""A restore from a standby region's bucket has a topic, counts its entries, and has lost every one of them.

Default settings. `orders` is backed up in both regions. East copies it to `orders-v2` and deletes it, and the cluster is
lost 12 s later. The restored point is before the copy and the deletion, so either `orders` or its copy must be whole.
`control` restores from east's bucket instead, whose lanes had local appends after that point.
"""
import time

from disk_rig import DiskCluster
from script import CONTROL, main, say, wait_until

COUNT = 100


def case(folder):

    old = DiskCluster(folder, "old", {"east": 3, "far": 3}).found(has_bucket=True)
    client = old.connect("east")
    session, orders = client.session(), client.create_topic("orders", 4, "forever")
    for number in range(COUNT):
        session.append(orders.shard(number % 4), f"order {number}")
    time.sleep(1)
    assert wait_until(old.is_backed_up, 150, every=0.2), "the buckets never had everything"
    say("status is healthy, and both buckets have everything")

    copy = client.create_topic("orders-v2", 4, "forever")
    for number, entry in enumerate(session.read(orders)):
        session.append(copy.shard(number % 4), entry.data)
    client.delete_topic("orders")
    time.sleep(12)
    old.kill()

    new = old.restore("new", "east" if CONTROL else "far")
    if new is None:
        return ["the restore was refused"]
    new.must("status", "--wait", 60)
    faults = []
    for region in new.regions:
        client = new.connect(region)
        counts = {topic.name: len(list(client.session().read(topic, start="oldest"))) for topic in client.topics()}
        say(region, "has", counts)
        if max(counts.values(), default=0) < COUNT:
            faults.append(f"{region} has {counts} of the {COUNT} orders that were backed up")
    return faults


main(case, seconds=285)
