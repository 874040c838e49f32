"""A group works in one region at a time, and resumes in another with nothing skipped."""

import struct
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient

from clients import CLIENTS, CONFLUENT, Record, java_tool
from members import Member, commit, committed, describe, first_error, new_name, poll_for, poll_until, send
from wire import FAR, Connection, one_topic, text

JOIN_GROUP, SYNC_GROUP = 11, 14
TWO_REGIONS = ["--regions", "east,far", "--nodes", "1", "--lanes", "2", "--rtt", "20ms"]


def test_a_member_stands_by_until_the_other_regions_have_left(cluster, topic):
    east, far, group = cluster.bootstrap(), cluster.bootstrap("far"), new_name()
    send(east, topic, range(50))
    first = Member(east, topic, group)
    poll_until(lambda: committed(far, group) == {0: FAR + 50}, first)
    second = Member(far, topic, group)
    send(east, topic, range(50, 80))
    poll_for(5, first, second)
    poll_until(lambda: len(first.numbers) >= 80, first, second)
    assert (first.numbers, second.assignments) == (list(range(80)), [])
    assert [member.member_id for member in describe(far, group).members] == ["works-in-east"]
    first.close()
    send(east, topic, range(80, 100))
    poll_until(lambda: 99 in second.numbers, second)
    second.close()
    assert second.numbers == list(range(80, 100))


def test_an_unforced_move_ends_only_once_the_old_members_have_been_told(cluster, topic):
    """BUG-3073."""
    east, far, group = cluster.bootstrap(), cluster.bootstrap("far"), new_name()
    member = Member(east, topic, group, **{"heartbeat.interval.ms": 8000})
    poll_until(lambda: member.partitions and describe(far, group).members, member)
    cluster.run("group", "move", group, "--kafka", "--region", "far")
    poll_for(1, member)
    assert not member.partitions
    member.close()


def test_a_standby_that_still_claims_partitions_is_assigned_none(cluster, topic):
    """BUG-3321 and BUG-3325. Some clients keep their work until a rebalance completes."""
    group = new_name()
    member = Member(cluster.bootstrap(), topic, group)
    poll_until(lambda: member.partitions and describe(cluster.bootstrap("far"), group).members, member)
    coordinator = describe(cluster.bootstrap("far"), group).coordinator
    broker = Connection(f"{coordinator.host}:{coordinator.port}")
    subscription = struct.pack(">hi", 1, 1) + text(topic) + bytes(4) + one_topic(topic, [bytes(4)])
    protocols = struct.pack(">i", 1) + text("sticky") + struct.pack(">i", len(subscription)) + subscription
    joined = broker.call(JOIN_GROUP, 2, text(group) + struct.pack(">iih", 9000, 9000, 0) + text("consumer") + protocols)
    _, error, generation = joined.take("ihi")
    _, leader, member_id = (joined.read(joined.take("h")[0]).decode() for _ in range(3))
    assert error == 0 and leader != member_id
    synced = broker.call(SYNC_GROUP, 0, text(group) + struct.pack(">i", generation) + text(member_id) + bytes(4))
    error, _, _, topics = synced.take("hihi")
    assert (error, topics) == (0, 0)
    member.close()


def test_each_client_stands_by_for_longer_than_it_retries_errors(cluster, topic):
    east, far = cluster.bootstrap(), cluster.bootstrap("far")
    clients = {new_name(): client for client in CLIENTS}
    send(east, topic, range(10))
    working = [Member(east, topic, group) for group in clients]
    poll_until(lambda: all(committed(far, group) == {0: FAR + 10} for group in clients), *working)
    with ThreadPoolExecutor(len(clients)) as threads:
        waiting = [threads.submit(client.consume, far, topic, 10, group=group) for group, client in clients.items()]
        poll_for(25, *working)
        for member in working:
            member.close()
        send(east, topic, range(10, 20))
        for each in waiting:
            assert [int(record.value) for record in each.result()] == list(range(10, 20))


def test_a_commit_inside_an_atomic_entry_of_a_merged_topic_would_repeat_only_that_entry(cluster):
    east, far, topic, group = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_topic(2), new_name()
    send(east, topic, range(10), 2)
    cluster.run("append", "--shard", f"{topic}/0-1", "10")
    assert len(CONFLUENT.consume(east, f"_merged.{topic}", 11, group=group)) == 11
    poll_until(lambda: committed(far, group) == {0: FAR + 12})
    consumer = Consumer({"bootstrap.servers": east, "group.id": group})
    consumer.commit(offsets=[TopicPartition(f"_merged.{topic}", 0, 11)], asynchronous=False)
    consumer.close()
    poll_until(lambda: committed(far, group) != {0: FAR + 12})
    assert (committed(east, group), committed(far, group)) == ({0: 11}, {0: FAR + 10})
    # BUG-5308.
    assert Connection(cluster.brokers("far")["far-1"]).committed(group, f"_merged.{topic}") == (KafkaError.POLICY_VIOLATION, -1)


def test_a_merged_topic_takes_on_the_shards_of_a_raise(cluster):
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_settled_topic(2)
    merged, running, stopped = f"_merged.{topic}", new_name(), new_name()
    send(east, topic, range(10), 2)
    assert len(CONFLUENT.consume(east, merged, 10, group=stopped)) == 10
    member = Member(east, merged, running)
    poll_until(lambda: len(member.numbers) == 10, member)
    cluster.run("topic", "resize", topic, "--shards", "8")
    for number in range(10, 25):
        cluster.run("append", "--shard", f"{topic}/{number % 8}", str(number))
    poll_until(lambda: 24 in member.numbers, member)
    assert member.numbers[10:] == list(range(10, 25))
    poll_until(lambda: committed(far, running) == {0: FAR + 25}, member)
    member.close()
    assert committed(far, stopped) == {0: FAR + 10}


def test_of_two_regions_that_begin_a_group_at_once_only_one_works(own_cluster):
    cluster = own_cluster("--regions", "east,far", "--nodes", "1", "--lanes", "2", "--rtt", "400ms")
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_topic()
    poll_until(lambda: topic in cluster.run("topic", "list", "--region", "far"))
    members = [Member(east, topic, "billing"), Member(far, topic, "billing")]
    poll_until(lambda: any(member.partitions for member in members), *members)
    poll_for(2, *members)
    assert sorted(bool(member.assignments) for member in members) == [False, True]
    for member in members:
        member.close()


def test_nothing_is_skipped_though_the_regions_offsets_differ(own_cluster):
    cluster = own_cluster(*TWO_REGIONS)
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_topic()
    send(far, topic, range(10))
    first = Member(east, topic, "billing")
    poll_until(lambda: committed(far, "billing") == {0: FAR + 10}, first)
    cluster.run("fault", "split", "east", "far")
    send(east, topic, range(10, 60))
    send(far, topic, range(60, 90))
    poll_until(lambda: len(first.numbers) == 60, first)
    first.close()
    cluster.run("fault", "heal")
    second = Member(far, topic, "billing", **{"client.id": "_group.billing"})
    poll_until(lambda: second.partitions, second)
    send(far, topic, [90])
    poll_until(lambda: 90 in second.numbers, second)
    second.close()
    assert sorted(first.numbers + second.numbers) == list(range(91))
    assert second.numbers[0] == 60


def test_a_moved_group_repeats_nothing_unless_an_operator_accepts_that(own_cluster):
    """BUG-3080."""
    cluster = own_cluster(*TWO_REGIONS)
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_settled_topic()
    for group, choice in ("marked", "accept"), ("unmarked", "accept"), ("unmarked", "refuse"):
        cluster.run("group", "repeats", group, choice, "--kafka")
    groups = ["marked", "unmarked", "forced"]
    assert [cluster.run("group", "repeats", group, "--kafka") for group in groups] == ["accept", "refuse", "refuse"]
    members = [Member(east, topic, group) for group in groups]
    poll_until(lambda: all(member.partitions for member in members), *members)
    cluster.run("fault", "split", "east", "far")
    send(far, topic, [10])
    send(east, topic, range(10))
    poll_until(lambda: all(len(member.numbers) == 10 for member in members), *members)
    for member in members:
        member.close()
    cluster.run("fault", "heal")
    assert len(CONFLUENT.consume(far, topic, 11)) == 11
    poll_until(lambda: all(committed(far, group) for group in groups))

    def consume(group):
        return [int(record.value) for record in CONFLUENT.consume(far, topic, 11, group=group)]

    # A consumer that assigns itself the partition asks before the group has moved.
    assert Connection(far).committed("unmarked", topic) == (KafkaError.POLICY_VIOLATION, -1)
    for group in "unmarked", "forced":
        assert first_error(far, topic, group) == KafkaError.POLICY_VIOLATION
    assert "would get 10 committed records again" in (cluster.folder / "far-1/node.log").read_text()
    assert consume("marked") == [10, *range(10)]
    cluster.run("group", "move", "forced", "--kafka", "--force", "--region", "far")
    assert consume("forced") == [10, *range(10)]


def consumed_in_a_split(own_cluster):
    """In east, the group `billing` has committed 10 to 19. Far has those after its own 0 to 9."""
    cluster = own_cluster(*TWO_REGIONS)
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_settled_topic()
    commit(east, "billing", topic, {0: 0})
    cluster.run("fault", "split", "east", "far")
    send(far, topic, range(10))
    send(east, topic, range(10, 20))
    assert len(CONFLUENT.consume(east, topic, 10, group="billing")) == 10
    return cluster, far, topic


def test_records_that_are_trimmed_are_no_repeats(own_cluster):
    """BUG-4182."""
    cluster, far, topic = consumed_in_a_split(own_cluster)
    cluster.read(topic, "--bookmark", cluster.folder / "consumed")
    cluster.run("fault", "heal")
    poll_until(lambda: Connection(far).committed("billing", topic)[0] == KafkaError.POLICY_VIOLATION)
    cluster.run("trim", "--topic", topic, "--before", cluster.folder / "consumed", "--region", "far")
    assert Connection(far).committed("billing", topic) == (0, FAR)
    assert [int(it.value) for it in CONFLUENT.consume(far, topic, 10, group="billing")] == list(range(10))


def test_a_filtered_members_commit_lets_no_other_consumer_repeat_records(own_cluster):
    """BUG-4183."""
    cluster, far, topic = consumed_in_a_split(own_cluster)
    cluster.run("fault", "heal")

    def after_a_filtered_commit(count):
        member = Member(far, topic, "billing", **{"client.id": "_group.billing", "enable.auto.commit": False})
        poll_until(lambda: 9 in member.numbers, member)
        member.consumer.commit(offsets=[TopicPartition(topic, 0, FAR + count)], asynchronous=False)
        member.close()
        return Connection(far).committed("billing", topic)

    assert after_a_filtered_commit(3) == after_a_filtered_commit(5) == (KafkaError.POLICY_VIOLATION, -1)
    assert committed(far, "billing") == {0: FAR + 5}
    assert after_a_filtered_commit(10) == (0, FAR + 20)


def test_streams_is_stopped_when_its_admin_client_is_refused_a_commit(own_cluster):
    """BUG-5307. That client drops the partition, and would ask for ever."""
    cluster, far, topic = consumed_in_a_split(own_cluster)
    cluster.run("fault", "heal")
    poll_until(lambda: Connection(far).committed("billing", topic)[0] == KafkaError.POLICY_VIOLATION)
    cluster.run("group", "move", "billing", "--kafka", "--region", "far")
    member = Member(far, topic, "billing", **{"client.id": "_group.billing-StreamThread-1-consumer", "enable.auto.commit": False})
    poll_until(lambda: member.numbers, member)
    for client_id, is_stopped in ("monitor", False), ("_group.billing-admin", True):
        admin = AdminClient({"bootstrap.servers": far, "client.id": client_id})
        asked = ConsumerGroupTopicPartitions("billing", [TopicPartition(topic, 0)])
        assert admin.list_consumer_group_offsets([asked])["billing"].result().topic_partitions[0].error
        errors = [it.error().code() for it in member.consumer.consume(100, 2) if it.error()]
        assert (KafkaError.POLICY_VIOLATION in errors) == is_stopped
    member.close()


def test_streams_gets_every_record_once_its_group_accepts_repeats(own_cluster):
    """BUG-5307. A table that is loaded from its own topic would lack those that are left out."""
    cluster, far, topic = consumed_in_a_split(own_cluster)
    cluster.run("fault", "heal")
    poll_until(lambda: Connection(far).committed("billing", topic)[0] == KafkaError.POLICY_VIOLATION)
    cluster.run("group", "move", "billing", "--kafka", "--region", "far", "--force")
    send(far, topic, [20])
    member = Member(far, topic, "billing", **{"client.id": "_group.billing-StreamThread-1-consumer"})
    poll_until(lambda: 20 in member.numbers, member)
    member.close()
    assert member.numbers == list(range(21))


def test_a_commit_holds_in_another_region_until_a_record_after_it_is_dropped(cluster):
    """BUG-3071."""
    east, far, topic, group = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_settled_topic(), new_name()
    bookmark = cluster.folder / new_name()
    send(east, topic, range(10))
    assert len(CONFLUENT.consume(east, topic, 10, group=group)) == 10
    poll_until(lambda: committed(far, group) == {0: FAR + 10})
    # This bookmark is later than the commit's, though it covers the same records.
    other = cluster.create_topic()
    cluster.run("append", "--topic", other, "later")
    cluster.run("read", "--topic", f"{topic},{other}", "--bookmark", bookmark)
    cluster.run("trim", "--topic", topic, "--before", bookmark, "--region", "far")
    send(east, topic, range(10, 20))
    assert len(CONFLUENT.consume(far, topic, 10)) == 10
    assert committed(far, group) == {0: FAR + 10}
    admin = AdminClient({"bootstrap.servers": far})
    [trim] = admin.delete_records([TopicPartition(topic, 0, FAR + 11)]).values()
    assert trim.result().low_watermark == FAR + 11
    assert Connection(cluster.brokers("far")["far-1"]).committed(group, topic) == (KafkaError.POLICY_VIOLATION, -1)
    assert committed(far, group) == {0: FAR + 11}


def test_records_that_another_regions_bookmark_keeps_are_fetched_at_their_offsets(own_cluster):
    """BUG-3074."""
    cluster = own_cluster(*TWO_REGIONS)
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_settled_topic()
    bookmark = cluster.folder / "saved"

    def offsets(count):
        return {int(record.value): record.place for record in CONFLUENT.consume(far, topic, count)}

    send(east, topic, [0])
    assert len(CONFLUENT.consume(east, topic, 1, group="billing")) == len(offsets(1)) == 1
    cluster.run("fault", "split", "east", "far")
    send(far, topic, range(10, 20))
    send(east, topic, range(1, 6))
    assert len(CONFLUENT.consume(east, topic, 5, group="billing")) == 5
    cluster.read(topic, "--bookmark", bookmark)
    cluster.run("fault", "heal")
    kept = {number: place for number, place in offsets(16).items() if number >= 10}
    cluster.run("trim", "--topic", topic, "--before", bookmark, "--region", "far")
    assert committed(far, "billing") == {0: FAR + 1}
    assert offsets(10) == kept
    assert Connection(far).list_offsets(topic, 0) == [(0, FAR + 1)]
    ahead = int(time.time() + 1800) * 1000
    CONFLUENT.produce(far, topic, [Record(b"20", timestamp=ahead)])
    assert Connection(far).list_offsets(topic, ahead) == [(0, FAR + 16)]
    with ThreadPoolExecutor() as threads:
        for records in threads.map(lambda client: client.consume(far, topic, 11), CLIENTS):
            assert {int(record.value): record.place for record in records} == kept | {20: (0, FAR + 16)}


def test_a_member_whose_client_id_names_its_group_gets_nothing_twice_after_a_move(own_cluster):
    cluster = own_cluster(*TWO_REGIONS)
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_settled_topic()
    named = {"client.id": "_group.billing", "enable.auto.commit": False}
    first = Member(east, topic, "billing")
    poll_until(lambda: first.partitions, first)
    cluster.run("fault", "split", "east", "far")
    send(east, topic, range(50))
    send(far, topic, range(50, 80))
    poll_until(lambda: len(first.numbers) == 50, first)
    first.close()
    cluster.run("fault", "heal")
    assert len(CONFLUENT.consume(far, topic, 80)) == 80
    send(far, topic, [80])

    second = Member(far, topic, "billing", **named)
    poll_until(lambda: 80 in second.numbers, second)
    assert second.numbers == list(range(50, 81))
    second.consumer.commit(offsets=[TopicPartition(topic, 0, FAR + 20)], asynchronous=False)
    # A consumer that goes back gets everything.
    second.numbers.clear()
    second.consumer.seek(TopicPartition(topic, 0, FAR + 19))
    poll_until(lambda: 80 in second.numbers, second)
    assert second.numbers == [*range(69, 80), *range(50), 80]
    second.close()

    # That commit still covers what was consumed in east.
    words = ["--bootstrap-server", far, "--topic", topic, "--group", "billing", "--max-messages", 11]
    words += ["--command-property", "client.id=_group.billing", "--formatter-property", "print.offset=true"]
    printed = java_tool("org.apache.kafka.tools.consumer.ConsoleConsumer", *words).splitlines()
    assert printed == [*(f"Offset:{FAR + n - 50}\t{n}" for n in range(70, 80)), f"Offset:{FAR + 80}\t80"]


def test_only_an_operator_moves_a_group_in_a_split_and_the_old_home_stops_when_it_heals(own_cluster):
    cluster = own_cluster(*TWO_REGIONS)
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_topic()
    send(east, topic, range(10))
    first = Member(east, topic, "billing")
    poll_until(lambda: committed(far, "billing") == {0: FAR + 10}, first)
    first.close()
    poll_until(lambda: not describe(far, "billing").members)

    cluster.run("fault", "split", "east", "far")
    old, new = Member(east, topic, "billing"), Member(far, topic, "billing")
    send(far, topic, range(10, 20))
    poll_until(lambda: old.partitions, old, new)
    poll_for(12, old, new)
    assert new.assignments == []
    cluster.run("group", "move", "billing", "--kafka", "--force", "--region", "far")
    poll_until(lambda: committed(far, "billing") == {0: FAR + 20}, old, new)
    cluster.run("fault", "heal")
    poll_until(lambda: not old.partitions, old, new)
    assert new.numbers == list(range(10, 20))
    assert "another region has taken a Kafka group" in (cluster.folder / "east-1/node.log").read_text()

    cluster.run("group", "lower-offsets", "billing", "accept", "--kafka")
    cluster.run("group", "move", "billing", "--kafka", "--region", "east")
    poll_until(lambda: old.partitions, old, new)
    assert not new.partitions
    old.close()
    new.close()
