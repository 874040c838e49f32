"""After a forced move and a heal, a Streams group is deleted, and its changelog is kept. A restart must still restore the winner's state.

This makes Streams' requests. With `control`, the group is not deleted.
"""

import struct
import threading
import time

from kafka_requests import Wire
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge

LOG, text = "sums-store-changelog", Wire.text


def call(wire, key, version, body):
    body = struct.pack(">hhi", key, version, 0) + text(wire.client_id) + body
    wire.socket.sendall(struct.pack(">i", len(body)) + body)
    return wire.input.read(int.from_bytes(wire.input.read(4)))[4:]


class Instance:
    def __init__(self, kafka):
        self.kafka, self.errors, self.lock, self.has_left = kafka, [], threading.Lock(), False
        self.member = ""
        eventually(self.join)
        threading.Thread(target=self.beat, daemon=True).start()

    def join(self):
        with self.lock:
            found = call(Wire(self.kafka.bootstrap.split(",")[0]), 10, 0, text("sums"))
            if any(found[:2]):
                return False
            self.wire = Wire(f"127.0.0.1:{int.from_bytes(found[-4:])}", "one-StreamThread-1-consumer", 40)
            body = text("sums") + struct.pack(">ii", 45000, 45000) + text(self.member) + text("consumer")
            answer = call(self.wire, 11, 2, body + struct.pack(">i", 1) + text("stream") + bytes(4))
            (error, generation), rest = struct.unpack(">hi", answer[4:10]), answer[10:]
            if error:
                return False
            for _ in range(3):
                size = 2 + int.from_bytes(rest[:2])
                self.member, rest = rest[2:size].decode(), rest[size:]
            self.who = text("sums") + struct.pack(">i", generation) + text(self.member)
            return not any(call(self.wire, 14, 0, self.who + struct.pack(">i", 1) + text(self.member) + bytes(4))[:2])

    def beat(self):
        while True:
            with self.lock:
                if self.has_left:
                    return
                if error := int.from_bytes(call(self.wire, 12, 0, self.who)):
                    self.errors.append(error)
            time.sleep(0.5)

    def work(self, count):
        """It has now counted so many records."""
        self.kafka.send(LOG, [count])
        with self.lock:
            answer = self.wire.call(8, 2, self.who + struct.pack(">q", -1), "in", struct.pack(">iqh", 0, self.kafka.first_offset + count, 0))
        assert not any(answer), answer

    def leave(self):
        with self.lock:
            self.has_left = True
            call(self.wire, 13, 0, text("sums") + text(self.member))


def fetched(kafka, client):
    return [int(value) for _, value in Wire(kafka.bootstrap.split(",")[0], client).fetch(LOG, 0, 0, 3000)[2]]


def test():
    cluster, restorer = KafkaCluster(), "one-StateUpdater-1-restore-consumer"
    east, far = cluster.kafka(), cluster.kafka("far")
    for topic in "in", LOG:
        east.create(topic)
    east.send("in", range(50))
    home = Instance(east)
    home.work(1)
    eventually(lambda: far.committed("sums"))
    cluster.fault("split", "east", "far")
    home.work(2)
    home.leave()
    cluster.must("group", "move", "sums", "--kafka", "--region", "far", "--force")
    moved = Instance(far)
    moved.work(50)
    cluster.fault("heal")
    eventually(lambda: 2 in fetched(far, "audit"))
    assert fetched(far, restorer) == [1, 50]
    moved.leave()
    if not CONTROL:
        far.admin.delete_consumer_groups(["sums"])["sums"].result()
    Instance(far).leave()
    restored = fetched(far, restorer)
    print("a restart restores", restored)
    return restored != [1, 50]


judge(test)
