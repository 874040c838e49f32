"""A client is cut off, sends an atomic append, and is killed. The append lands when the link heals, 15 s later.

Clients reach the nodes through a relay that holds one client's bytes, as TCP does in a cut. `control` makes no cut."""
import os
import socket
import subprocess
import sys
import threading
import time

from plain_rig import PlainCluster, run
from script import SetUpFailed

CLIENT = """
import sennit, sys
session = sennit.connect(sys.argv[1]).session()
print(session.append([1, 2], "price=1"), flush=True)
input()
session.append([1, 2], "price=2")
input()
"""
gates = []


def pump(source, sink, gate):
    try:
        while (data := source.recv(65536)) and gate.wait():
            sink.sendall(data)
        gate.wait()
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        gate.wait()
        sink.close()


def relay(listener, port):
    while True:
        near, gate = listener.accept()[0], threading.Event()
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        gate.set()
        gates.append(gate)
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=(*ends, gate), daemon=True).start()


def scenario(is_control):
    port = int(os.environ["PORT"])
    direct = {f"east-{n + 1}": port + 50 + n for n in range(3)}
    for own in direct.values():
        threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", own - 50)), own), daemon=True).start()
    dial = "[dial]\n" + "".join(f'{name} = "127.0.0.1:{own}"\n' for name, own in direct.items())
    cluster = PlainCluster({"east": 3}, 4, lambda name: f'listen = "127.0.0.1:{direct[name]}"\n{dial}')
    client = subprocess.Popen([sys.executable, "-c", CLIENT, cluster.file], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    if not client.stdout.readline():
        raise SetUpFailed("the client did not append")
    cut = [] if is_control else list(gates)
    for gate in cut:
        gate.clear()
    client.stdin.write(b"\n")
    time.sleep(0.3)
    client.kill()
    client.wait()
    time.sleep(float(os.environ.get("CUT_S", 15)))
    session = cluster.connect().session()
    before = [entry.data for entry in session.read([1, 2])]
    session.append([1, 2], "price=3")
    for gate in cut:
        gate.set()
    time.sleep(3)
    after = [entry.data for entry in session.read([1, 2])]
    print("long after the client's death:", before, "\nin the end:", after)
    return after != [*before, b"price=3"]


run(scenario)
