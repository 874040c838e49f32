"""A Quix Streams program that moves to an earlier region loses all of its state, with no error, though it has an empty state folder.

It counts 100 orders in far, commits and stops. It is started in east with an empty folder, and one more order comes. Its group goes
on at the right record, so it must say 101, or fail. It says 1.

The promises, in docs/KAFKA.md: Quix Streams 3.28 works with its defaults; a group "goes on at the right record" in another
region; and a consumer that keeps offsets of its own gets POLICY_VIOLATION, "so none skips in silence".

The cause: a region's offsets begin at its origin x 2^39 (crates/wire/src/offset_numberings.rs, `OffsetNumberings::of`), and OffsetFetch
translates a commit to the region that is asked (crates/kafka/src/group/offsets.rs, `resumption`). So a group's offset falls by
2^39 as it moves from far to east. Quix puts the input's offset in a header of each changelog record, and its recovery leaves a
record out `if processed_offset >= committed_offsets[topic]` (quixstreams/state/recovery.py, `_should_apply_changelog`).
It takes all that far logged for uncommitted.

It needs quixstreams==3.28.2, in this Python or in $QUIX_PYTHON.

  control   it is started again in far, with an empty folder
  upward    it moves from east to far
"""

import os
import re
import signal
import sys
import time

from dev_rig import DevCluster
from kafka_programs import Program
from script import CONTROL, folder, judge, say, wait_until

COUNTS = """
import json, sys
from quixstreams import Application

def count(order, state):
    state.set("count", state.get("count", 0) + 1)
    print(json.dumps(["count", state.get("count")]), flush=True)

app = Application(sys.argv[1], consumer_group="counts", auto_offset_reset="earliest", state_dir=sys.argv[2])
app.dataframe(app.topic("orders")).update(count, stateful=True)
app.run()
"""


def shows_bug():
    cluster = DevCluster(regions="east,far", lanes=4).healthy()
    home, other = ("east", "far") if "upward" in sys.argv else ("far", "east")
    cluster.must("topic", "create", "orders", "--shards", 1, "--region", home)

    def work(region, orders):
        """Returns the last count, or None if the program failed."""
        cluster.must("append", "--topic", "orders", "--key", "ann", "--region", home, input='{"item": "lamp"}\n' * orders)
        program = Program(os.environ.get("QUIX_PYTHON", sys.executable), "-c", COUNTS, cluster.bootstrap(region), folder())
        def is_over():
            return len(program.all("count")) >= orders or program.process.poll() is not None
        assert wait_until(is_over, 70), open(program.log).read()[-2000:]
        time.sleep(1)
        program.process.send_signal(signal.SIGTERM)
        count = None if program.process.wait(30) else program.all("count")[-1][0]
        complaints = [it.strip()[:200] for it in open(program.log) if re.search(r"\[(WARNING|ERROR)\]|Error|Invalid", it)]
        say(f"in {region}, it handled {len(program.all('count'))} and counts {count}; its warnings and errors: {complaints[-3:]}")
        return count

    assert work(home, 100) == 100
    time.sleep(2)
    return work(home if CONTROL else other, 1) not in (None, 101)


judge(shows_bug, 170)
