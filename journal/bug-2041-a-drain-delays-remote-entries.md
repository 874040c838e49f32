# BUG-2041: a drain on busy links delays remote entries by half a second

2027-01-08. Severity: medium (late). Status: fixed. It was a regression since 0.4.0.

**How it showed.** After shipping was rebuilt ([291](291-one-window-for-each-pair.md), [292](292-one-table-of-paths.md)), `moving_lanes_delays_remote_entries_by_one_round_trip` gave 372 to 790 ms over five seeds. Its limit is 350.
With no move an entry takes 125 ms, and the aim is 50 more. Links and placement changed at the same time, and were not ruled out.

**Wrong guesses.** Just after the move, the pacers cut class 4 to between 1 and 130 MB/s, and a new feed makes up its lost round trip as class 4.

| Tried | The slowest entry, over five seeds |
|---|--:|
| Choose a source again as soon as a copy stops growing, and give a session that gains a feed 8 MiB. This is kept. | 372 to 536 ms |
| And turn at once to the new member, which fetches the few records that it lacks, as in 0.4.0 | 354 to 542 ms |
| And let a new feed send 300 ms of the log unpaced | 471 to 570 ms |

Old feeds now [overlap the new ones](371-old-feeds-overlap-new-ones.md), so on links with room a move costs 50 ms at most. This script still gave 393 to 631 ms.
Its slow entries come 0.4 s after the move, in lanes that did not move and that have credit.

**The cause** was the copying of the drained node's history, which begins about 0.3 s after its lanes have moved. With those copies dropped, the slowest entry took 188 ms and not 468.
Each copy came from a holder chosen at random. Those that still had lanes filled their links, while the drained node's was idle. Their pacers watch only the queues of appends, and not those of live shipping.

**The fix.** In a busy region that ships to others, a copy comes from a draining holder, unless that is set aside as slow. The script gives 162 to 182 ms, against about 130 just before the drain. Mutant 2751.

**The cost.** Such a drain goes no faster than the drained node can send. A dead node's history still comes from busy nodes, so rebuilding it can delay remote entries in the same way.
Doing this in every region failed `a_wiped_or_drained_node_is_rebuilt_from_many_nodes_to_many`.
