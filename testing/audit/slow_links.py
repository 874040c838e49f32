"""Times entries over a slow link, before and after a split and a restart. Usage: python slow_links.py DEV_OPTION..."""

import os
import shutil
import sys
import tempfile
import time

import sennit
from cluster import BINARY, Cluster


def cross(clients, word, size=10):
    began, session = time.monotonic(), clients["east"].session()
    session.append(0, os.urandom(size))
    appended = time.monotonic()
    try:
        clients["far"].session().follow(session.context)
        print(f"  {word}: appended in {appended - began:.2f} s, crossed in {time.monotonic() - appended:.1f} s")
    except sennit.SennitError as error:
        print(f"  {word}: STUCK {error}")


folder = tempfile.mkdtemp()
cluster = Cluster(folder, "--nodes", "3", "--direct", *sys.argv[1:])
began = time.monotonic()
cluster.launch(BINARY)
try:
    print(*sys.argv[1:], f"was healthy after {time.monotonic() - began:.0f} s")
    clients = {region: sennit.connect(cluster.file, region=region, timeout=30) for region in ("east", "far")}
    cross(clients, "first")
    cross(clients, "second")
    cross(clients, "1 MB", 1_000_000)
    cluster.fault("split", "east", "far")
    time.sleep(3)
    cluster.fault("heal")
    cross(clients, "healed")
    cluster.fault("restart", "east-2")
    cross(clients, "restarted")
    print(" ", cluster.status()["problems"][:3])
finally:
    cluster.__exit__()
    shutil.rmtree(folder)
