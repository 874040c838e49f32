"""After a final refusal, librdkafka renumbers a batch whose answer was lost. It must not be stored twice (BUG-3057)."""

import threading

from confluent_kafka import KafkaError, KafkaException, Producer

from proxy import proxied
from wire import LATEST, PATIENCE_S, Connection


def lose_an_answer_and_be_refused(cluster, settings):
    """Returns the copies of the record whose answer was lost, and the error that stopped the producer, if any."""
    kept, refusing, lost, fatal = cluster.create_topic(), cluster.create_topic(), threading.Event(), None

    def lose_the_first(answer):
        if lost.is_set():
            return answer
        lost.set()
        return None

    with proxied(cluster.brokers().values(), edit_answer=lose_the_first) as bootstrap:
        idempotent = {"bootstrap.servers": bootstrap, "enable.idempotence": True, "message.max.bytes": 4 << 20}
        producer = Producer(idempotent | {"retry.backoff.ms": 5000, "retry.backoff.max.ms": 5000, "log_level": 0} | settings)
        for topic in kept, refusing:
            producer.list_topics(topic)
        producer.produce(kept, b"once")
        assert lost.wait(PATIENCE_S)
        producer.poll(0.5)
        producer.produce(refusing, bytes(2 << 20))
        try:
            assert producer.flush(PATIENCE_S) == 0
        except KafkaException as error:
            fatal = error.args[0].code()
    [(_, copies)] = Connection(cluster.brokers()["east-1"]).list_offsets(kept, LATEST)
    return copies, fatal


def test_librdkafka_is_stopped_before_it_repeats_an_unanswered_batch(cluster):
    assert lose_an_answer_and_be_refused(cluster, {}) == (1, KafkaError.OUT_OF_ORDER_SEQUENCE_NUMBER)


def test_librdkafka_stops_by_itself_with_its_gapless_guarantee(cluster):
    stopped = KafkaError._GAPLESS_GUARANTEE
    assert lose_an_answer_and_be_refused(cluster, {"enable.gapless.guarantee": True}) == (1, stopped)
