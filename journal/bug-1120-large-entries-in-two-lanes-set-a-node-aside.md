# BUG-1120: large entries in two lanes at once cost a healthy node its lanes

2027-01-03. Severity: medium. Status: fixed.

**How it showed.** [An audit](audits-before-0.5.md) ran `sennit bench` on four real nodes of 1 MB/s, with four lanes, one reader and no fault. Of 20 appends a second, one in 150 had 1 MB.
In 45 s lanes changed heads 23 times, one delivery waited 32 s, and three appends ended as unknown. No node sent over 0.27 MB/s on average. Nothing was lost.
On a quiet machine, and the final code, it was 19 times and 19 s. In 25 s there were 12 such changes at 1 MB/s, three at 2 MB/s, and one at 5 MB/s.

**The cause.** A head complained of healthy followers in two ways, both beyond [BUG-370's fix](bug-370-large-entries-and-full-disks-move-lanes.md).

- While clients' entries were still arriving at two nodes, each message between them queued for up to 0.3 s at each end. So a small record's ack took longer than `failure_timeout`, before any large record had been sent.
- A follower that got two lanes' large records at once finished long after the other followers. That was taken to prove its link slow.

Each new generation then had the same records to send again, over the same links.

**The fix.** A follower gets two failure timeouts if its last ack said that its link was busy with a large message, or if the head's has been. And it may take twice as long as the first follower did over a large record, before its timeout begins.
No message changed.

**The tests.** `the_first_two_large_entries_at_once_cost_no_node_all_its_lanes` and `nor_do_they_if_both_go_to_one_follower`. Mutants 1320. The table has ten seeds of 30 s for each case, with a pair of entries of 1 MiB every 10 s.

| Links | The pair's lanes | Seeds in which a node lost all its lanes, before and after | Longest append, before and after |
|---|---|--:|--:|
| 1 MB/s | Two apart | 10, 0 | 30 s, 4.6 s |
| 1 MB/s | One apart | 10, 1 | 12 s, 10 s |
| 1 MB/s | Three apart | 10, 6 | 20 s, 20 s |
| 1 MB/s | The same | 10, 8 | 30 s, 30 s |
| 2 MB/s | One apart | 10, 0 | 4.4 s, 2 s |

On real nodes of 1 MB/s, on a busy machine, the audit's load ran for 25 s with each of three seeds. Nodes were set aside eight times before the fix, and once after it.
But lanes still changed heads 8 to 17 times a run (10 to 15 before), mostly for balance, and the longest stalls were 8, 8 and 35 s (13, 18 and 21 before).

**The cost.** While a large message is slow to cross either node's link, a follower whose disk hangs, or that only its head cannot hear, is complained of after 0.8 s, not 0.4.

**What was left.** The rows above that are not zero (`open_bug_pairs_of_large_entries_in_any_lanes_cost_no_node_all_its_lanes`). We saw acks take over two timeouts, and complaints just after the balancer had moved lanes.
The first row is not zero either, in longer runs. Its test, of eight seeds and four pairs, was made an ordinary one too early. The signed positions of [BUG-350](bug-350-torn-disk-snapshots-are-called-healthy.md) changed the timing, and its seed 7 failed.
They are not the cause: of 80 seeds, 17 failed without them and 15 with them. Seed 13 without them fails in the same turn, for the same node, after the balancer has moved lanes. None failed in the first pair.
So that test is an open bug's again, as it was written. It failed in only one seed of eight, and is now a case of `open_bug_pairs_of_large_entries_in_any_lanes_cost_no_node_all_its_lanes`. The test of the first pair guards what was fixed: 30 of its 32 seeds fail with one timeout.
Three timeouts mended most of the second and third rows, but a failed follower would then hold up its lane for over a second. More patience at the controller changed little.
The balancer also still takes one large entry for an uneven load, and moves lanes. That has no test. Use links of 5 MB/s or more for entries of that size.

**Review.** An independent review failed a follower under a stream of large entries. A frozen or dead one is replaced as soon as before. One whose disk hangs takes 0.4 s more, which is now over a second on links of 10 MB/s too.
A test bounds that, and the rest is [BUG-1551](bug-1551-large-entries-hide-a-failed-follower.md). The fix stays, since the old bug was worse.

**2027-01-08.** With [a new rule](281-one-rule-ejects-a-slow-node.md), `pairs_of_large_entries_in_any_lanes_cost_no_node_all_its_lanes` passes, and is an ordinary test. But it has little margin:
it failed in 5 of 8 seeds when the balancer was changed to move lanes at other moments. That was not traced.

**The last cause.** Under two salts of three, a node that was receiving at its link's full speed sent slowly, and was set aside for that. A sender is now judged by the greater of what it sends and receives.
The test then passed under four salts. The balancer still moves lanes for rare large entries, and on such links one move took 8 s.
