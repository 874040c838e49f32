# BUG-5214: a copied entry loses its named keys

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** Copying entries as JSON drops the keys that they named, so reads by those keys miss them.

**How to avoid it.** Keep the keys in the data too, and name them when you copy.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/a_copied_transfer_is_missing_from_its_second_key.py`](../testing/reproductions/sdk/a_copied_transfer_is_missing_from_its_second_key.py), listed as `open`.
