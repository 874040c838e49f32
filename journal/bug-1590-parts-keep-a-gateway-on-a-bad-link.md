# BUG-1590: with two regions, parts of a large record keep a gateway on a bad link

2027-01-03. Severity: low (late). Status: fixed.

**How it showed.** A review of [BUG-1501](bug-1501-detours-resend-a-large-entry.md)'s fix slowed the link from one source to its gateway in the simulator, and left all others fast. The source's region appended four entries of 1 MB.
This is how far the other region fell behind, with one lane. Nothing was lost.

| The link | With that fix | Without it |
|---|---|---|
| 250 KB/s | 7.2 s | 2.6 s |
| 70 KB/s | 16 s | 9.6 s |
| 33 KB/s | 30 s | 9.7 s |
| 20 KB/s | the run's whole 40 s | 2.6 s |
| 250 KB/s, and cut towards the source | 7.3 s | 1.2 s |

**The cause.** With two regions, a gateway tries other nodes only if its link is silent or blocked ([BUG-391](bug-391-a-slow-link-was-worse-than-a-dead-one.md)). Parts now show that it is neither, as small records always did.
A link that slows gradually also lengthens the gateway's patience, to as much as 10 s for 64 KiB. With a third region the lag stayed under 2 s.

**Why the fix stays.** The gateway does not know whether one node's link is slow or the whole region's. In the second case, leaving the source caused BUG-1501, an outage of minutes with nothing broken. No fix was tried.

**The test.** `large_entries_go_round_one_nodes_bad_link_with_two_regions` in `testing/sim/tests/sim/slow_heals.rs`.

**The rest, 2027-01-08.** A probe through neighbours now tells one node's slow link from a region's ([292](292-one-table-of-paths.md)).
