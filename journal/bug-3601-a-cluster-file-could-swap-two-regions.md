# BUG-3601: a client's cluster file could swap two other regions

2027-01-09. Severity: high. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** If `add-node` puts a new region in a cluster file that lacks the latest one, it takes that one's place. Commands that name it then act on the other, and `retire --accept-loss` can retire that one while it is down.

**How to avoid it.** Add regions only to the newest cluster file.

**How it showed.** A review saw that such a client shows each of the two regions under the other's name. A command that names one would act on the other.

**Cause.** Stamps and orders name a region by its place in the file. The handshake checks only the place of the client's own.

**Fix.** A client's hello lists its regions, and a node that has one of them in another place refuses it. A file that only lacks newer regions is still accepted.

**A failed try.** The node first listed its regions in its routes, for the client to check. But orders do not wait for routes. In an independent test of that fix, `retire far --accept-loss` retired the healthy region for good.

**What is left.** A name that the node does not know passes, since a region may be renamed. Comparing names place by place broke that, and was undone.

**Test.** `a_cluster_file_that_swaps_two_other_regions_is_refused`, which failed without the fix.
