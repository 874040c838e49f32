"""A token that may only append creates a group's log with an age. An hour later, that group would lose its place."""
from hostile_cluster import *


def open_bug_a_token_without_trim_gives_a_group_an_age():
    with Dev("--direct") as dev:
        token = dev.token("producer", "--append", "all")
        status, body = dev.http("east-1", "PUT", "/v1/topics/_group.billing?shards=1&retain=1h", token=token)
        print(status, body)
        assert status in (200, 403)
        return status == 200
