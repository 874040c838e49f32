"""A restore changes the order and the offsets of a region that only reads, though `status` said that all was backed up.

Default settings. East and far append to one shard during a short split of all three, and central, which only reads, is the last to
get its links back. Long after central has
delivered everything, and once every bucket has everything, the cluster is restored from east's bucket.
With `control`, central appends one unrelated entry before the backup.
"""
import time

from disk_rig import DiskCluster
from script import CONTROL, main, say, wait_until

COUNT = 20


def consume(cluster, region):
    """The values at each of the partition's offsets, counted from its first."""
    from confluent_kafka import Consumer, TopicPartition

    servers = ",".join(f"127.0.0.1:{cluster.ports[node] + 2000}" for node in cluster.nodes(region))
    consumer = Consumer({"bootstrap.servers": servers, "security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "log_level": 0,
                         "sasl.username": "token", "sasl.password": cluster.token, "group.id": "unused", "enable.auto.commit": False,
                         "ssl.ca.location": str(cluster.home / "authority.pem")})
    consumer.assign([TopicPartition("orders", 0, 0)])
    records = consumer.consume(2 * COUNT, timeout=20)
    consumer.close()
    assert len(records) == 2 * COUNT and not any(record.error() for record in records), "Kafka's consumer did not get every record"
    return {record.offset() - records[0].offset(): record.value().decode() for record in records}


def replay(cluster, region):
    client = cluster.connect(region)
    return [entry.data.decode() for entry in client.session().read(client.topic("orders"))]


def case(folder):
    old = DiskCluster(folder, "old", {"east": 3, "central": 3, "far": 3}).with_relays().found(has_bucket=True)
    shard = old.connect("east").create_topic("orders", 1).shard(0)
    assert wait_until(lambda: all(old.run("read", "--region", it, "--topic", "orders").returncode == 0 for it in old.regions), 20, every=0.2)
    sessions = {region: old.connect(region).session() for region in old.regions}
    time.sleep(1)
    old.split("far", "east")
    old.split("far", "central")
    old.split("east", "central")
    for number in range(COUNT):
        for region in ("east", "far"):
            sessions[region].append(shard, f"{region[0]}{number}")
        time.sleep(0.05)
    for pair in [("east", "far"), ("east", "central"), ("far", "central")]:
        time.sleep(3)
        old.heal(*pair)
    assert wait_until(lambda: all(len(replay(old, it)) == 2 * COUNT for it in old.regions), 30, every=0.2), "the split did not heal"
    before = {region: replay(old, region) for region in old.regions}
    if CONTROL:
        sessions["central"].append(0, "unrelated")
    time.sleep(2)
    assert wait_until(old.is_backed_up, 150, every=0.2), "the buckets never had everything"
    say("status is healthy, and every bucket has everything")
    old.kill()

    new = old.restore("new", "east")
    if new is None:
        return ["the restore was refused"]
    new.must("status", "--wait", 60)
    faults = []
    for region in new.regions:
        after, offsets = replay(new, region), consume(new, region)
        moved = sum(offsets.get(offset) != value for offset, value in enumerate(before[region]))
        if after != before[region] or moved:
            say(region, "had:", *before[region])
            say(region, "has:", *after)
            skipped = set(before[region][COUNT:]) - {value for offset, value in offsets.items() if offset >= COUNT}
            faults.append(f"in {region}, {moved} of {2 * COUNT} offsets have another record, and a consumer that resumes at {COUNT} skips {len(skipped)}")
    return faults


main(case, seconds=285)
