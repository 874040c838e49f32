"""An entry that is appended under a key, but without that key as a tag, is invisible to a state machine's update and to a guard.

Ann has 100. While an update decides to withdraw 100, another client appends her withdrawal of 100 by key, as the README's
example appends, and is acknowledged. The update's guard passes, and the balance is -100. The same goes for a named writer, which
cannot tag at all, and for a raw guard. With `control`, the other client's entry has the tag.

Promise: "If another entry with one of those keys got there first, it catches up and calls `decide` again" (SNAPSHOTS.md, "A
state machine"); "appends that unless one of `keys` has changed meanwhile" (`update`). Promises 11 and 16 count only tags.
Cause: only `Conditions` become tags (crates/client/src/recipes/state_machine/update.rs:81); an entry's keys do not.
An update that decides again, or a refusal of the untagged append, passes.
"""
import sennit
from dev_rig import DevCluster
from script import CONTROL, judge


def apply(balances, entry):
    balances[entry.key.decode()] = balances.get(entry.key.decode(), 0) + int(entry.data)


def case():
    with DevCluster(lanes=3) as cluster:
        client, other = cluster.connect(), cluster.connect()
        ledger = client.create_topic("ledger", 4, retain="forever")
        bank = client.session().state_machine("balances", ledger, {}, apply)
        topic, writer = other.topic("ledger"), other.writer("importer")
        ways = {"ann": lambda: other.session().append(topic, "-100", key="ann", tag="ann" if CONTROL else None)}
        if not CONTROL:
            ways["bob"] = lambda: writer.append(1, topic, "-100", key="bob")
        for name, withdraw in ways.items():
            bank.update(name, lambda _: "100")
            once = [withdraw]

            def decide(balances, name=name, once=once):
                try:
                    once and once.pop()()
                except sennit.Refused:
                    pass
                return "-100" if balances[name] >= 100 else None

            bank.update(name, decide)
        print(bank.catch_up())
        return min(bank.state.values()) < 0


judge(case, seconds=120)
