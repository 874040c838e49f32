# BUG-5217: a read by key lacks an entry with that key

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDKs sent an entry with the key `ann` to `ledger` by that key, and to `audit` by `17`. A read of `audit` showed the key `ann`, and `latest` said that `ann` had never been written there.

**Cause.** `only`, `latest` and guards already took an entry's keys in a topic to be those that placed it there. Only what a reader was shown differed.

**Fix.** A reader is shown the entry's own key only if that placed it in one of the topics which it reads. Otherwise it is shown the key that did, or none if there are several, or if only a hash of it is stored. Kafka's consumers get the same, so a partition's keys agree with the partitioner.
A group's home shard and Kafka's primary copy still go by the own key, since every reader must agree on those. So does a merged topic's record, which has no read by key.

| Option | Why not |
|---|---|
| Refuse the append | It breaks the documented `key=ann&key_on=audit:17`, and Go and Java have no other way to name a second topic's key. |
| Write the entry to `ann`'s shard of `audit` too | Kafka's consumers of `audit` would get it twice, and stored entries would stay wrong. |
| Store long keys whole, so that they can be shown | A change of format, for entries that are found by that key anyway. |

**With other features.** Nothing stored changes, so this holds for entries that 0.7.0 wrote, and through raises, trims, erasures, growth, restores, overrules and new regions. Earlier entries have no list of keys, and are shown as before.

**Cost.** A program that read `audit` for the key `ann` must carry it in a header, or take it from JSON's `named_keys`.

**Test.** `a_reader_is_shown_only_a_key_that_finds_the_entry_and_a_group_gets_it_once`, and [`sdk/a_read_by_key_lacks_an_entry_with_that_key.py`](../testing/reproductions/sdk/a_read_by_key_lacks_an_entry_with_that_key.py).
