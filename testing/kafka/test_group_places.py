"""A group is given its right place, or an error. It is never sent out of range by a trim, a move or a recreated topic."""

import random

import pytest
from confluent_kafka import Consumer, KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient

from clients import CONFLUENT
from members import commit, committed, new_name, poll_until, send
from wire import API_VERSIONS, EARLIEST, FAR, LATEST, Connection

TWO_REGIONS = ["--regions", "east,far", "--nodes", "1", "--lanes", "2", "--rtt", "20ms"]
STEP = 1 << 43
REFUSED = (KafkaError.POLICY_VIOLATION, -1)


def recreate(cluster, topic):
    """Returns once every region serves the new one."""
    brokers = [Connection(cluster.bootstrap(it["name"]).split(",")[0]) for it in cluster.description["regions"]]
    firsts = [it.list_offsets(topic, EARLIEST)[0][1] for it in brokers]
    cluster.run("topic", "delete", topic, "--yes")
    cluster.run("topic", "create", topic, "--shards", 1)
    for broker, first in zip(brokers, firsts, strict=True):
        poll_until(lambda it=broker, old=first: it.list_offsets(f"_merged.{topic}", EARLIEST)[0][1] > old + STEP // 2)


def end_of(broker, topic):
    return Connection(broker).list_offsets(topic, LATEST)[0][1]


def numbers(bootstrap, topic, count, **more):
    return [int(it.value) for it in CONFLUENT.consume(bootstrap, topic, count, **more)]


def test_offset_0_is_the_beginning_of_a_recreated_topic(cluster):
    """BUG-5301."""
    topic, group, east = cluster.create_settled_topic(), new_name(), cluster.bootstrap()
    recreate(cluster, topic)
    send(east, topic, range(5))
    broker = Connection(cluster.brokers()["east-1"])
    assert [broker.fetch(topic, {0: offset})[0].count for offset in [0, STEP - 5]] == [5, 5]
    assert broker.fetch(topic, {0: 3})[0].error == KafkaError.OFFSET_OUT_OF_RANGE
    for offset in 0, STEP - 5:
        commit(east, group, topic, {0: offset})
        assert committed(east, group) == {0: STEP}


def test_a_merged_group_keeps_its_place_in_the_topics_that_were_not_recreated(cluster):
    """BUG-5304."""
    orders, notes = cluster.create_settled_topic(), cluster.create_settled_topic()
    merged, group, east = f"_merged.{orders}__{notes}", new_name(), cluster.bootstrap()
    send(east, notes, [0])
    send(east, orders, range(1, 4))
    assert numbers(east, merged, 4, group=group) == [0, 1, 2, 3]
    send(east, orders, [4, 5])
    recreate(cluster, notes)
    send(east, notes, [6])
    assert Connection(cluster.brokers()["east-1"]).fetch(merged, {0: 4})[0].error == KafkaError.POLICY_VIOLATION
    poll_until(lambda: committed(cluster.bootstrap("far"), group) == {0: STEP + FAR + 3})
    assert numbers(east, merged, 3, group=group) == [4, 5, 6]


def test_a_commit_that_is_out_of_range_goes_with_its_topic(cluster):
    """BUG-5304."""
    topic, east, groups = cluster.create_settled_topic(), cluster.bootstrap(), {new_name(): it for it in [0, 5, 20]}
    send(east, topic, range(10))
    admin = AdminClient({"bootstrap.servers": east})
    [trim] = admin.delete_records([TopicPartition(topic, 0, 8)]).values()
    trim.result()
    for group, offset in groups.items():
        commit(east, group, topic, {0: offset})
        assert committed(east, group) == {0: offset}
    recreate(cluster, topic)
    poll_until(lambda: not any(committed(east, group) for group in groups))


def test_a_commit_before_a_gap_is_in_range_after_a_move(own_cluster):
    """BUG-5303."""
    cluster = own_cluster(*TWO_REGIONS)
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_settled_topic()
    bookmark = cluster.folder / "saved"
    commit(east, "billing", topic, {0: 0})
    cluster.run("fault", "split", "east", "far")
    send(east, topic, range(10))
    send(far, topic, [10])
    cluster.read(topic, "--region", "far", "--bookmark", bookmark)
    cluster.run("fault", "heal")
    assert len(numbers(east, topic, 11)) == len(numbers(far, topic, 11)) == 11
    for region in "east", "far":
        cluster.run("trim", "--topic", topic, "--before", bookmark, "--region", region)
    commit(east, "billing", topic, {0: 4})
    cluster.run("group", "repeats", "billing", "accept", "--kafka")
    poll_until(lambda: Connection(far).committed("billing", topic) == (0, FAR + 1))


@pytest.mark.parametrize("by_snapshot", [True, False])
def test_a_moved_merged_group_skips_nothing_that_a_trim_has_kept(own_cluster, by_snapshot):
    """BUG-5303. A trim behind a snapshot stops short, and after any other the group is refused."""
    cluster = own_cluster(*TWO_REGIONS)
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_settled_topic()
    merged, bookmark = f"_merged.{topic}", cluster.folder / "saved"
    cluster.run("group", "repeats", "billing", "accept", "--kafka")
    commit(east, "billing", merged, {0: 0})
    cluster.run("fault", "split", "east", "far")
    send(east, topic, [0, 1])
    send(far, topic, [2, 3])
    commit(east, "billing", merged, {0: 2})
    cluster.read(topic, "--bookmark", bookmark)
    cluster.run("fault", "heal")
    assert numbers(far, topic, 4) == [2, 3, 0, 1]
    cluster.run("group", "move", "billing", "--kafka", "--region", "far")
    if by_snapshot:
        cluster.run("snapshot", "save", "totals", "--region", "far", "--bookmark", bookmark, stdin="state")
        cluster.run("snapshot", "trim", "totals", "--topic", topic, "--region", "far")
        assert numbers(far, merged, 4, group="billing") == [2, 3, 0, 1]
    else:
        cluster.run("trim", "--topic", topic, "--before", bookmark, "--region", "far")
        assert Connection(far).committed("billing", merged) == REFUSED


@pytest.mark.parametrize("seed", [1, 2])
def test_a_group_skips_nothing_without_an_error_whatever_is_trimmed_raised_or_recreated(own_cluster, seed):
    """After each step, far must refuse each of east's groups, or give it an offset from which it gets all that it lacks."""
    cluster, choose = own_cluster(*TWO_REGIONS), random.Random(seed)
    east, far = cluster.bootstrap(), cluster.bootstrap("far")
    orders, notes = cluster.create_settled_topic(), cluster.create_settled_topic()
    sources = {"one": orders, "both": f"_merged.{orders}__{notes}"}
    had, sent, judged = {group: set() for group in sources}, iter(range(1000)), 0

    def records(bootstrap, source):
        """Each number's offset, from the first to the end. Every step ends with a record, so there is one."""
        broker, end = Connection(bootstrap), end_of(bootstrap, source)
        consumer, found = Consumer({"bootstrap.servers": bootstrap, "group.id": "none", "fetch.wait.max.ms": 10}), {}
        consumer.assign([TopicPartition(source, 0, broker.list_offsets(source, EARLIEST)[0][1])])
        while end - 1 not in found.values():
            record = consumer.poll(30)
            found[int(record.value())] = record.offset()
        consumer.close()
        return found

    def kept_in_far(topic):
        return {int(it["data"]) for it in cluster.read(topic, "--region", "far", "--from", "remains")}

    def append(region, topic, count):
        cluster.run("append", "--topic", topic, "--region", region, stdin="\n".join(str(next(sent)) for _ in range(count)))

    def catch_up():
        append("east", orders, 1)
        append("far", orders, 1)
        for source in sources.values():
            poll_until(lambda it=source: end_of(east, it) + FAR == end_of(far, it))

    for group, source in sources.items():
        cluster.run("group", "repeats", group, "accept", "--kafka")
        commit(east, group, source, {0: 0})
    for step in range(5):
        cluster.run("fault", "split", "east", "far")
        for region in "east", "far":
            for topic in orders, notes:
                append(region, topic, choose.randint(1, 3))
        for group, source in sources.items():
            unread = [it for it in records(east, source).items() if it[0] not in had[group]]
            taken = unread[: choose.randint(1, len(unread))]
            had[group] |= {number for number, _ in taken}
            commit(east, group, source, {0: taken[-1][1] + 1})
        bookmark = cluster.folder / f"saved-{step}"
        cluster.read(orders, "--region", choose.choice(["east", "far"]), "--from", "remains", "--bookmark", bookmark)
        cluster.run("fault", "heal")
        catch_up()
        match choose.choice(["trim", "trim", "recreate", "raise"]):
            case "trim":
                cluster.run("trim", "--topic", orders, "--before", bookmark, "--region", "far")
            case "recreate":
                recreate(cluster, notes)
            case "raise":
                cluster.run("topic", "resize", notes, "--shards", 2 ** (step + 1))
        catch_up()
        for group, source in sources.items():
            if (answer := Connection(far).committed(group, source)) != REFUSED:
                there = records(far, source)
                kept = kept_in_far(orders) | (kept_in_far(notes) if group == "both" else set())
                assert answer[0] == 0 and answer[1] >= min(there.values()), (step, group)
                assert kept - had[group] <= {it for it in there if there[it] >= answer[1]}, (step, group)
                judged += 1
    assert judged >= 3


def test_a_group_moves_to_lower_offsets_only_once_an_operator_accepts_that(cluster):
    """BUG-5305. Neither a forced move nor accepted repeats say that its program compares no offsets."""
    topic, group, far = cluster.create_settled_topic(), new_name(), cluster.bootstrap("far")
    east = Connection(cluster.brokers()["east-1"])
    send(far, topic, range(10))
    commit(far, group, topic, {0: FAR + 4})
    poll_until(lambda: committed(cluster.bootstrap(), group) == {0: 4})
    cluster.run("group", "repeats", group, "accept", "--kafka")
    cluster.run("group", "move", group, "--kafka", "--force")
    for choice, answer in ("refuse", REFUSED), ("accept", (0, 4)), ("refuse", REFUSED):
        assert (east.committed(group, topic) == REFUSED) == (cluster.run("group", "lower-offsets", group, "--kafka") == "refuse")
        cluster.run("group", "lower-offsets", group, choice, "--kafka")
        assert east.committed(group, topic) == answer


def test_a_commit_on_one_partition_lifts_no_refusal_of_lower_offsets_on_another(cluster):
    """BUG-5880. Only a group that an earlier release moved is spared."""
    topic, group, far = cluster.create_settled_topic(2), new_name(), cluster.bootstrap("far")
    send(far, topic, range(10), 2)
    commit(far, group, topic, {0: FAR + 4})
    poll_until(lambda: committed(cluster.bootstrap(), group) == {0: 4})
    cluster.run("group", "move", group, "--kafka")
    commit(cluster.bootstrap(), group, topic, {1: 2})
    assert Connection(cluster.brokers()["east-1"]).committed(group, topic) == REFUSED


def test_sarama_skips_nothing_of_a_recreated_topic_from_0_or_from_a_deleted_topics_offset(cluster):
    """BUG-6102. It goes to the end from any offset below the earliest, and never resets after a fetch."""
    topic = cluster.create_settled_topic()
    recreate(cluster, topic)
    send(cluster.bootstrap("far"), topic, range(5))
    sarama = Connection(cluster.brokers("far")["far-1"])
    sarama.call(API_VERSIONS, 3, b"\0\x07sarama\x021\0")
    assert sarama.list_offsets(topic, EARLIEST) == [(0, 0)]
    assert [sarama.fetch(topic, {0: offset})[0].count for offset in [0, FAR + 3]] == [5, 5]
    assert sarama.fetch(topic, {0: STEP + 3})[0].error == KafkaError.POLICY_VIOLATION


def test_a_deleted_topics_commit_keeps_no_group_out_of_an_earlier_region(cluster):
    """BUG-6103."""
    topic, group, far = cluster.create_settled_topic(), new_name(), cluster.bootstrap("far")
    send(far, topic, range(3))
    assert numbers(far, topic, 3, group=group) == [0, 1, 2]
    recreate(cluster, topic)
    send(far, topic, [3])
    assert numbers(cluster.bootstrap(), topic, 1, group=group) == [3]


def test_a_group_that_two_regions_create_in_a_split_is_refused_lower_offsets(own_cluster):
    """BUG-5880. East wins it with no move."""
    cluster = own_cluster(*TWO_REGIONS)
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_settled_topic(2)
    send(far, topic, range(10), 2)
    commit(east, "other", topic, {0: 0})
    poll_until(lambda: committed(far, "other"))
    cluster.run("fault", "split", "east", "far")
    commit(far, "billing", topic, {0: FAR + 4})
    commit(east, "billing", topic, {1: 2})
    cluster.run("fault", "heal")
    poll_until(lambda: committed(east, "billing") == {0: 4, 1: 2})
    assert Connection(east).committed("billing", topic) == REFUSED
