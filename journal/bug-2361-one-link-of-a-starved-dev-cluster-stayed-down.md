# BUG-2361: one link of a starved `sennit dev` stayed down for over a minute

2027-01-08. Severity: low. Status: open.

**Kind.** Outages and stalls.

**What happens.** On a machine with far more work than cores, a link inside a region of `sennit dev` can stay down after a node restarts, until the load stops. Lanes that are moved across it stall for seconds.

**How to avoid it.** Give `sennit dev` free cores, or try `--direct`.

**How it showed.** In [an audit](435-the-audit-of-raises-and-buckets.md) of `a7ebbb50`, at load averages of up to 236 on 32 cores. After `everything_at_once`, all three of far-3's channels to far-2 were down for 73 s,
and its calls "fell silent". They came up together when the load stopped. Nothing was lost.

**The cause** is inferred from the code, and was not reproduced. The proxy of a pair of nodes (`testing/lab/src/links/entrance.rs`) starts two calls at a time, oldest first, from a backlog of 8,192.
It passes over abandoned calls only between regions. A node calls 24 times a second, and gives each call 2 s. So a proxy that is slower than that carries only calls that were given up.

**A second fault is in the product.** The balancer takes no notice of a pair of nodes that cannot talk. In that minute it made 15 moves in far, and 12 generations could not open, each for about 3 s.

**The test.** `open_bug_no_lane_is_moved_across_a_link_that_is_down` shows the second fault. With one link of four nodes cut for 70 s, a lane was moved back across it after 11, 18, 29 and 48 s. In a like run, appends stalled three times, for 0.4 s each.
The proxy's fault has no test, and has not been reproduced. It came once, in `testing/audit/run --no-probes --seeds --rate 150 --excuse-slow-nodes --scenarios applications`.

**What is left.** Both. The proxy should pass over abandoned calls inside a region too, and the balancer should avoid a pair that has just failed to open a generation.
