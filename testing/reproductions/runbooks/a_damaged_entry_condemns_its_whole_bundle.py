"""`admin accept-loss` must take only "the records that no disk, bucket or region has whole" (OPERATIONS.md).

While far is down, east appends 600 entries one after another, so that each is a record of its own. East restarts once, and is then
stopped. On each of its three disks one byte of one entry's data is changed, wherever that disk has it. It is another entry on each disk, so every entry
is still whole on two disks or three. All nodes start, and any loss that is named is accepted. Every entry must be readable.

With `same`, it is the same entry on each disk, and all the others must be readable.
With `one`, only the same entry's last copy on each disk is changed, so the record that was first written stays whole.
With `control`, there is no region far, so that east writes no bundles. The damage is the same. Storage has its default settings.
"""
import os
import re
import sys
import time

from deployment_rig import Deployment
from script import CONTROL, main, say


def case(folder):
    import sennit

    regions = {"east": 3} if CONTROL else {"east": 3, "far": 3}
    cluster, is_same = Deployment(folder, regions).deploy(), "same" in sys.argv
    east, far = cluster.nodes("east"), cluster.nodes("far")
    cluster.kill(*far)
    time.sleep(4)
    session, data = cluster.connect("east").session(), [os.urandom(12).hex().encode() for _ in range(600)]
    stamps = [str(session.append(1, it)) for it in data]
    time.sleep(2.5)
    # A restart closes the segment, as filling it would.
    cluster.stop(*east)
    cluster.start(*east)
    session = cluster.connect("east", connect_timeout=20).session()
    for _ in range(5):
        session.append(1, "later")
    time.sleep(1)
    cluster.stop(*east)
    for number, node in enumerate(east):
        mark = data[300 if is_same or "one" in sys.argv else 300 + number]
        files = [it for it in cluster.data(node).glob("*.log") if mark in it.read_bytes()]
        assert files, f"{node} lacks the entry"
        for file in files:
            places = [it.start() for it in re.finditer(mark, file.read_bytes())][-1 if "one" in sys.argv else 0 :]
            with open(file, "r+b") as opened:
                for place in places:
                    os.pwrite(opened.fileno(), b"X", place)
            say(node, "has", len(places), "bytes changed, in entry", data.index(mark))
    disks = [b"".join(it.read_bytes() for it in cluster.data(node).glob("*.log")) for node in east]
    words = [b" ".join(re.findall(rb"[0-9a-f]{24,}", it)) for it in disks]
    copies = [sum(it in disk for disk in words) for it in data]
    say("entries by the number of disks that have them whole:", {it: copies.count(it) for it in set(copies)})
    cluster.start(*east, *far)

    def read_all(region):
        reader, found = cluster.connect(region, timeout=5, connect_timeout=20).session(), set()
        for stamp in stamps:
            try:
                for entry in [] if stamp in found else reader.read(1, start=stamp):
                    found.add(str(entry.stamp))
            except sennit.ReadError as error:
                assert "damaged" in str(error), error
        return found

    cluster.run("status", "--wait", 5)
    try:
        list(cluster.connect("east", timeout=5, connect_timeout=20).session().read(1))
    except sennit.SennitError as error:
        say("a reader is told:", error)
    for _ in range(6):
        if cluster.run("status", "--wait", 4).returncode == 0:
            break
        cluster.show("admin", "accept-loss", "--region", "east", "--yes", "--timeout", "10s")
    cluster.must("status", "--wait", 20)
    time.sleep(3)

    faults = []
    for region in regions:
        found = read_all(region)
        lost = [n for n, stamp in enumerate(stamps) if stamp not in found and copies[n]]
        say(region, "cannot read", len(lost), "entries that were whole", lost[:1], lost[-1:])
        faults += [f"{region} has lost {len(lost)} acknowledged entries that two disks or three had whole"] * bool(lost)
    return faults


main(case)
