"""Only a name's owner may be told that a number was not committed (PROMISES.md, "Named writers").

East has a retention, and a named writer that was first opened longer ago than that. South is added by the recipe. The writer
appends numbers 1 to 20 in east. East is retired with no loss, and the program moves to south, where it runs the documented loop.
It must get the truth or an error. No node or link fails. With `control`, east has no retention.
"""
import time

from deployment_rig import Deployment
from script import CONTROL, main, say


def case(folder):
    import sennit

    flags = ["--lanes", 4, "--shards", 16] + ([] if CONTROL else ["--retain-age", "5s"])
    cluster = Deployment(folder, {"east": 3}, flags).deploy()
    east = cluster.connect("east")
    east.writer("billing")
    for _ in range(120):
        east.session().append(0, "other work")
        time.sleep(0.1)
    cluster.add_region("south", cluster.nodes("east"))
    cluster.must("status", "--wait", 60)
    # The short age stood in for a week. The entries below are to stay.
    cluster.must("admin", "set", "--retain-age", "7d")

    def run_program(client):
        writer = client.writer("billing")
        for number in range(1, 21):
            if not writer.was_committed(number, 11):
                writer.append(number, 11, f"invoice {number}")

    run_program(cluster.connect("east"))
    cluster.must("status", "--wait", 60)
    assert cluster.show("admin", "retire", "east", "--yes").returncode == 0
    cluster.stop(*cluster.nodes("east"))
    time.sleep(6)
    cluster.must("status", "--wait", 60)
    south = cluster.connect("south")
    try:
        run_program(south)
    except sennit.WriterError as error:
        say("the writer was told:", error)
    invoices = [(it.data.decode(), it.origin) for it in south.session().read(11, start="oldest")]
    say(len(invoices), "entries:", [it for it in invoices if it[0] == "invoice 1"])
    assert len(invoices) >= 20, "south lacks east's invoices"
    return [f"`was_committed` denied {len(invoices) - 20} numbers that were committed, and each is now in the log twice"] * (len(invoices) > 20)


main(case)
