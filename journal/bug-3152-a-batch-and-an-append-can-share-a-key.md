# BUG-3152: a batch and a single append can share an idempotency key

2027-01-09. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** One idempotency key that is used for a batch and for a single append appends twice. It has no test.

**How to avoid it.** Repeat a request by the call that first made it.

**How it showed.** A review of the manual's limits counted it as a bug.

**Cause, from reading.** The two calls derive different keys from it.

**Remedy.** Not tried. The second should get "key reused".

**Test.** None yet.
