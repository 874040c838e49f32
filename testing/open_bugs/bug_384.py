"""A token that grants nothing cuts another token's appends to under half, with small reads that every token may make.

A read of `ADMISSIONS` is 35 bytes, and the protocol thread scans up to 512 cached records for each. A round takes only so many,
but rounds follow without a pause. Everything runs on two cores, so that the outcome does not depend on the machine's size.
"""
from hostile_cluster import *

EXPECTED = "the reads cut the appends"
CONNECTIONS, SECONDS = 8, 20
NO_END = v(2**64 - 1, 2**64 - 1)


def open_bug_small_reads_stall_the_region():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    with Dev("--direct", "--rtt", "10ms", regions="east,far") as dev:
        nothing, other = dev.token("prometheus"), dev.token("other", "--append", "0-15")
        remote, deadline = Appender(dev, "far-1", other, range(16)), 0

        def watch(when):
            changes = lambda: sum(dev.log(node).count("placing a lane") for node in dev.nodes)
            before, appender = changes(), Appender(dev, "east-2", other, range(16))
            time.sleep(SECONDS)
            outcome = appender.stop()
            print(when + ": %d appends, %d failed, the slowest took %.2f s;" % outcome, changes() - before, "changes of replica sets", flush=True)
            return outcome[0] - outcome[1]

        # Read { selection: Only([ADMISSIONS]), from the beginning, one page }
        reads = b"".join(frame(v(3, cursor, 1, cursor % 16, 0, 1, 1, 0xFFFFFFFF) + bytes(8) + NO_END + v(4 << 20, 0, 1)) for cursor in range(5000))

        def flood(node):
            while time.time() < deadline:
                with contextlib.suppress(OSError, AssertionError):
                    connection = Native(dev, node, nothing, timeout=3)
                    connection.socket.sendall(reads)
                    connection.receive()
                    connection.close()

        before = watch("before")
        deadline = time.time() + SECONDS
        for node in ["east-1", "east-2", "east-3"] * CONNECTIONS:
            threading.Thread(target=flood, args=[node], daemon=True).start()
        during = watch("during the reads")
        remote.stop()
        assert during >= before / 2, f"the reads cut the appends from {before} to {during}"
