"""With no fault, a broker hangs up on a `DeleteGroups` whose caller is waiting, part of the way through its list.

The groups last worked in far, and are deleted through east, so each takes a takeover. After 3 s the broker takes the caller for gone.

The promise, in docs/KAFKA.md, "Late requests": only a request whose caller has hung up, or which a pause or an outage held up, is
dropped. BUG-5007 says that "a takeover and a group's move take that long by design". Release 0.7.0 answers.

The cause: `may_have_left` in crates/gateway takes a missing client for one that was cut off, and `Caller::has_gone`
(crates/kafka/src/broker.rs:125) gives it the token's client on this thread. Neither DeleteGroups nor JoinGroup makes one, so there
is none unless that thread has served the token's other requests, as on a broker that has restarted, or for an operator's token.

With `control`, the connection first asks for an offset, which makes the client.
"""

import struct
import time

from kafka_requests import Wire
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge, say

GROUPS = ["first", "second"]


def shows_bug() -> bool:
    cluster = KafkaCluster(nodes=1, lanes=2).healthy()
    far = cluster.kafka("far")
    far.create("orders")
    far.send("orders", [0])
    for group in GROUPS:
        assert far.work(group, "orders", 1, auto_offset_reset="earliest")
    time.sleep(4)
    wire = Wire(cluster.bootstrap("east"), timeout=60)
    if CONTROL:
        eventually(lambda: wire.offset("orders", 0, -1)[0] == 0)
    body = struct.pack(">hhi", 42, 0, 0) + wire.text("admin") + struct.pack(">i", len(GROUPS)) + b"".join(map(wire.text, GROUPS))
    began = time.monotonic()
    wire.socket.sendall(struct.pack(">i", len(body)) + body)
    answer = wire.input.read(int.from_bytes(wire.input.read(4)))
    say(f"after {time.monotonic() - began:.1f} s:", answer or "the broker hung up")
    return not answer


judge(shows_bug, 120)
