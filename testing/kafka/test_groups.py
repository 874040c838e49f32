"""Consumers share a group, and its commits outlast its coordinator."""

import struct
from concurrent.futures import ThreadPoolExecutor
from subprocess import CalledProcessError

import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient

from clients import java_tool
from members import Member, commit, committed, describe, new_name, poll_for, poll_until, send
from wire import FAR, OFFSET_FETCH, Connection, one_topic, text

OFFSET_COMMIT, JOIN_GROUP, HEARTBEAT, LEAVE_GROUP = 8, 11, 12, 13
COORDINATOR_LOAD_IN_PROGRESS = 14


def coordinator_of(cluster, group):
    port = describe(cluster.bootstrap(), group).coordinator.port
    [node] = [name for name, address in cluster.brokers().items() if address.endswith(f":{port}")]
    return node


def security(cluster, token):
    tls = {"security.protocol": "SASL_SSL", "ssl.ca.location": str(cluster.folder / cluster.description["authority"])}
    return tls | {"sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": token}


def test_each_client_joins_a_group_and_resumes_from_its_commits(cluster, client):
    bootstrap, topic, group = cluster.bootstrap(), cluster.create_topic(3), new_name()
    for numbers in range(30), range(30, 45):
        send(bootstrap, topic, numbers, 3)
        consumed = client.consume(bootstrap, topic, len(numbers), group=group)
        assert sorted(int(record.value) for record in consumed) == list(numbers)
    assert committed(bootstrap, group) == {0: 15, 1: 15, 2: 15}


def test_each_client_shares_a_group_among_its_processes(cluster, client):
    bootstrap, topic, group = cluster.bootstrap(), cluster.create_topic(2), new_name()

    def shares():
        return [len(member.assignment.topic_partitions) for member in describe(bootstrap, group).members]

    with ThreadPoolExecutor() as threads:
        both = [threads.submit(client.consume, bootstrap, topic, 10, group=group) for _ in range(2)]
        poll_until(lambda: shares() == [1, 1])
        send(bootstrap, topic, range(20), 2)
        consumed = sorted([int(record.value) for record in each.result()] for each in both)
    assert consumed == [list(range(0, 20, 2)), list(range(1, 20, 2))]


def test_a_static_member_restarts_without_a_rebalance(cluster):
    bootstrap, topic, group = cluster.bootstrap(), cluster.create_topic(2), new_name()
    one, other = (Member(bootstrap, topic, group, **{"group.instance.id": name}) for name in ("one", "other"))
    poll_until(lambda: len(one.partitions) == len(other.partitions) == 1, one, other)
    had, assignments = one.partitions, len(other.assignments)
    one.close()
    again = Member(bootstrap, topic, group, **{"group.instance.id": "one"})
    poll_until(lambda: again.partitions, again, other)
    poll_for(1, again, other)
    assert (again.partitions, len(other.assignments)) == (had, assignments)
    again.close()
    other.close()


def test_kafkas_tool_lists_describes_resets_and_deletes_a_group(cluster, topic):
    bootstrap, group = cluster.bootstrap(), new_name()

    def tool(*words):
        return java_tool(
            "org.apache.kafka.tools.consumer.group.ConsumerGroupCommand", "--bootstrap-server", bootstrap, *words
        )

    send(bootstrap, topic, range(20))
    member = Member(bootstrap, topic, group)
    poll_until(lambda: committed(bootstrap, group) == {0: 20}, member)
    send(bootstrap, topic, range(20, 50))
    assert group in tool("--list").split()
    assert f"{topic} 0 20 50 30 rdkafka-" in " ".join(tool("--describe", "--group", group).split())
    admin = AdminClient({"bootstrap.servers": bootstrap})
    with pytest.raises(KafkaException, match="NON_EMPTY_GROUP"):
        admin.delete_consumer_groups([group])[group].result()
    member.close()
    tool("--reset-offsets", "--group", group, "--topic", topic, "--shift-by", -5, "--execute")
    assert committed(bootstrap, group) == {0: 15}
    tool("--delete", "--group", group)
    assert committed(bootstrap, group) == {} and group not in tool("--list").split()


def test_a_group_outlasts_its_coordinator_and_a_restart_of_every_node(own_cluster):
    cluster = own_cluster("--regions", "east", "--nodes", "3", "--lanes", "4")
    bootstrap, topic, group = cluster.bootstrap(), cluster.create_topic(4), new_name()
    one, other = members = [Member(bootstrap, topic, group) for _ in range(2)]

    def consume(numbers):
        poll_until(lambda: len(one.partitions - other.partitions) == len(other.partitions) == 2, *members)
        send(bootstrap, topic, numbers, 4)
        poll_until(lambda: sum(committed(bootstrap, group).values()) == numbers.stop, *members)

    consume(range(400))
    coordinator = coordinator_of(cluster, group)
    assignments = [len(member.assignments) for member in members]
    cluster.run("fault", "kill", coordinator)
    consume(range(400, 800))
    assert [len(member.assignments) for member in members] == assignments, "BUG-3073: a failover is no rebalance"
    assert sorted(one.numbers + other.numbers) == list(range(800)) and len(one.numbers) == 400
    for member in members:
        member.close()

    for node in cluster.brokers().keys() - {coordinator}:
        cluster.run("fault", "kill", node)
    for node in cluster.brokers():
        cluster.run("fault", "restart", node)
    cluster.wait_until_healthy()
    send(bootstrap, topic, range(800, 900), 4)
    last = Member(bootstrap, topic, group)
    poll_until(lambda: len(last.numbers) >= 100, last)
    last.close()
    assert sorted(last.numbers) == list(range(800, 900))


def test_a_new_coordinator_knows_a_member_that_has_yet_to_find_it(own_cluster):
    """BUG-3073. The member's heartbeat waits at the paused node."""
    cluster = own_cluster("--regions", "east", "--nodes", "3", "--lanes", "4")
    topic = cluster.create_topic(2)
    first = Member(cluster.bootstrap(), topic, "billing", **{"session.timeout.ms": 120_000})
    poll_until(lambda: first.partitions, first)
    old = coordinator_of(cluster, "billing")
    others = ",".join(address for name, address in cluster.brokers().items() if name != old)
    cluster.run("fault", "pause", old)
    cluster.read("_kafka.groups")  # This waits for the failover.
    assert len(describe(others, "billing").members) == 1
    second = Member(others, topic, "billing")
    poll_until(lambda: len(describe(others, "billing").members) == 2, second)
    poll_for(1, second)
    assert not second.partitions
    cluster.run("fault", "resume", old)
    poll_until(lambda: len(first.partitions) == len(second.partitions) == 1, first, second)
    first.close()
    second.close()


def test_a_coordinator_that_wakes_gives_no_stale_offset(own_cluster):
    cluster = own_cluster("--regions", "east", "--nodes", "3", "--lanes", "4")
    topic, brokers = cluster.create_topic(), cluster.brokers()
    send(cluster.bootstrap(), topic, range(10))

    def commit(bootstrap, offset):
        consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": "billing"})
        consumer.commit(offsets=[TopicPartition(topic, 0, offset)], asynchronous=False)
        consumer.close()

    for offset in range(0, 6, 2):
        commit(cluster.bootstrap(), offset)
        old = coordinator_of(cluster, "billing")
        others = ",".join(address for name, address in brokers.items() if name != old)
        cluster.run("fault", "pause", old)
        cluster.read("_kafka.groups")  # This waits for the failover.
        commit(others, offset + 1)
        cluster.run("fault", "resume", old)
        assert committed(brokers[old], "billing") == {0: offset + 1}
        cluster.wait_until_healthy()


def test_a_coordinator_whose_successor_has_come_and_gone_takes_its_groups_back(own_cluster):
    """BUG-3700. The appended record is the one with which a coordinator begins."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    topic = cluster.create_topic()
    for offset in range(10):
        commit(cluster.bootstrap(), "billing", topic, {0: offset})
        cluster.run("append", "--shard", "_kafka.groups/1", "--input", "json", stdin='{"data_base64": "AA=="}')
    assert committed(cluster.bootstrap(), "billing") == {0: 9}


def test_every_broker_gives_a_groups_last_commit(cluster, topic):
    """BUG-2280."""
    group, brokers = new_name(), [Connection(address) for address in cluster.brokers().values()]
    send(cluster.bootstrap(), topic, range(10))
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap(), "group.id": group})
    for offset in range(10):
        consumer.commit(offsets=[TopicPartition(topic, 0, offset)], asynchronous=False)
        assert [broker.committed(group, topic) for broker in brokers] == [(0, offset)] * 3
    consumer.close()


def test_old_commits_are_trimmed_and_the_last_of_each_partition_is_kept(own_cluster):
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    bootstrap, topic = cluster.bootstrap(), cluster.create_topic(2)
    send(bootstrap, topic, range(600), 2)
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": "busy"})
    consumer.commit(offsets=[TopicPartition(topic, 1, 7)], asynchronous=False)
    for offset in range(300):
        consumer.commit(offsets=[TopicPartition(topic, 0, offset, "m" * 4000)], asynchronous=False)
    consumer.close()
    poll_until(lambda: sum(map(len, cluster.groups_offsets())) < 100)
    cluster.run("fault", "restart", "east-1")
    cluster.wait_until_healthy()
    assert committed(bootstrap, "busy") == {0: 299, 1: 7}


def test_the_commits_of_deleted_topics_take_up_none_of_a_groups_room(own_cluster):
    """BUG-3081. Each topic's commits take over half of that."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    for _ in range(2):
        topic, consumer = cluster.create_topic(1024), Consumer({"bootstrap.servers": cluster.bootstrap(), "group.id": "daily"})
        offsets = [TopicPartition(topic, index, 0, "m" * 4000) for index in range(1024)]
        for first in range(0, 1024, 128):
            consumer.commit(offsets=offsets[first : first + 128], asynchronous=False)
        consumer.close()
        assert len(committed(cluster.bootstrap(), "daily")) == 1024
        cluster.run("topic", "delete", topic, "--yes")


def left_by_a_trim(cluster, topic):
    """Saves a snapshot at the topic's end, and trims behind it."""
    bookmark = cluster.folder / new_name()
    cluster.read(topic, "--from", "oldest", "--bookmark", bookmark)
    cluster.run("snapshot", "save", topic, "--bookmark", bookmark, stdin="state")
    cluster.run("snapshot", "trim", topic, "--topic", topic)
    return [int(entry["data"]) for entry in cluster.read(topic, "--from", "oldest")]


def test_a_trim_behind_a_snapshot_stops_at_a_groups_commit(cluster, topic):
    """BUG-3151."""
    group = new_name()
    send(cluster.bootstrap(), topic, range(10))
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap(), "group.id": group})
    consumer.commit(offsets=[TopicPartition(topic, 0, 4)], asynchronous=False)
    consumer.close()
    assert left_by_a_trim(cluster, topic) == list(range(4, 10))


def test_a_trim_behind_a_snapshot_spares_a_partition_that_a_group_has_yet_to_commit_on(cluster):
    """BUG-3151."""
    topic = cluster.create_topic(2)
    for partition in range(2):
        cluster.run("append", "--shard", f"{topic}/{partition}", partition)
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap(), "group.id": new_name()})
    consumer.commit(offsets=[TopicPartition(topic, 0, 1)], asynchronous=False)
    consumer.close()
    assert left_by_a_trim(cluster, topic) == [1]


@pytest.mark.parametrize("prefix", ["", "_merged."])
def test_a_trim_behind_a_snapshot_waits_for_a_group_that_has_only_subscribed(cluster, prefix):
    """BUG-3151."""
    east, topic, group = cluster.bootstrap(), cluster.create_settled_topic(), new_name()
    send(east, topic, range(3))
    member = Member(east, prefix + topic, group, **{"enable.auto.commit": False})
    poll_until(lambda: member.partitions, member)
    assert left_by_a_trim(cluster, topic) == [0, 1, 2]
    member.close()
    assert (left_by_a_trim(cluster, topic), committed(east, group)) == ([0, 1, 2], {})
    commit(east, group, prefix + topic, {0: 2})
    assert left_by_a_trim(cluster, topic) == [2]


def test_a_subscription_holds_back_a_later_topic_of_its_name_only_once_it_is_made_again(cluster, topic):
    """BUG-3151."""
    east, group = cluster.bootstrap(), new_name()

    def subscribe():
        member = Member(east, topic, group, **{"enable.auto.commit": False})
        poll_until(lambda: member.partitions and describe(cluster.bootstrap("far"), group).members, member)
        member.close()
        poll_until(lambda: not describe(cluster.bootstrap("far"), group).members)

    subscribe()
    cluster.run("topic", "delete", topic, "--yes")
    cluster.run("topic", "create", topic, "--shards", 1)
    send(east, topic, [0])
    assert left_by_a_trim(cluster, topic) == []
    subscribe()
    send(east, topic, [1])
    assert left_by_a_trim(cluster, topic) == [1]


@pytest.mark.parametrize("prefix", ["", "_merged."])
def test_a_member_that_outlives_its_topic_holds_back_the_next_of_that_name(cluster, prefix):
    """BUG-3151."""
    east, far, topic, group = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_settled_topic(), new_name()
    member = Member(east, prefix + topic, group, **{"enable.auto.commit": False})
    poll_until(lambda: member.partitions and describe(far, group).members, member)
    member.consumer.pause(member.consumer.assignment())
    cluster.run("topic", "delete", topic, "--yes")
    cluster.run("topic", "create", topic, "--shards", 1)
    send(east, topic, [0])
    assert left_by_a_trim(cluster, topic) == [0]
    member.close()
    poll_until(lambda: not describe(far, group).members)
    assert left_by_a_trim(cluster, topic) == [0]


def test_a_trim_behind_a_snapshot_waits_for_a_group_whose_commit_is_out_of_range(cluster, topic):
    """BUG-3151."""
    send(cluster.bootstrap(), topic, range(3))
    commit(cluster.bootstrap(), new_name(), topic, {0: 99})
    assert left_by_a_trim(cluster, topic) == [0, 1, 2]


def test_a_subscription_holds_back_a_trim_though_its_token_names_shards(own_cluster):
    """BUG-3813."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2", "--tls")
    topic = cluster.create_topic(2)
    token = cluster.run("token", "add", "listed", "--read", f"{topic}/0-1,_group.mine", "--append", "_group.mine")
    cluster.run("append", "--topic", topic, 7)
    member = Member(cluster.bootstrap(), topic, "mine", **{"enable.auto.commit": False} | security(cluster, token))
    poll_until(lambda: member.numbers, member)
    assert left_by_a_trim(cluster, topic) == [7]
    member.close()


def test_one_topics_error_hides_no_other_topics_commits(own_cluster):
    """BUG-3703."""
    cluster = own_cluster("--regions", "east,far", "--nodes", "1", "--lanes", "2", "--rtt", "20ms", "--tls")
    granted, hidden = cluster.create_settled_topic(), cluster.create_settled_topic(2)
    token = cluster.run("token", "add", "narrow", "--read", f"{granted},_group.mine")
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap(), "group.id": "mine"} | security(cluster, cluster.token))
    consumer.commit(offsets=[TopicPartition(granted, 0, 0), TopicPartition(hidden, 1, 0)], asynchronous=False)
    consumer.close()
    poll_until(lambda: committed(cluster.bootstrap("far"), "mine", **security(cluster, token)) == {0: FAR})


def test_an_outage_does_not_send_a_request_for_commits_to_another_coordinator(own_cluster):
    """BUG-3703. librdkafka asks again after a closed connection or this code, but not after NOT_COORDINATOR."""
    cluster = own_cluster("--regions", "east", "--nodes", "3", "--lanes", "2")
    topic, broker = cluster.create_topic(), Connection(cluster.brokers()["east-1"])
    commit(cluster.bootstrap(), "billing", topic, {0: 0})
    for node in "east-2", "east-3":
        cluster.run("fault", "kill", node)
    broker.send(OFFSET_FETCH, 2, text("billing") + one_topic(topic, [bytes(4)]))
    assert not broker.input.peek(1) or broker.receive().read()[-2:] == struct.pack(">h", COORDINATOR_LOAD_IN_PROGRESS)


def test_a_commit_of_version_1_is_stored(own_cluster):
    """BUG-3327."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    topic, broker = cluster.create_topic(2), Connection(cluster.bootstrap())
    partitions = [struct.pack(">iqq", index, 7 + index, 1) + text("note") for index in range(2)]
    answer = broker.call(OFFSET_COMMIT, 1, text("old") + struct.pack(">i", -1) + text("") + one_topic(topic, partitions))
    assert [answer.take("ih") for _ in answer.partitions()] == [(0, 0), (1, 0)]
    assert committed(cluster.bootstrap(), "old") == {0: 7, 1: 8}


def test_nobody_gives_the_groups_topic_another_count_or_a_shorter_retention(own_cluster, capfd):
    """BUG-3075."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")

    def is_refused(action, *words):
        with pytest.raises(CalledProcessError):
            cluster.run("topic", action, "_kafka.groups", *words)
        return "16 shards" in capfd.readouterr().err

    assert is_refused("create", "--shards", 16) and is_refused("create", "--shards", 1, "--retain", "forever")
    assert committed(cluster.bootstrap(), "first") == {}
    assert is_refused("set-retention", "30d") and is_refused("set-retention", "default")


def test_without_tokens_no_client_takes_records_from_the_groups_topic(own_cluster, capfd):
    """BUG-4021."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    topic, end = cluster.create_topic(), cluster.folder / "end"
    commit(cluster.bootstrap(), "billing", topic, {0: 0})
    cluster.read("_kafka.groups", "--from", "end", "--bookmark", end)
    with pytest.raises(CalledProcessError):
        cluster.run("trim", "--topic", "_kafka.groups", "--before", end)
    assert "only the nodes trim" in capfd.readouterr().err
    for action, *words in ["delete", "--yes"], ["resize", "--shards", 32], ["set-retention", "1s"]:
        with pytest.raises(CalledProcessError):
            cluster.run("topic", action, "_kafka.groups", *words)
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap()})
    used = [TopicPartition("_kafka.groups", shard, it.stop) for shard, it in enumerate(cluster.groups_offsets()) if it]
    for outcome in admin.delete_records(used).values():
        with pytest.raises(KafkaException, match="TOPIC_AUTHORIZATION_FAILED"):
            outcome.result()
    cluster.run("fault", "restart", "east-1")
    cluster.wait_until_healthy()
    assert used and committed(cluster.bootstrap(), "billing") == {0: 0}


def test_a_token_reaches_only_the_groups_that_it_is_granted(own_cluster, capfd):
    cluster = own_cluster("--regions", "east", "--nodes", "3", "--lanes", "4", "--tls")
    bootstrap, topic = cluster.bootstrap(), cluster.create_topic()
    grants = ["--read", f"{topic},_group.mine,_group.watched", "--append", "_group.mine"]
    without_topic = cluster.run("token", "add", "bare", "--read", "_group.mine", "--append", "_group.mine")
    by_shard = cluster.run("token", "add", "listed", "--read", f"{topic}/0,_group.mine", "--append", "_group.mine")
    token = cluster.run("token", "add", "narrow", *grants)

    def commit(token, group, topic=topic):
        consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": group} | security(cluster, token))
        try:
            consumer.commit(offsets=[TopicPartition(topic, 0, 0)], asynchronous=False)
        finally:
            consumer.close()

    commit(cluster.token, "theirs")
    commit(cluster.token, "watched")
    commit(token, "mine")
    assert committed(bootstrap, "watched", **security(cluster, token)) == {0: 0}
    with pytest.raises(KafkaException, match="GROUP_AUTHORIZATION_FAILED"):
        commit(token, "watched")
    with pytest.raises(KafkaException, match="GROUP_AUTHORIZATION_FAILED"):
        committed(bootstrap, "theirs", **security(cluster, token))
    # BUG-3138: a commit of the same offset needed no grant for its topic.
    commit(token, "mine")
    with pytest.raises(KafkaException, match="TOPIC_AUTHORIZATION_FAILED"):
        commit(without_topic, "mine")
    commit(by_shard, "mine", f"_merged.{topic}")
    admin = AdminClient({"bootstrap.servers": bootstrap} | security(cluster, token))
    assert {group.group_id for group in admin.list_consumer_groups().result().valid} == {"mine", "watched"}

    cluster.run("read", "--topic", "_kafka.groups", "--from", "end", "--bookmark", cluster.folder / "end")
    with pytest.raises(CalledProcessError):
        cluster.run("trim", "--topic", "_kafka.groups", "--before", cluster.folder / "end")
    assert "grant" in capfd.readouterr().err, "BUG-3075"

    for cluster.token, reason in (token, "grant"), (None, "token"):
        for words in ["read"], ["append", "forged"]:
            capfd.readouterr()
            with pytest.raises(CalledProcessError):
                cluster.run(*words, "--topic", "_kafka.groups")
            assert reason in capfd.readouterr().err


def test_a_generation_is_never_reused_though_the_group_was_empty(cluster, topic):
    """BUG-6101."""
    group, joins = new_name(), []
    commit(cluster.bootstrap(), group, topic, {0: 0})
    coordinator = describe(cluster.bootstrap(), group).coordinator
    broker, protocols = Connection(f"{coordinator.host}:{coordinator.port}"), struct.pack(">i", 1) + text("range") + bytes(4)
    for _ in range(2):
        joined = broker.call(JOIN_GROUP, 2, text(group) + struct.pack(">iih", 9000, 9000, 0) + text("consumer") + protocols)
        _, error, generation = joined.take("ihi")
        _, _, member = (joined.read(joined.take("h")[0]).decode() for _ in range(3))
        assert error == 0
        joins.append((generation, member))
        heartbeats = [broker.call(HEARTBEAT, 0, text(group) + struct.pack(">i", generation) + text(it)).take("h") for _, it in joins]
        assert heartbeats == [(KafkaError.UNKNOWN_MEMBER_ID,)] * (len(joins) - 1) + [(0,)]
        assert broker.call(LEAVE_GROUP, 0, text(group) + text(member)).take("h") == (0,)
        # The coordinator lets go of an empty group in its third round of upkeep.
        poll_for(3.5)
    assert joins[0][0] < joins[1][0]
