# BUG-2181: shipping's sessions can hold more than the node's shared credit

2027-01-08. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** In a catch-up at over 130 MB/s from each of several nodes, records in flight and in memory can pass the 256 MiB that backlogs share. Each source stays within 320 MiB.

**How to avoid it.** Leave memory to spare on nodes with such links.

**How it showed.** By reading. It is a regression: the test of that bound went with the old feeds. A model of the rule, with eight sessions whose backlogs change at random, held 920 MB. No real run has shown it.

**The cause.** `Sessions::tick` divides all of the credit again at each tick, though what it has granted cannot be recalled.

**What is left.** All of it. Give each session the smaller of its share of the whole, and what it has borrowed plus its share of what nobody has. The model then stays within the bound.
