"""kcat, as Debian builds it, on an older librdkafka than the other tests'."""

import json
import time

from clients import PATIENCE_S, debian_path, run
from members import committed, new_name


def kcat(bootstrap, *words, stdin=""):
    libraries = debian_path("usr/lib/*/librdkafka.so.1").parent
    command = ["env", f"LD_LIBRARY_PATH={libraries}", debian_path("usr/bin/kcat"), "-b", bootstrap]
    return run([*command, *map(str, words)], stdin).splitlines()


def test_the_guides_first_example_creates_a_topic_and_reads_it(cluster):
    topic = new_name()
    kcat(cluster.bootstrap(), "-P", "-t", topic, stdin="hello\n")
    # kcat brings no context, so far may have yet to hear of the topic.
    deadline = time.monotonic() + PATIENCE_S
    while topic not in cluster.run("topic", "list", "--region", "far"):
        assert time.monotonic() < deadline
    assert kcat(cluster.bootstrap("far"), "-C", "-t", topic, "-c", 1) == ["hello"]


def test_kcat_sends_keys_and_headers_and_reads_the_last_few(cluster, topic):
    lines = "".join(f"key {n}:value {n}\n" for n in range(30))
    kcat(cluster.bootstrap(), "-P", "-t", topic, "-K:", "-H", "by=kcat", "-z", "lz4", stdin=lines)
    last = map(json.loads, kcat(cluster.bootstrap(), "-C", "-t", topic, "-o", -10, "-e", "-J"))
    assert [(it["offset"], it["key"], it["payload"], it["headers"]) for it in last] == [
        (n, f"key {n}", f"value {n}", ["by", "kcat"]) for n in range(20, 30)
    ]
    assert kcat(cluster.bootstrap(), "-Q", "-t", f"{topic}:0:-1") == [f"{topic} [0] offset 30"]


def test_kcat_asks_a_second_region_for_more_last_records_than_there_are(cluster):
    """BUG-4186."""
    far, topic = cluster.bootstrap("far"), cluster.create_settled_topic(2)
    kcat(far, "-P", "-t", topic, "-p", 0, stdin="one\ntwo\n")
    assert kcat(far, "-C", "-t", topic, "-o", -10, "-e") == ["one", "two"]


def test_kcat_resumes_from_its_groups_commits(cluster):
    bootstrap, topic, group = cluster.bootstrap(), cluster.create_topic(3), new_name()
    for numbers in range(30), range(30, 45):
        lines = "".join(f"{n}:{n}\n" for n in numbers)
        kcat(bootstrap, "-P", "-t", topic, "-K:", "-X", "partitioner=murmur2_random", stdin=lines)
        consumed = kcat(bootstrap, "-G", group, "-X", "auto.offset.reset=earliest", "-e", topic)
        assert sorted(map(int, consumed)) == list(numbers)
    assert sum(committed(bootstrap, group).values()) == 45
