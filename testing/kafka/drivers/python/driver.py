"""Does one job with confluent-kafka, which is librdkafka. clients.py describes jobs."""

import json
import sys
from base64 import b64decode, b64encode

from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition


def decode(text):
    return None if text is None else b64decode(text)


def encode(data):
    return None if data is None else b64encode(data).decode()


def produce(job, settings):
    settings = settings | {"enable.idempotence": job.get("idempotent", False)}
    producer = Producer(settings | {"compression.type": job["compression"], "partitioner": "murmur2_random"})
    reports = [None] * len(job["records"])
    for index, item in enumerate(job["records"]):

        def report(error, message, index=index):
            reports[index] = (error, {"partition": message.partition(), "offset": message.offset()})

        headers = [(header["name"], decode(header["value"])) for header in item["headers"]]
        content = {"key": decode(item["key"]), "value": decode(item["value"]), "headers": headers}
        producer.produce(job["topic"], **content, timestamp=item["timestamp"] or 0, on_delivery=report)
    producer.flush()
    for error, _ in reports:
        if error:
            sys.exit(str(error))
    return [place for _, place in reports]


def consume(job, settings):
    topic, group = job["topic"], job.get("group")
    settings |= {"group.id": group or "unused", "enable.auto.commit": bool(group), "auto.offset.reset": "earliest"}
    consumer = Consumer(settings | {"check.crcs": True})
    if group:
        consumer.subscribe([topic])
    else:
        partitions = consumer.list_topics(topic).topics[topic].partitions
        consumer.assign([TopicPartition(topic, index, OFFSET_BEGINNING) for index in partitions])
    items = []
    while len(items) < job["count"]:
        for it in consumer.consume(1000, 0.1):
            if it.error():
                sys.exit(str(it.error()))
            headers = [{"name": name, "value": encode(value)} for name, value in it.headers() or []]
            place = {"timestamp": it.timestamp()[1], "partition": it.partition(), "offset": it.offset()}
            items.append({"key": encode(it.key()), "value": encode(it.value()), "headers": headers} | place)
    consumer.close()
    return items


if __name__ == "__main__":
    job = json.load(sys.stdin)
    settings = {"bootstrap.servers": job["bootstrap"]}
    if "token" in job:
        settings |= {"security.protocol": "SASL_SSL", "ssl.ca.location": job["authority"]}
        settings |= {"sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": job["token"]}
    json.dump((produce if "records" in job else consume)(job, settings), sys.stdout)
