"""A consumer group that turns orders into invoices, and the check that it did each once."""

import importlib
import time

from cluster_rig import Cluster
from script import background, say, wait_until


class Biller:
    """A member of the group `billing`, which commits the numbers of each batch of `orders` to `invoices`."""

    def __init__(self, cluster: Cluster, region: str) -> None:
        self.client, self.is_stopped = cluster.connect(region, connect_timeout=30), False
        self.done: list[str] = []
        self.thread = background(self.work)

    def work(self) -> None:
        sennit = importlib.import_module("sennit")
        while not self.is_stopped:
            try:
                orders, invoices = self.client.topic("orders"), self.client.topic("invoices")
                with self.client.session().join_group("billing", orders) as member:
                    while not self.is_stopped:
                        try:
                            batch = [it.data.decode() for it in member.batch(timeout=0.3)]
                        except TimeoutError:
                            continue
                        member.commit_with(invoices, " ".join(batch))
                        self.done += batch
            except sennit.SennitError:
                time.sleep(0.3)

    def stop(self) -> None:
        self.is_stopped = True
        self.thread.join(40)


def force_new_group(cluster: Cluster, region: str, name: str = "billing") -> None:
    """Lets a group work that a member is creating in a split."""
    assert wait_until(lambda: not cluster.show("group", "move", name, "--force", "--region", region).returncode, 20), "no group to force"


def invoiced_twice(cluster: Cluster, region: str, orders: int) -> list[str]:
    """The faults among the invoices of orders 0 up to `orders`."""
    client = cluster.connect(region)
    regions: dict[int, list[str]] = {}
    for invoice in client.session().read(client.topic("invoices")):
        for order in invoice.data.split():
            regions.setdefault(int(order), []).append(invoice.origin)
    twice, missing = {it: by for it, by in regions.items() if len(by) > 1}, set(range(orders)) - set(regions)
    say(orders, "orders;", len(twice), "have several invoices, and", len(missing), "have none")
    faults = [f"{len(twice)} of {orders} orders were invoiced twice, such as {min(twice.items())}"] if twice else []
    return faults + [f"{len(missing)} orders have no invoice"] * bool(missing)
