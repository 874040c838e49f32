# BUG-6207: a client panics when a split is forgotten

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** The new seed 2027011052, which has growth, power cuts and rollbacks.

**Cause.** A session that waits for a context asks the lanes in turn, and remembers its place among them. A new controller knew of fewer splits, so that place was past the end.

**Fix.** The place wraps round. Any lane's answer serves.

**Cost.** None.

**Test.** That seed, in `regressions.txt`, which was seen to fail. A change of schedules may take its trigger away.
