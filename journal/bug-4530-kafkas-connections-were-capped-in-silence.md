# BUG-4530: Kafka's connections were capped in silence

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** A node that could open 16,384 files closed every Kafka connection after the 1,024th. New producers timed out, and neither the log, the metrics nor `status` said why.

**Cause.** The port had a sixteenth of the file limit, as HTTP's has, and logged a refusal only for debugging.

**Fix.** It has half, up to 50,000. Any port's refusal is logged, counted in `sennit_pool_refusals_total`, and shown by `status` for a minute. That is a warning, since any one token can cause it.

**Test.** `test_shares.py`.
