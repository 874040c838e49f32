# BUG-3006: a raise broke atomic appends to many keys

2027-01-09. Severity: medium. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** An atomic append to many keys is refused once a raise has spread them over more than 64 shards, or its copies take over 16 times `max_entry_bytes`. If it has tags and over 128 shards, its retry may get no stamp.

**How to avoid it.** Split such appends before you raise the count.

**How it showed.** In an independent test of groups, an append to 30 keys worked with 8 shards. After a raise to 64 it was refused for good, and the retry of a stored one got "unknown".

**Cause.** The client counted shards after placing the keys, and before any head could look for a repeat.

**Fix.** The limit of 16 counts the shards that the keys had before any raise, and an entry may have up to 64. A keyed append that is still too wide is [sent as only a repeat](bug-3059-a-lowered-limit-refused-stored-entries.md).

**Rejected.** Placing the keys by the old count has no such limit. But the entry would share no shard with its keys' later ones, so another client's append could precede it.

**Why the rest is open.** This is reasoned, and was not built. A higher limit only moves the refusal: keys on 16 shards of 16 topics can spread over 16,384.
Each copy has the data and lists every shard, so 1 MiB on 1,024 shards would be 1 GiB, and the lists alone about 9 MB. A whole fix needs one stored copy for each lane, which is a new format for chunks.

**The cost.** Such an entry has up to 64 copies, and each lists all of its shards.

**Test.** `an_append_to_many_keys_goes_on_after_a_raise_and_any_retry_gets_its_stamp`. `open_bug_an_append_to_hundreds_of_keys_goes_on_after_a_raise` shows what is left.
