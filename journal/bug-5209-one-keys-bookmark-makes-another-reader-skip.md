# BUG-5209: one key's bookmark makes another reader skip

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of plain use read `ann` with `only`, and went on from that bookmark with no filter. The second read lacked Bob's entries, with no error.

**Cause.** A filtered reader's bookmark moves past the entries that it leaves out, and nothing recorded that it had left any out. The manual said only that another reader "must not" use it.

**Fix.** A bookmark has its filter: a 64-bit hash of each key, by topic. `Scope::adopt`, which every reader and new group passes, refuses it with `OtherKeys` unless the new filter is the same or narrower. So does `offset_of_bookmark`. A snapshot cannot follow one with a wider filter. Splits and joins keep the filter.

| Option | Why not |
|---|---|
| One bit beside the digest of keys | A sum cannot show a subset, so narrowing would be refused. |
| The keys themselves | Up to 24 bytes each, and bookmarks are put in URLs and logs. |

**With other features.** The filter is by topic and key, so raises, growth, new regions, restores and overrules do not touch it. Trims and erasures are [BUG-5006](bug-5006-one-keys-bookmark-trims-other-keys.md). A guard still takes a filtered bookmark. There is no wait, and no quota is involved.

**Cost.** About 20 characters of text for each key. The field is a trailing one, so every stored bookmark opens, and one with no filter is encoded as before. A 0.7 client refuses the text of a filtered one as damaged. A bookmark that 0.7 made has no filter to check.
A join of a filtered and an unfiltered bookmark of one topic counts as filtered.

**Test.** `key_reads::a_filtered_bookmark_serves_its_keys_or_fewer_and_nothing_that_would_pass_the_others`, and [`plain/a_keys_bookmark_makes_another_reader_skip.py`](../testing/reproductions/plain/a_keys_bookmark_makes_another_reader_skip.py).
