# BUG-4610: a new numbered key was too old at another node

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** In [850](850-testing-ledgers-erasure-and-quotas.md), two batches of 870 got 410 `too_old` on their first attempt, with the outcome `unknown` and `retryable` false. Their keys were a few milliseconds old.
On a healthy, quiet cluster it was 23 of 30: read at one node, get a key there, and send a batch under `KEY+1` to another. Nothing was lost or doubled, but a caller could not learn that nothing had been appended.
The clients for Go and Java use such keys, and would have met it after a change of node. No release had it.

**Cause.** A key's date is the highest stamp that its maker has seen. A batch under a numbered key [may not land before that](810-what-thin-clients-need-of-http.md#numbered-keys), so a node that has yet to see the date passes a barrier.
But a barrier asks only the data lanes. A read or a lookup of a topic shows its node the epoch lane's clock, which can be in an epoch that no data lane has reached. The date was then taken for another history's.

**Fix.** If the barrier falls short, the node asks the epoch lane too (`SeeEpoch`). A date that is beyond that is still too old.

**Tests.** `a_new_numbered_key_is_good_at_another_node`, and `testing/reproductions/ledgers/a_new_numbered_key_is_too_old.py`.
