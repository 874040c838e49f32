# BUG-2181: shipping's sessions can hold more than the node's shared credit

2027-01-08. Severity: low. Status: **fixed**.

**How it showed.** By reading. It is a regression: the test of that bound went with the old feeds. A model of the rule, with eight sessions whose backlogs change at random, held 920 MB. No real run has shown it.

**The cause.** `Sessions::tick` divided all of the credit again at each tick, though what it had granted could not be recalled.

**The fix.** Each session gets the smaller of its share of the whole, and what it has borrowed plus its share of what nobody has. Shares go by the windows that the links would fill, and no longer by backlogs, so a thin link takes none.

**The tests** are in `ship/shared_credit.rs`.
