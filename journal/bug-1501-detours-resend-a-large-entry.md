# BUG-1501: on a thin link, detours send one large entry again and again

2027-01-03. Severity: medium (outage). Status: fixed. It was in no release.

**How it showed.** An audit gave three regions links of 2 Mbit/s and about 30 small appends a second. Nothing failed. One region then appended an entry of 1 MB, which needs 4 s.
It reached another region after 40 to 50 s in three runs. In a fourth it had not after six minutes, and nor had any later entry of its region. That run added another such entry after 150 s.
Version 0.3.0 took 9 and 11 s, so this is new. Nothing was lost, local appends and reads went on, and `status` showed the lag.

**The cause** is the fix of [BUG-391](bug-391-a-slow-link-was-worse-than-a-dead-one.md). A gateway sees nothing of a record until all of it has come. After 2 s it takes the link for one that loses large messages,
and asks another replica, or has a peer stand in. Each sends the record again over the same link, and those copies hold up all that follows. In the simulator the entry crossed each link five times, and a region fell 20.7 s behind.
With detours turned off it fell 4.5 s behind.

**An attempt that failed.** The gateway put off a detour while its source said that a few records of many bytes were on their way. That changed nothing, since the message that says so (`Sent`) queues behind the record.

**The fix.** A node already tells its server of each 32 KiB of an unfinished message on the data channel. It now does so on the bulk channel too. Such a part shows that the source is not silent, and that the link is not blocked.
The audit's case then took 8.2, 9.2 and 9.3 s on real nodes, as it did in 0.3.0.

**The tests.** `a_large_entry_that_is_still_arriving_is_not_pulled_again` in `testing/sim/tests/sim/slow_heals.rs`, where the entry crossed four times without the fix, and planted bug 1701.

**The cost.** One more input to the server for each read of a socket that ends inside a large record. A source that no longer hears a gateway's pulls is left only once its large messages have stopped arriving. No format changed.

**What was left.** A gateway sees only what arrives at its own node. If a link serves all of two regions' connections from one queue, in order, the other lanes' gateways hear nothing behind the entry, and still try detours.
`one_large_entry_crosses_thin_links_without_being_sent_again_and_again` has such a link. It also shows no part of a message, so the fix does not help there.

**Review.** An independent review, in the simulator, failed a source in the middle of a large record. After a loss of power, a freeze or a cut from the source, the lag was at most 1.2 s, about as without the fix.
With a third region, a link of 20 to 70 KB/s or a cut towards the source cost at most 1.6 s. `a_source_that_fails_inside_a_large_record_is_left_at_once` and `large_entries_go_through_a_third_region_though_their_parts_still_arrive` keep those cases.
With two regions, the fix keeps a gateway on one node's slow or one-way link, which it used to leave ([BUG-1590](bug-1590-parts-keep-a-gateway-on-a-bad-link.md)). The fix's test fails without either of its halves.

On the final code the audit appended 1 MB to three shards at once, which needs 12 s. It took 76 s, and under the same light load the other regions were then three minutes behind when the run ended. Version 0.3.0 took 84 s, and fell two minutes behind.
In a run that had no earlier large entry, and whose load then stopped, it took 23 s and everything arrived. We did not confirm that detours are the cause of this.

**The rest, 2027-01-08.** A path is left only for one that a probe has shown to be faster, so a large entry crosses a thin link once. That was not run again on real links ([292](292-one-table-of-paths.md)).
