"""A token that is granted every shard of a topic by number may append and read by key with `sennit`, and gets 403 over HTTP.

The control's token names the topic.
"""
import sys

from script import main
from secure_rig import SecureCluster

CONTROL = bool({"control", "--control"} & set(sys.argv))


def case(folder):
    cluster, granted = SecureCluster(folder), "orders" if CONTROL else "orders/0-3"
    cluster.must("topic", "create", "orders", "--shards", 4)
    token = cluster.add_token("shop", "--append", granted, "--read", granted)
    cluster.must("append", "--topic", "orders", "--key", "ann", "order", token=token)
    cluster.must("read", "--topic", "orders", "--key", "ann", token=token)
    answers = {path: cluster.http("east-1", method, f"{path}?topic=orders&key=ann", token=token)[0]
               for method, path in [("POST", "/v1/append"), ("GET", "/v1/read")]}
    return [f"{path} gets {status}" for path, status in answers.items() if status != 200]


main(case)
