"""A `DeleteGroups` whose caller has hung up goes on, and deletes commits that were acknowledged long afterwards.

An operator deletes several idle groups in one call of Java's admin client. Most last worked in another region, and each of those
takes 3 s, since the coordinator first takes it over. The operator gives up and ends the program, deletes `billing` by itself,
and runs it again. Its commit is acknowledged. The first request then reaches `billing`, and deletes it once more. With the default
`auto.offset.reset`, the next member skips every record that came meanwhile. No fault is needed.

The promises are in docs/KAFKA.md ("Late requests": a broker drops a request whose caller has hung up), and docs/KAFKA_GROUPS.md
(the next member goes on from an acknowledged commit).

The cause: crates/kafka/src/api.rs:103 checks for the caller only as the request begins. group/mod.rs:322 then deletes one group
after another, and group/coordinator.rs:408 neither checks again nor asks `CommitOrder`, as a commit and `OffsetDelete` do.

With `control`, the operator waits for the first call to end. It needs $KAFKA_CLIENTS.
"""

import struct

from kafka_programs import Program, java_program
from kafka_requests import Wire
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge, say, wait_until

DELETER = r"""
import java.util.*;
import org.apache.kafka.clients.admin.Admin;

public class Main {
  public static void main(String[] words) throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", words[0]))) {
      for (var it : admin.deleteConsumerGroups(Arrays.asList(words).subList(1, words.length)).deletedGroups().values()) it.get();
    }
    System.out.println("[\"done\"]");
  }
}
"""


def coordinator(address: str, group: str) -> str:
    wire = Wire(address)
    body = struct.pack(">hhi", 10, 0, 0) + wire.text("wire") + wire.text(group)
    wire.socket.sendall(struct.pack(">i", len(body)) + body)
    answer = wire.input.read(int.from_bytes(wire.input.read(4)))
    return f"{answer[12:-4].decode()}:{int.from_bytes(answer[-4:])}"


def shows_bug() -> bool:
    deleter = java_program(DELETER)
    cluster = KafkaCluster(regions="east,far")
    east, far = cluster.kafka("east"), cluster.kafka("far")
    in_east, in_far = (cluster.endpoints(region, "kafka")[0] for region in ("east", "far"))
    east.create("orders")
    east.send("orders", range(5))
    eventually(lambda: far.has("orders") and far.range("orders")[1] == 5)
    # One request names the groups of one coordinator, in the order of a hash. So every one of them is watched.
    broker = coordinator(in_east, "billing")
    names = [name for name in (f"billing{it}" for it in range(200)) if coordinator(in_east, name) == broker]
    old, ours = names[:8], names[8:12]
    for name in old:
        assert Wire(coordinator(in_far, name)).commit(name, "orders", 0, far.first_offset + 1) == 0
    for name in ours:
        assert Wire(broker).commit(name, "orders", 0, 1) == 0
    eventually(lambda: all(not east.describe(name).members for name in old))

    first = Program(*deleter, east.bootstrap, *old, *ours)
    if CONTROL:
        assert wait_until(lambda: first.all("done"), 70)
    else:
        assert wait_until(lambda: sum(not east.committed(name) for name in old) >= 2, 30)
        first.kill()
        say("the operator has ended the first call")
    for done in east.admin.delete_consumer_groups(ours).values():
        assert (error := done.exception()) is None or "GROUP_ID_NOT_FOUND" in str(error), error
    for name in ours:
        assert east.work(name, "orders", 5, auto_offset_reset="earliest") == list("01234")
    say("these have been deleted, have run again, and have committed offset 5:", ours)
    east.send("orders", ["5", "6"])
    wait_until(lambda: not all(east.committed(name) for name in ours), 30, every=1)
    got = {name: east.work(name, "orders", 2, seconds=3) for name in ours}
    say("their next members get", got)
    return any(values != ["5", "6"] for values in got.values())


judge(shows_bug, 170)
