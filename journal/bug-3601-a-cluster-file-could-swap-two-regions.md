# BUG-3601: a client's cluster file could swap two other regions

2027-01-09. Severity: high. Status: fixed.

**How it showed.** A review saw that such a client shows each of the two regions under the other's name. A command that names one would act on the other.

**Cause.** Stamps and orders name a region by its place in the file. The handshake checks only the place of the client's own.

**Fix.** A client's hello lists its regions, and a node that has one of them in another place refuses it. A file that only lacks newer regions is still accepted.

**A failed try.** The node first listed its regions in its routes, for the client to check. But orders do not wait for routes. In an independent test of that fix, `retire far --accept-loss` retired the healthy region for good.

**The second fix.** The handshake passes a name that the node does not know, since a region may be renamed. Comparing names there broke that, and was undone.
But `add-node` on a stale file puts such a name in another region's place, and `retire --accept-loss` then retired that one.

Each node's report now has its own names for the regions. `retire` is the only order that names another region by its place, and it refuses unless every node that answers agrees on that name. `status` warns of any that differs.

An independent test of that fix paused the only survivor, which woke to get the order unchecked. A survivor is now given it only after its own report has confirmed the name.
`adoptions/a_stale_file_retires_a_healthy_region_while_the_other_is_paused.py` shows that.

**Cost.** A region cannot be retired in the middle of its renaming. A reader still labels entries with its own file's names.

**Test.** `a_cluster_file_that_swaps_two_other_regions_is_refused`, which failed without either fix, and `adoptions/a_file_with_another_region_in_a_place_retires_it.py`.
