# BUG-5006: one key's bookmark trims other keys

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDKs exported one account with `read --key ann --only --bookmark`, and trimmed the topic before that bookmark. All 40 accounts went. An erasure and a trim behind a snapshot did the same.

**Cause.** The bookmark had moved past the other keys' entries, and a trim looked only at its places. See [BUG-5209](bug-5209-one-keys-bookmark-makes-another-reader-skip.md).

**Fix.** A trim, an erasure and a trim behind a snapshot fail with `ByKey` if the bookmark's reader named any key, before anything is changed. That goes further than the filter alone, because a bookmark that 0.7 stored says that keys were named, and not whether they filtered.

**With other features.** It is a check of the bookmark alone, so raises, growth, restores, overrules, new regions and quotas make no difference.

**Cost.** The bookmark of an unfiltered read by key no longer trims that key's shard. `bookmark split` makes a shard's bookmark of it, which does. A split keeps a filter.

**Test.** `key_reads::a_filtered_bookmark_serves_its_keys_or_fewer_and_nothing_that_would_pass_the_others`, and [`sdk/a_keys_bookmark_trims_other_keys.py`](../testing/reproductions/sdk/a_keys_bookmark_trims_other_keys.py).
