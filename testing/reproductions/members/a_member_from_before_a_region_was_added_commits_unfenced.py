"""A replaced member commits nothing, and two regions work at once only after a forced move (promise 14).

A cluster has one region. A worker takes ten orders and is paused. Far is added, and its member takes the group over and invoices
them. The worker wakes, and its commit is stored too. With `control`, the worker starts after far was added.
"""
import os
import signal
import subprocess
import sys
import time

import sennit
from billing import Biller, invoiced_twice
from deployment_rig import Deployment
from script import CONTROL, children, main, say, wait_until


def worker(file, token):
    client = sennit.connect(file, region="east", token=token)
    invoices = client.topic("invoices")
    member, batch = client.session().join_group("billing", client.topic("orders")), []
    while len(batch) < 10:
        batch += [it.data.decode() for it in member.batch()]
    print("pausing", flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)
    try:
        print("committed at", member.commit_with(invoices, " ".join(batch)), flush=True)
    except sennit.SennitError as error:
        print(repr(error), flush=True)


def start_worker(cluster):
    child = subprocess.Popen([sys.executable, __file__, "worker", cluster.file, cluster.token], stdout=subprocess.PIPE, text=True)
    children.append(child)
    assert child.stdout.readline()
    return child


def case(folder):
    cluster = Deployment(folder, {"east": 3}, ("--lanes", 2, "--shards", 16)).deploy()
    east = cluster.connect("east")
    orders = east.create_topic("orders", 1)
    east.create_topic("invoices", 1)
    for number in range(10):
        east.session().append(orders, str(number))
    child = None if CONTROL else start_worker(cluster)
    cluster.add_region("far", cluster.nodes("east"))
    cluster.must("status", "--wait", 60)
    child = child or start_worker(cluster)
    far = Biller(cluster, "far")
    assert wait_until(lambda: len(far.done) == 10, 40), far.done
    say("far has taken over, and invoiced all ten")
    child.send_signal(signal.SIGCONT)
    say("the woken worker:", child.stdout.readline().strip())
    time.sleep(1)
    say("repeated:", east.describe_group("billing").repeated)
    return invoiced_twice(cluster, "east", 10)


if sys.argv[1:2] == ["worker"]:
    worker(*sys.argv[2:])
else:
    main(case)
