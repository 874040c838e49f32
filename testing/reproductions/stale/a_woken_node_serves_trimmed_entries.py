"""A node that was paused through a trim serves the trimmed entries if it wakes while its peers are down.

`control` restarts it instead."""
import signal
import time

from plain_rig import PlainCluster, run


def scenario(is_control):
    cluster = PlainCluster({"east": 3}, 4)
    session = cluster.connect().session()
    for _ in range(3):
        session.append(1, "finished")
    time.sleep(2)
    cluster.processes["east-1"].send_signal(signal.SIGSTOP)
    time.sleep(3)
    reader = session.read(1)
    list(reader)
    session.trim(1, reader.bookmark)
    session.append(1, "new")
    time.sleep(3)
    cluster.kill("east-2", "east-3")
    if is_control:
        cluster.kill("east-1")
        cluster.start("east-1")
    cluster.processes["east-1"].send_signal(signal.SIGCONT)
    time.sleep(4)
    done = cluster.run("read", "--shard", 1, "--from", "oldest", "--limit", 1, "--timeout", "2s")
    print(f"the read exits with {done.returncode}: {done.stdout}{done.stderr}")
    return "finished" in done.stdout


run(scenario)
