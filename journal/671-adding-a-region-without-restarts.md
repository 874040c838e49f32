# Adding a region restarts no node

2027-01-10. Status: built. Code: [`node/src/shared/cluster_file.rs`](../crates/node/src/shared/cluster_file.rs), and `Server::add_region`.

## The problem

A node read its list of regions only as it started. So adding a region meant a rolling restart of the whole cluster, with a failover of every lane.

## The design

`sennit admin found` orders every node that knows of too few regions to read its cluster file again. The node takes only the regions at the end of that file, and only if the rest is the same cluster's.
The server then does what a restart would have changed: it makes mirrors for the new origin, reads its epoch lane, uploads its streams, and begins its disk's share and its retention afresh. Nodes take the region at different moments, which is what a rolling restart gave them too, so the protocol gains no new state.

| Option not taken | Why |
|---|---|
| Watch the file, as for tokens | It was written first. But retention waits for every listed region, so merely copying a file would stop it, perhaps days before the founding. |
| Send the region in the order, or in pongs | A node must still have the new file at its next start, or it refuses to run. The operator would find that out in an outage. |

**Wrong guess:** that only what is made for each origin needed care. A restart also forgets what every region has admitted. Without that, a compaction in the next tenth of a second left tombstones which said that the new region had had their entries, and that region could then never read them.
The seeds of lifetimes found it at once. They now tell two nodes in three of a new region, and restart the third.

A client can reach only the regions that it was started with. So the gateways start their clients anew, and Kafka's coordinators ask the count of regions from the routes.
