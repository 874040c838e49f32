# A mended node is set aside again, and a slow one then keeps its lanes

2027-01-02. Severity: low. Status: **open**.

**How it shows.** In [an audit](../testing/audit/README.md#results) of a region of four, one node's disk was slow for 5 s, and was then mended. The controller took the node back and gave it lanes.
0.16 s later it set the node aside again as slow, though no disk was. Another node's syncs were then slowed by 200 ms, and that node kept its lanes for 3.8 s, not 1, until the first was taken back.
That was one of eight such faults. Nothing was lost or refused.

**The cause.** A region sets aside at most a quarter of its nodes, which explains the wait. Why the mended node was taken for slow is not known. It had just joined many lanes at once.

**The test.** There is none. It was seen once, on real processes.
