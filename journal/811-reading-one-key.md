# 811: Reading only one key's entries

2027-01-10. Status: in use. Code: `crates/wire/src/named_keys.rs`, and `pass_other_keys` and `LastSearch` in `crates/client/src/machine/read/`.

## The problem

A read by key gave the key's whole shard: 251,299 entries and 58 MB for one match. It could not be filtered, since a transfer carried only one of its keys. And "this key's latest entry" was [refused](bug-4103-the-last-entry-of-a-key-was-another-keys.md).

## How an entry says what it named

| Option | Why not, or what it costs |
|---|---|
| The two 32-bit hashes that place a key | Anyone can make another key with both, and be given its entries. |
| A hidden header, as for a commit | It changes the metadata's form, so the old payload cannot be recovered for a fingerprint. A server would walk every header. |
| **A list before the payload** | Two keys of ten bytes take 34 bytes. An entry that names only its own key has no list. |

A key of up to 23 bytes is listed whole, and a longer one by 152 bits of SHA-256. So `TopicKey` stays `Copy`, though a `ShardSet` doubled to 64 bytes, which the fuzzer of snapshots found in a list of a million. A long key's name begins with its CRC, so a node hashes only the entries that nearly match.
The list has topics too: an entry may go to `ledger` by one key and to `audit` by another, and both may be accounts' names. It is free of the limit on size, and is left out of an atomic append's fingerprint, so a retry across the upgrade is still recognized.

Older entries have no list. A new entry that is sent to one topic twice always has one, so an old transfer across shards is known by lacking it, and stops the read. One whose keys shared a shard cannot be told from a plain entry, and was at first passed over. [Now every old entry of another key stops it](bug-4640-a-read-by-key-passed-over-older-transfers.md).
That is why the filter is not the default: a 0.6 program that reads by key would fail.

## Where it is filtered

The replica narrows a page last, after every decision about its read, and windows still count what it left out. So trims, gaps, the bucket and pacing work as before, and a filter cannot buy more of a node's time.
The client judges each entry again, and drops those of other keys by *taking* them. So bookmarks, raises and splits needed no change.

A bookmark moves only past entries. With none of other keys, it would stay at the key's last entry, and a guard from there could be stale for ever. So a page keeps its newest other entry as a stub.
The first design kept one for each chunk, which saves little on a quiet shard. One for each page could lie beyond the reader's end, so there are two.

A follower by key has a read of its own, since a subscription brings every key. A gateway's followers share subscriptions all the same: 5,000 reads would have the engine expand each chunk hundreds of times.

## The latest entry

There is no index. The search for the last entries already stepped back in growing stretches, and now counts only matches. It grew by 16 times when it found nothing, and a stretch is read from its old end,
so it could pass the limit on the way to an entry well within it. By key it only doubles.

After a lull, a step that has grown over empty records takes in a whole burst: a key in the last batch cost the node 48 ms. That is still so.
Giving a stretch up for its later half, once it had twice the bytes of all before it, was tried and reverted. It still read 10 MB of a burst of 20 MB, probably because each try has a window in flight.
A key that was never written took 30 to 40 ms of the node's time for a shard of 8 MB, on a busy machine. It is no longer read a second time, from the beginning.

An index of each key's last stamp would make that one read. It would be state in every lane, for every key, through splits and trims. It belongs with compaction by key.
