"""A live member takes over from a dead or paused one within 5 s (promise 14).

An HTTP worker is paused between its commit's headers and its body. With `control`, it is paused just before the headers.
"""
import http.client
import json
import os
import signal
import subprocess
import sys
import time

from dev_rig import DevCluster
from script import CONTROL, judge


def worker(address):
    link = http.client.HTTPConnection(address)

    def post(path):
        link.request("POST", path)
        return json.loads(link.getresponse().read())

    member = "/v1/groups/billing/members/" + post("/v1/groups/billing/members?topic=orders")["member"]
    while not (batch := post(f"{member}/read"))["entries"]:
        pass
    if not CONTROL:
        link.putrequest("POST", f"{member}/commit?batch={batch['batch']}&topic=invoices")
        link.putheader("Content-Length", "7")
        link.endheaders()
    print("pausing", flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)


def case():
    with DevCluster("--lanes", "2") as cluster:
        client = cluster.connect()
        orders = client.create_topic("orders", 1)
        client.create_topic("invoices", 1)
        client.session().append(orders, "order")
        address = json.loads(cluster.must("status", "--json"))["nodes"][0]["http"]
        child = subprocess.Popen([sys.executable, __file__, "worker", address, *sys.argv[1:]], stdout=subprocess.PIPE)
        try:
            assert child.stdout.readline()
            paused_at = time.monotonic()
            with client.session().join_group("billing", orders) as standby:
                standby.batch(timeout=40)
                took = time.monotonic() - paused_at
        finally:
            child.kill()
        print(f"the standby got the order {took:.1f} s after the pause")
        return took > 8


if sys.argv[1:2] == ["worker"]:
    worker(sys.argv[2])
else:
    judge(case, seconds=None)
