"""`resume()` on a closed Python reader succeeds, and the read "to the present end" is then empty, with no error.

A service loads a balance in a `with` block, as python/README.md does, and keeps the reader. Before each payment it calls `resume()` and
reads on, as the guide's counter does. It never sees another entry, so it decides on the old balance. `resume(follow=True)` ends at
once too. With `control` there is no `with`.

Promise: 5, a read to the end includes all that was acknowledged before it began; `resume` goes on "whether or not it had ended".
Cause: `resume` does nothing unless the source is open (python/src/reader.rs:64), and a closed one gives the end (reader.rs:109).
"""
import contextlib

from dev_rig import DevCluster
from script import CONTROL, judge, say


def case():
    with DevCluster(lanes=3) as cluster:
        session = cluster.connect().session()
        session.append(3, "100")
        reader = session.read(3)
        with contextlib.nullcontext() if CONTROL else reader:
            balance = sum(int(entry.data) for entry in reader)
        session.append(3, "-100")
        try:
            reader.resume()
        except ValueError as error:
            assert not CONTROL
            say("it is refused:", error)
            return False
        balance += sum(int(entry.data) for entry in reader)
        say("at the present end the balance is", balance)
        return balance != 0


judge(case, seconds=120)
