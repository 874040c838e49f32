"""A region's newest snapshot covers all that it lacks by trims behind snapshots (promise 15), and `retire` loses nothing.

East and far each save a snapshot that lacks the other's last deposit, as two busy regions can, and trim behind it. South is then
added by the recipe, and the two are retired. South must be able to restore the state. No node or link fails.
With `control`, far's snapshot has both deposits.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from deployment_rig import Deployment
from script import CONTROL, main, say


def case(folder):
    config = '[storage]\ncompact_after = "3s"\n'
    cluster = Deployment(folder, {"east": 3, "far": 3}, ("--lanes", 2, "--shards", 16), config=config).deploy()
    cluster.must("topic", "create", "ledger", "--shards", 1, "--retain", "forever")
    time.sleep(1)

    def run(region, *words, **options):
        return cluster.must(*words, "--region", region, **options)

    def restored(region):
        bookmark = ("--bookmark", folder / "restored")
        state = run(region, "snapshot", "load", "balance", *bookmark)
        rest = cluster.run("read", "--topic", "ledger", *bookmark, "--region", region)
        return rest.stderr.strip() if rest.returncode else sorted(state.split() + [it.split()[-1] for it in rest.stdout.splitlines()])

    # Each replica makes a deposit and reads it. The other's is still on its way.
    clients = {region: cluster.connect(region) for region in ("east", "far")}
    replicas = {region: (it.session(), it.topic("ledger")) for region, it in clients.items()}
    deposits = []
    for attempt in range(300):
        deposits += [f"{region}-{attempt}" for region in replicas]
        for pending in [session.submit(ledger, f"{region}-{attempt}") for region, (session, ledger) in replicas.items()]:
            pending.result()
        time.sleep(CONTROL)
        readers = {region: session.read(ledger) for region, (session, ledger) in replicas.items()}
        states = {region: [] for region in replicas}
        for region, state in states.items():
            while state[-1:] != [f"{region}-{attempt}"]:
                state.append(next(readers[region]).data.decode())
        if CONTROL:
            states["far"] += [it.data.decode() for it in readers["far"]]
        if CONTROL or all(len(it) < len(deposits) for it in states.values()):
            break
    else:
        raise AssertionError("no deposits were concurrent")

    def save(region):
        replicas[region][0].save_snapshot("balance", readers[region].bookmark, " ".join(states[region]) + " ")

    # Both begin before either has heard of the other's.
    list(ThreadPoolExecutor(2).map(save, replicas))
    for region in replicas:
        run(region, "snapshot", "trim", "balance", "--topic", "ledger")
    time.sleep(12)

    cluster.add_region("south", cluster.nodes())
    cluster.must("status", "--wait", 60)
    assert restored("east") == restored("far") == sorted(deposits), (restored("east"), restored("far"))
    say("south, once healthy:", restored("south"))
    for region in replicas:
        cluster.must("admin", "retire", region, "--yes")
        cluster.stop(*cluster.nodes(region))
    run("south", "status", "--wait", 60)
    state = restored("south")
    return [f"the only region left cannot restore the state: {state}"] * (state != sorted(deposits))


main(case)
