"""A group's commit in far names a topic that east has just created, and brings east's context. It gets a final 404.

`control` lets far hear of the topic first. There is no fault.
"""
from http_rig import call, create_settled, ok, run
from script import CONTROL


def check(cluster):
    east, far = cluster.endpoints()[0], cluster.endpoints("far")[0]
    create_settled(east, "orders", 1)
    ok(far, "POST", "/v1/append", "order", topic="orders")
    member = "/v1/groups/billing/members/" + ok(far, "POST", "/v1/groups/billing/members", topic="orders")["member"]
    while not (page := ok(far, "POST", f"{member}/read"))["entries"]:
        pass
    if CONTROL:
        create_settled(east, "bills", 1)
    ok(east, "PUT", "/v1/topics/bills", shards=1)
    context = ok(east, "POST", "/v1/append", "opened", topic="bills")["context"]
    status, answer = call(far, "POST", f"{member}/commit", "bill", batch=page["batch"], topic="bills", context=context)
    print(status, answer.get("error"), "retryable:", answer.get("retryable"))
    return status != 200


run(check, "east,far", flags=["--lanes", "4", "--rtt", "400ms"])
