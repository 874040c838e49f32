"""A crowd of Kafka clients behind one address, 150 ms from a broker, never logs in: each one's login is evicted by the next.

4,000 clients of sarama, with its default retries, call one broker at the same moment, as they do when it restarts or when their
own region has failed. Not one logs in, for as long as they go on, while both sides have CPU to spare and `status` is healthy.
From 70 ms away, or from three addresses or more, the same crowd is in within 5 s.

It breaks the 15 s that a client has to authenticate, and a broker's 50,000 connections (docs/reference/limits.md).

Cause: while 1,024 logins are pending, a newcomer evicts the oldest once that is 400 ms old (crates/gateway/src/handshakes.rs:22
and :110), however well it is progressing. A login holds its slot through TLS, ApiVersions, SaslHandshake and SaslAuthenticate
(crates/kafka/src/connection.rs:99), which takes three round trips, or 450 ms. Those that are evicted call again, and so keep the
table full.

The control starts the same clients over 10 s.
"""
import os
import resource
import subprocess
from pathlib import Path

from kafka_programs import go_program
from node_rig import KAFKA_OFFSET
from script import CONTROL, PORT, children, folder, judge, say
from secure_rig import SecureCluster

CLIENTS, WATCH_S = os.environ.get("CLIENTS", "4000"), int(os.environ.get("WATCH_S", 40))
ROUND_TRIP, SPREAD = os.environ.get("ROUND_TRIP", "150ms"), "10s" if CONTROL else "0s"
# How many source addresses the clients have.
HOSTS = os.environ.get("HOSTS", "1")


def ticks(processes):
    return [sum(map(int, open(f"/proc/{it.pid}/stat").read().split()[13:15])) for it in processes]


def shows_bug():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    program, cores = go_program(Path(__file__).with_name("far_clients.go").read_text()), sorted(os.sched_getaffinity(0))
    assert len(cores) >= 5, "the clients need cores of their own"
    os.sched_setaffinity(0, cores[:2])
    cluster = SecureCluster(folder(), flags=("--shards", 16))
    os.sched_setaffinity(0, cores[2:])
    words = [f"127.0.0.1:{PORT + KAFKA_OFFSET}", cluster.home / "authority.pem", cluster.token, CLIENTS, ROUND_TRIP, SPREAD, HOSTS]
    children.append(crowd := subprocess.Popen([*program, *words], stdout=subprocess.PIPE, text=True))
    everyone = [cluster.processes["east-1"], crowd]
    for second in range(WATCH_S):
        before = ticks(everyone)
        connected, dials, error = crowd.stdout.readline().rstrip("\n").split(" ", 2)
        cpu = [b - a for a, b in zip(before, ticks(everyone), strict=False)]
        if second % 4 == 1 or connected == CLIENTS:
            say(f"{connected} of {CLIENTS} have logged in; {dials} dials a second; % of a core: broker {cpu[0]}, clients {cpu[1]}", error[:110])
        if connected == CLIENTS:
            return False
    say("healthy:", cluster.run("status").returncode == 0)
    return True


judge(shows_bug, 170)
