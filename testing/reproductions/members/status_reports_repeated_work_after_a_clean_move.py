"""`status` reports that two regions worked at once only if they may have (GROUPS.md, "Regions").

Far stands by, cut off for longer than the retention, while the group moves from east to central without force. After the heal,
central is said to have worked while another region had the group. With `control`, the retention is longer than the split.
"""
import time

from dev_rig import DevCluster
from script import CONTROL, judge


def join(client):
    return client.session().join_group("billing", client.topic("orders"))


def case():
    with DevCluster("--lanes", "2", "--retain-age", "1h" if CONTROL else "15s", regions="east,central,far") as cluster:
        east, central, far = (cluster.connect(it) for it in ("east", "central", "far"))
        orders = central.create_topic("orders", 1)
        time.sleep(2)
        with join(east), join(far):
            cluster.fault("split", "east", "far")
            cluster.fault("split", "central", "far")
            time.sleep(1)
            central.move_group("billing")
            with join(central) as member:
                until = time.monotonic() + 24
                while time.monotonic() < until:
                    central.session().append(orders, "order")
                    member.batch(timeout=10)
                    member.commit()
                    time.sleep(0.1)
        cluster.fault("heal")
        time.sleep(5)
        with join(central):
            time.sleep(1)
            status = cluster.run("status")
            print(f"status exits with {status.returncode}:", [it.strip() for it in status.stdout.splitlines() if "twice" in it])
            return bool(central.describe_group("billing").repeated)


judge(case, seconds=None)
