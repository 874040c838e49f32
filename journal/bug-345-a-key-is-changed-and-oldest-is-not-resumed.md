# BUG-345: HTTP changed a key in silence, and a read from `oldest` could not be resumed

Date: 2027-01-02. Severity: medium. Status: fixed.

**How it showed.** `key=%FF%01` was stored with U+FFFD for its first byte, on another shard than the SDKs choose. And `read --from oldest --bookmark FILE`, if it printed nothing, saved "the beginning",
so every later run failed as trimmed. The `start` event of `/v1/follow?start=oldest` had the same place.

**The causes.** The parser of queries replaces what is not UTF-8. An `Idempotency-Key` also lost every quote at either end, so `5"` was taken for a repeat of `5`.
A reader from `oldest` finds its place only as it reads, and both interfaces took its bookmark before that.

**The fix.** Every request whose query is not UTF-8 gets 400. Only one pair of quotes around a key is removed. The command saves its bookmark once the reader has given an entry or has reached the end.
The `start` event has an empty id, so a follower that reconnects looks for the oldest entry again.

**The tests.** `no_parameter_or_key_is_changed_in_silence`, `a_follower_from_the_oldest_can_resume_from_its_start` and `a_read_from_the_oldest_that_printed_nothing_is_resumed`. Each failed before the fix. Mutant 545.

**The cost.** Binary keys and tags need an SDK. A key with a stray quote at one end is another key after the upgrade, so its retry across that moment is not recognized.

**Review.** An independent review reran both cases, which held. It showed that in the SDKs, such a reader's first bookmark was still the beginning.

**The SDKs.** A reader that found its place while it opened would be overtaken by retention if it was polled late. So until it has heard how far its shards are trimmed, its bookmark says "oldest", as `b1.oldest.…`,
and a read from that looks for the oldest entries again. A split keeps the mark, and so does a join of bookmarks that all have it. A program of 0.3 calls such a bookmark damaged.
A snapshot does not keep the mark, so one that is saved at such a bookmark can still fail as trimmed, and skips nothing.
The tests are `an_sdks_reader_from_the_oldest_is_resumed_from_its_first_bookmark` and `a_bookmark_says_oldest_until_its_reader_has_found_its_place`. Mutant 771.

**Review of that.** An independent review found no silent skip, by reading splits, joins, groups, snapshots and Python's reader, and added `a_join_with_a_place_that_was_found_does_not_say_oldest`.
The fix had overwritten `a_read_from_the_oldest_entry_of_a_busy_log_is_not_overtaken_as_it_begins`, the only test of mutant 340. It is back. It no longer caught that mutant with pages that are 20 ms late, so it now also tries 30 and 40 ms, each of which does.
