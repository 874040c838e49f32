# The checker finds causal violations as cycles in a graph

2027-01-01. Status: in use. Code: `testing/checker/src/check/precedence/mod.rs`.
Repeat with `cargo test -p sennit-checker`.

**The problem.** The checker must say whether any reader got an entry without one of its causes, in histories of tens
of millions of operations, and may not look inside stamps. A cause can be many steps away, through shards and regions
that the reader never reads.

**Options.** The first two were ruled out by arithmetic, and not built.

| Way | Cost at 6 million entries, 400 shards and 3 regions |
|---|---|
| Give each entry its causal past, as a position on each chain | 1,200 positions an entry: 29 GB |
| Walk back from each reader's deliveries | A pass over the history for each reader, and a chaos run has very many |
| One graph for each region, which must have no cycle | 4 bytes an edge, and a few edges an event |

**The catch with a graph.** A cycle shows a cause that came *late*, but not one that never came: a follower that stops
has no edge to the entry that it missed. So each reader gets one more edge for each of its chains, from its last delivery
to the first entry that it is still owed. A missing cause is then a cycle too, and so is a skip across shards.

Tracking readers by chain (one shard's entries from one origin) and not by shard is what makes a bookmark resumed abroad
an ordinary case: regions interleave chains differently, but each chain has one order everywhere.

**Counterexamples.** Labels would be most of the graph's memory, so it is first peeled without them. Only what is left
is labelled and searched, and a stretch of one reader's deliveries counts as one step. A cycle planted across a history
of 41.6 million events was told in one or two steps.

**What it gives up.** A reader from the end has no known place on a chain until it gets something from it, so there it
is owed only what began after it opened.

**Evidence.** 200,000 random histories from a simple correct model (139 million events, with trimming, moved bookmarks,
skewed clocks and lost regions) raised no alarm. The tests keep 5,000 such seeds, and catch every one of six kinds of
mutation. The costs are in [CHECKER.md](../docs/CHECKER.md#cost).
