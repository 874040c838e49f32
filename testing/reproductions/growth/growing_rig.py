"""A deployment that gains a region with no restart, as docs/OPERATIONS.md now says."""

from deployment_rig import Deployment


class Growing(Deployment):
    def prepare_region(self, region, count=3):
        """Makes and starts the region's nodes, and gives every other node the new cluster file."""
        old = self.nodes()
        nodes = [self.add_node(region) for _ in range(count)]
        self.install(*nodes)
        self.start(*nodes)
        self.install(*old)
        return nodes

    def found_region(self, region, count=3):
        nodes = self.prepare_region(region, count)
        self.must("admin", "found", "--region", region)
        return nodes

    def heads(self, region):
        """Each lane's head. The epoch lane is under "epoch"."""
        status = self.status()
        heads = {it["lane"]: it["head"] for it in status["lanes"] if it["region"] == region}
        return heads | dict(("epoch", it["head"]) for it in status["epoch_lanes"] if it["region"] == region)
