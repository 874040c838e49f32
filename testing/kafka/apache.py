"""Apache Kafka in place of Sennit, to show that the tests ask for what Kafka does.

A test that needs Sennit's commands or a second region is skipped. Each of the others passes, or is listed here.
"""

import uuid
from contextlib import contextmanager

import pytest
from confluent_kafka.admin import AdminClient, NewTopic

from clients import JAVA, require
from members import poll_until
from real_kafka import real_kafka
from wire import LATEST, Connection

KEYS = "Kafka takes a key on any partition. So does Sennit, unless the topic was created natively."
RECREATED = "In Kafka, a topic that takes a deleted one's name begins at offset 0."
DIFFERENCES = {
    "test_a_retry_is_known_whichever_broker_it_reaches": "In Kafka, only a partition's leader takes its records.",
    "test_every_broker_gives_a_groups_last_commit": "In Kafka, only the group's coordinator does.",
    "test_partitions_take_turns_when_an_answer_has_room_for_only_one": "Kafka sends each producer's batch whole.",
    "test_records_that_were_read_ahead_are_not_sent_once_they_are_trimmed": "Kafka sends each producer's batch whole.",
    "test_keys_go_where_native_clients_put_them_or_are_refused[sarama]": KEYS,
    "test_a_misplaced_key_is_refused_with_the_setting_that_mends_it": KEYS,
    "test_an_idle_producer_goes_on_through_raises": KEYS,
    "test_a_batch_that_was_placed_before_a_raise_is_stored_once_where_its_keys_readers_look": KEYS,
    "test_librdkafka_is_stopped_before_it_repeats_an_unanswered_batch": "Kafka stores the record twice.",
    "test_a_batch_behind_a_refused_one_is_only_told_to_try_again": KEYS,
    "test_a_batch_of_many_runs_keeps_its_order_and_offsets[none]": "Kafka limits a batch to 1 MiB, and Sennit a record.",
    "test_a_batch_that_is_too_large_or_damaged_is_refused_whole": "Kafka does not limit what a batch decompresses to.",
    "test_a_request_that_is_too_large_ends_its_connection": "Kafka takes requests of up to 100 MiB.",
    "test_a_deleted_topic_takes_its_records_and_commits_with_it": RECREATED,
    "test_no_offset_or_sequence_carries_over_to_a_new_topic_of_the_same_name": RECREATED,
    "test_a_consumer_that_missed_the_deletion_skips_nothing": RECREATED,
    "test_what_is_not_supported_says_so": "Kafka supports most of those, and words its refusals differently.",
}


class Cluster:
    def __init__(self, addresses):
        self.addresses = addresses

    def brokers(self, region="east"):
        if region != "east":
            pytest.skip("it needs a second region")
        return {f"east-{number}": address for number, address in enumerate(self.addresses, 1)}

    def bootstrap(self, region="east"):
        return ",".join(self.brokers(region).values())

    def create_topic(self, partitions=1):
        """The first broker leads every partition, since tests that speak the protocol themselves ask that one."""
        if partitions > 1000:
            pytest.skip("Kafka needs longer than a test waits to create so many replicas")
        name, admin = f"t{uuid.uuid4().hex[:12]}", AdminClient({"bootstrap.servers": self.bootstrap()})
        admin.create_topics([NewTopic(name, partitions, replica_assignment=[[0, 1, 2]] * partitions)])[name].result()
        leader = Connection(self.addresses[0])
        poll_until(lambda: set(leader.list_offsets(name, LATEST, range(partitions))) == {(0, 0)})
        return name

    def __getattr__(self, name):
        pytest.skip(f"it needs Sennit's `{name}`")


@contextmanager
def running(folder):
    require("java")
    # Kafka's retention goes by the producers' timestamps, and some tests' are years old.
    with real_kafka(folder, JAVA, 3, ["log.retention.ms=-1"]) as brokers:
        yield Cluster(brokers.addresses)
