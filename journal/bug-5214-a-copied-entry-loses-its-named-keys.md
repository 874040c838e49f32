# BUG-5214: a copied entry loses its named keys

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDKs copied a ledger with `read --json | append --input json`. In the copy, Bob's history lacked a transfer from Ann, and his latest entry was an older one.

**Cause.** JSON had no field for the keys that an entry named besides its own.

**Fix.** JSON prints them as `named_keys`, and an append refuses an entry with that field. Whoever does not need them deletes it.

**Why they are not taken.** The log keeps only a hash of a key of over 23 bytes, which cannot place it again. A key of another topic would send the copy to the original topic. And entries with several keys are appended in no order, so a copy would shuffle each account's history.

**Cost.** A topic with transfers can no longer be copied by that pipe alone.

**Test.** `http_keys::an_append_goes_to_each_of_its_keys_and_is_guarded_on_each`, and [`sdk/a_copied_transfer_is_missing_from_its_second_key.py`](../testing/reproductions/sdk/a_copied_transfer_is_missing_from_its_second_key.py).
