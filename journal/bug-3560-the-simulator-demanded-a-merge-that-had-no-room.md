# BUG-3560: the simulator demanded a merge that had no room

2027-01-09. Severity: test. Status: fixed.

**How it showed.** Seed 930605 failed at `7a588f46` with "ranges are not merged". Every record had its three copies.

**The cause.** The only neighbour that could take a range of 297 kB had 335 kB to spare, on a disk of 1 MiB. In another region it was 111 kB and 137 kB. A merge needs half as much again, on purpose, since one that fills a disk costs that node its lanes. The check did not know that rule.

**The fix.** The check passes over a range only while some part of it has no spare copy, and no neighbour with that much room.
That trusts the nodes' own count of their room. So a run that ends with such a range then lifts the disks' quotas, and demands the merge with no excuse.

**The test.** That seed, at that commit.
