# BUG-5310: an added region chooses other primary copies

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** An added region gives old atomic entries' keys to other partitions, so a Kafka consumer that moves there counts some twice or never.

**How to avoid it.** Move consumers only once they have passed the last raise.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`growth/an_added_region_gives_an_atomic_entrys_key_to_another_partition.py`](../testing/reproductions/growth/an_added_region_gives_an_atomic_entrys_key_to_another_partition.py), listed as `open`.

**Attempt.** [bug-5310.patch](bug-5310.patch) passes the script and 60 seeds. It came too late for an independent test, and has no test that CI runs, so it is not merged.
