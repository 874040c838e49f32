# BUG-3601: a client's cluster file could swap two other regions

2027-01-09. Severity: high. Status: fixed.

**How it showed.** A review saw that such a client shows each of the two regions under the other's name. A command that names one would act on the other.

**Cause.** Stamps and orders name a region by its place in the file. The handshake checks only the place of the client's own.

**Fix.** A node's routes list its regions, and a client that has one of them in another place ends the connection, with the handshake's error. A file that only lacks newer regions is still accepted. The handshake itself cannot gain a field.

**Test.** `a_cluster_file_that_swaps_two_other_regions_is_refused`, which failed without the fix.
