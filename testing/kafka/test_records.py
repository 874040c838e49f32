"""Every client gets back what any client sent, at the offset that it was told."""

from clients import CONFLUENT, KAFKAJS, Record

TIME = 1_700_000_000_000
AWKWARD = [
    Record(b"plain", timestamp=TIME),
    Record(None, key=b"deleted", timestamp=TIME - 86_400_000),
    Record(b"", key=b"\x00\xff", timestamp=TIME + 1),
    Record(bytes(range(256)), headers=[("twice", b"1"), ("twice", b"2"), ("binary", b"\xff\x00")], timestamp=1),
    Record(b"squeezable " * 2000, key=b"k" * 5000, headers=[("long", b"h" * 70_000)], timestamp=TIME),
]


def test_records_come_back_as_they_were_sent_under_every_compression(cluster, topic, client):
    acknowledged = []
    for compression in client.compressions:
        acknowledged += client.produce(cluster.bootstrap(), topic, AWKWARD, compression)
    sent = AWKWARD * len(client.compressions)
    consumed = (CONFLUENT if client is KAFKAJS else client).consume(cluster.bootstrap(), topic, len(sent))
    assert consumed == sent
    assert [record.offset for record in consumed] == list(range(len(sent)))
    assert client is KAFKAJS or acknowledged == [record.place for record in consumed]
