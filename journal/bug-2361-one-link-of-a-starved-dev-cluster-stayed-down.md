# BUG-2361: one link of a starved `sennit dev` stayed down for over a minute

2027-01-08. Severity: low. Status: fixed.

**How it showed.** In [an audit](435-the-audit-of-raises-and-buckets.md) of `a7ebbb50`, at load averages of up to 236 on 32 cores. After `everything_at_once`, all three of far-3's channels to far-2 were down for 73 s,
and its calls "fell silent". They came up together when the load stopped. Nothing was lost.

**The cause** is inferred from the code, and was not reproduced. The proxy of a pair of nodes (`testing/lab/src/links/entrance.rs`) starts two calls at a time, oldest first, from a backlog of 8,192.
It passes over abandoned calls only between regions. A node calls 24 times a second, and gives each call 2 s. So a proxy that is slower than that carries only calls that were given up.

**A second fault is in the product.** The balancer takes no notice of a pair of nodes that cannot talk. In that minute it made 15 moves in far, and 12 generations could not open, each for about 3 s.

**The fix.** Each heartbeat names the nodes whose inventories are not arriving. The balancer puts no such pair in a lane, and a repair prefers another node.
A proxy whose calls have been queueing for a second passes over those that have closed, inside a region too.

**The tests.** In `no_lane_is_moved_across_a_link_that_is_down`, one link of four nodes is cut for 70 s. A lane used to be moved back across it after 11, 18, 29 and 48 s. Mutant 2753.
`a_starved_proxy_passes_over_abandoned_calls_inside_a_region` shows the inferred cause. The audit's failure itself came only once.
