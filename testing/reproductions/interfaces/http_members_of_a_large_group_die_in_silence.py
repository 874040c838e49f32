"""In a group of over 12 members that has had a standby in another region, an outage of over ten seconds ends every
member but the leader, for good. Over HTTP their reads go on answering 200, with no entries and `standing_by: null`,
so no worker joins again. Once the one survivor leaves, the group processes nothing,
though 15 workers are polling a healthy region.

The workers do as docs/GROUPS.md says: after 404 they join again, and after any other error they read again.
The outage is that their node, which is no replica of the group's log, is cut off for 15 s.
The control has 12 members, and the same outage.
"""
import json
import threading
import time

from http_rig import call, create_settled, ok, run
from script import CONTROL

MEMBERS = 12 if CONTROL else 16


def check(cluster):
    nodes = {f"east-{number}": node for number, node in enumerate(cluster.endpoints(), 1)}
    create_settled(nodes["east-1"], "orders", MEMBERS)
    cluster.cli("read", "--topic", "orders", "--group", "billing", "--order", "per-key")
    lane = json.loads(cluster.cli("topic", "describe", "_group.billing", "--json").stdout)["lanes"][0]
    lanes = json.loads(cluster.cli("status", "--json").stdout)["lanes"]
    replicas = next(it["replicas"] for it in lanes if (it["region"], it["lane"]) == ("east", lane))
    cut = next(name for name in nodes if name not in replicas)
    healthy, node = nodes[replicas[0]], nodes[cut]
    done, last_answers, stopped = {}, {}, set()

    def work(number):
        member = None
        while number not in stopped:
            if not member:
                status, answer = call(node, "POST", "/v1/groups/billing/members", topic="orders", order="per-key")
                member = status == 200 and f"/v1/groups/billing/members/{answer['member']}"
                continue
            status, answer = call(node, "POST", f"{member}/read")
            last_answers[number] = status, len(answer.get("entries", [])), answer.get("standing_by"), answer.get("error")
            if status == 404:
                member = None
            elif answer.get("entries") and call(node, "POST", f"{member}/commit", batch=answer["batch"])[0] == 200:
                done.update({entry["data"]: number for entry in answer["entries"]})
            time.sleep(0.1)
        if member:
            call(node, "DELETE", member)

    def offer(name, seconds):
        """Appends 200 orders. Returns how many are left unprocessed, and who processed the rest."""
        orders = [f"{name} {number}" for number in range(200)]
        body = "\n".join(f'{{"key": "{order}", "data": "{order}"}}' for order in orders)
        ok(healthy, "POST", "/v1/append/batch", body, topic="orders")
        deadline = time.time() + seconds
        while time.time() < deadline and not all(order in done for order in orders):
            time.sleep(0.1)
        left, workers = sum(order not in done for order in orders), {done[order] for order in orders if order in done}
        print(f"{name}: {200 - left} of 200 orders processed, by {len(workers)} workers")
        return left, workers

    for number in range(MEMBERS):
        threading.Thread(target=work, args=[number], daemon=True).start()
    time.sleep(5)
    ok(cluster.endpoints("far")[0], "POST", "/v1/groups/billing/members", topic="orders")
    assert offer("before", 20)[0] == 0
    time.sleep(3)
    cluster.cli("fault", "isolate", cut)
    time.sleep(15)
    cluster.cli("fault", "heal")
    cluster.cli("status", "--wait", "60")
    time.sleep(10)
    _, workers = offer("after the heal", 20)
    stopped.add(min(workers, default=0))
    time.sleep(2)
    left, _ = offer("after one worker has left", 30)
    print("the others' last reads (status, entries, standing_by, error):", {it for number, it in last_answers.items() if number not in stopped})
    stopped.update(range(MEMBERS))
    time.sleep(2)
    return left


run(check, "east,far", nodes=4)
