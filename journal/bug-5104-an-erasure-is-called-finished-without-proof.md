# BUG-5104: an erasure is called finished without proof

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** `erase --wait` succeeds though the cluster file omits a region, or though the order was lost with its region.

**How to avoid it.** Use a current cluster file, and read the topic afterwards.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`keeping/an_old_cluster_file_calls_an_erasure_finished.py`](../testing/reproductions/keeping/an_old_cluster_file_calls_an_erasure_finished.py), [`keeping/an_erasure_that_was_lost_is_called_finished.py`](../testing/reproductions/keeping/an_erasure_that_was_lost_is_called_finished.py), listed as `open`.
