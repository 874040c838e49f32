# A drain counts only the copies that their holders confirm

2027-01-02. Status: in use. Code: `history/mod.rs`, and the client's `status/region.rs`. Repeat with `cargo test -p sennit-sim --test status --test old_seeds`.

**The problem.** In seed 7300569, `status` called a node drained that had one of a range's three copies. A fourth holder had released its copy, and was cut off 6 ms later.
Its peers counted its last inventory for 1.6 s more. `status` already distrusted the inventory of a node that did not answer, but this node did. Its own count was no help: it
had not heard of the drain.

**The decision.** A report names the inventories that it counted, and the oldest of its own that is still true. A restart, damage or a release moves that mark, and there is none
while a release awaits its vouchers, since the draining node may have been one of them. A drain is over only if every counted inventory is at or after its owner's mark. That replaces the rule about silent nodes.

| Other option | Why not |
|---|---|
| Every report must know of the drain | Two nodes that both released would still count on each other. |
| Every counted inventory must be its owner's newest | Each member's changes twice a second under load, so a large region's would seldom all match. |
| A releaser waits for its peers' acknowledgements, as after damage | Every release would make `status` unsure, and reports are not taken at one instant. |

**The cost.** A drain does not end while some node that `status` can reach is cut off from the rest and has history of its own. That was so before, from 1.6 s after the cut.

## Five full disks

Seeds 71003965, 80200235, 80200568, 80601661 and 80604677 had one cause. Each sent an entry of 1 MiB to disks of 1 MiB, in the region's first two epochs. A head
refused an append only if the disk was full already, or for the share that it keeps for other regions, which needs a retention that had yet to be set. So it took the entry.
With several regions, the others could never admit it, and so retention could never drop it. With one, it stayed among the newest `retain_bytes`, which are kept.
With a bucket, it was a former member's newest extent, which is never evicted.

A head now refuses an append that is over half of what its disk could hold if it were empty. Refusing whatever exceeds the *free* room looks simpler, and is wrong: the node would never
enter its reserve, so its lanes would not move, and it would refuse large appends for ever while `status` called it healthy.

**A wrong guess** was that merges filled these disks, as in [187](187-the-four-old-seeds.md). That script still fails.
