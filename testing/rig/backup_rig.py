"""A cluster that copies itself to its bucket every second, and whose restores are awaited until they are healthy."""

import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Self

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition
from disk_rig import DiskCluster
from node_rig import UPLOAD_SOON


class BackupCluster(DiskCluster):
    command_timeout_s = 130

    def __init__(self, folder: Path, name: str, regions: Mapping[str, int], config: str = UPLOAD_SOON) -> None:
        super().__init__(folder, name, regions, config)

    def found(self, *flags: object, lanes: int = 4, shards: int = 16, has_bucket: bool = True) -> Self:
        return super().found(*flags, lanes=lanes, shards=shards, has_bucket=has_bucket)

    def restore(
        self,
        name: str,
        source: str = "east",
        regions: Mapping[str, int] | None = None,
        flags: Sequence[object] = (),
        is_healthy: bool = True,
    ) -> Self | None:
        new = super().restore(name, source, regions, flags)
        if new and is_healthy:
            new.healthy()
        return new

    def consume(
        self, region: str, topic: str, partition: int = 0, offset: int = -2, seconds: float = 10
    ) -> tuple[Any, list[tuple[int, str]], list[str]]:
        """A partition's watermarks, its (offset, value) pairs, and any errors."""
        consumer: Any = Consumer(
            self.kafka(
                region,
                group_id="reader",
                enable_auto_commit=False,
                enable_partition_eof=True,
                auto_offset_reset="error",
                fetch_wait_max_ms=20,
            )
        )
        got, errors, marks, deadline = [], [], None, time.monotonic() + seconds
        try:
            marks = consumer.get_watermark_offsets(TopicPartition(topic, partition), timeout=seconds / 2)
        except KafkaException as error:
            errors.append(error.args[0].name())
        consumer.assign([TopicPartition(topic, partition, offset)])
        while True:
            record = consumer.poll(0.2)
            if time.monotonic() > deadline:
                errors.append("never reached the end")
                break
            if record is not None and record.error():
                errors += [record.error().name()] * (record.error().code() != KafkaError._PARTITION_EOF)
                break
            if record is not None:
                got.append((record.offset(), record.value().decode()[:24]))
        consumer.close()
        return marks, got, errors
