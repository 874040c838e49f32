"""A named writer's lost number is given to another shard, and `was_committed` then says that it is in the log.

A new opening cuts off a pipeline to three lanes, so one lane loses a number that another has passed. The program gives that number to
the other lane's shard. That is refused, and the next opening says of that shard that the number was committed. It is in no shard.
With `control` the number is given to its first shard again.

Promise: PROMISES.md/Named writers: the truth or an error, "with the shards that the number was last given".
Cause: a lane stores how far a writer has got, and not which numbers it took (`has_batched` in crates/client/src/machine/append/named.rs).
"""
import contextlib
import itertools

import sennit
from dev_rig import DevCluster
from script import CONTROL, background, judge, say


def shard_of(number):
    return 30 + number % 3


def cut_off_pipeline(client, name):
    """Returns the new opening, and a lost number if the lanes stopped unevenly."""
    writer = client.writer(name)

    def feed():
        for number in itertools.count(1):
            pending = writer.submit(number, shard_of(number), f"{name} {number}")
            if pending.done():
                with contextlib.suppress(sennit.SennitError):
                    pending.result()
                    continue
                return

    feeding, writer_now = background(feed), client.writer(name)
    feeding.join()
    lost = (number for number in range(1, writer_now.next_number - 1) if not writer_now.was_committed(number, shard_of(number)))
    return writer_now, next(lost, None)


def case():
    with DevCluster(lanes=3) as cluster:
        client = cluster.connect()
        for name in map("billing-{}".format, itertools.count()):
            writer, lost = cut_off_pipeline(client, name)
            if lost:
                break
        shard = shard_of(lost if CONTROL else writer.next_number - 1)
        with contextlib.suppress(sennit.Refused):
            writer.append(lost, shard, f"{name} {lost}")
        is_said_to_be = client.writer(name).was_committed(lost, shard)
        is_stored = any(entry.data.decode() == f"{name} {lost}" for entry in client.session().read([30, 31, 32]))
        say(f"number {lost}: was_committed says {is_said_to_be}, and the log says {is_stored}")
        return is_said_to_be != is_stored


judge(case, seconds=120)
