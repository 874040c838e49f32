# BUG-3601: a client's cluster file could swap two other regions

2027-01-09. Severity: high. Status: fixed.

**How it showed.** A review saw that such a client shows each of the two regions under the other's name. A command that names one would act on the other.

**Cause.** Stamps and orders name a region by its place in the file. The handshake checks only the place of the client's own.

**Fix.** A client's hello lists its regions, and a node that has another region in any of their places refuses it. A file that only lacks newer regions is still accepted.

**A failed try.** The node first listed its regions in its routes, for the client to check. But orders do not wait for routes. In an independent test of that fix, `retire far --accept-loss` retired the healthy region for good. A second try passed names that the node did not know, as `add-node` makes on a stale file.

**Test.** `a_cluster_file_that_swaps_two_other_regions_is_refused`, which failed without the fix.
