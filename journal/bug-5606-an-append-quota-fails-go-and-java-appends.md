# BUG-5606: an append quota fails Go and Java appends

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** An independent test of 0.7.0 submitted 20 MB under a quota of 100 KB a second. Some batches were refused unsent while later ones were appended.

**Cause.** The clients took a node that held a batch for silent. And a batch's wait behind earlier ones counted toward its timeout, though those were succeeding.

**Fix.** A held answer shows that its node is alive (BUG-5220), and the next batch goes to another node, which has a quota of its own. A batch times out unsent only if none before it has succeeded for as long. `throttled` does not count toward the timeout.

**Cost.** Under a quota an append has no time limit. If it is turned away for ten minutes, its key expires, and its outcome is unknown.

**Test.** [`reports/an_append_quota_fails_go_and_java_appends.py`](../testing/reproductions/reports/an_append_quota_fails_go_and_java_appends.py).
