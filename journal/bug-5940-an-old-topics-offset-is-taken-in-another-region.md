# BUG-5940: an old topic's offset is taken in another region

2027-01-10. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** In a topic that 0.6.0 or earlier made, offsets begin at 0 in every region that 0.7.0 or earlier founded. A consumer that stores its own offsets and moves between two of those skips or repeats records, with no error.

**How to avoid it.** Let a group keep the offsets, or move such consumers to a new topic.

**How it showed.** A review of the manual, which stated it as behaviour.

**Cause.** BUG-4000's fix numbers regions apart only in new topics, since consumers hold the old ones' offsets ([600](600-numberings-of-offsets.md)).

**Fix, in part.** A region that is founded at format 9 numbers every topic apart, since nobody holds an offset of it. So a cluster that had one region at the upgrade never meets the bug. The map gains a flag.
Restores and overrules number all topics apart already, and raises, trims, erasures, growth and quotas have no part in a numbering.

**Why no fix is possible for the offsets that are out.** Before the upgrade, east and far each gave the offset 5, for different records. A fetch from 5 in far is the same request whichever gave it.
So far either serves both consumers, or refuses both, and the second is one that never moved.

**Later offsets** can be told apart only if the regions give new ones for the same records, and still take the old.

**The attempt that failed.** That was built, in two lines of `offset_numberings.rs`. An old topic began at 2^38 above its region's usual start, and an offset below 2^36 stood for the same count. This bug's script then passed.
But clients compare offsets by themselves, so consumers that never left their region went wrong, with no error. These are from one upgrade from 0.6.0, of a partition with 200 records, of which 10 were trimmed:

| A consumer that stays in east | With the attempt | Without it |
|---|--:|--:|
| sarama, with the stored offset 100, and one new record | Got 1 of 101 | Got 101 |
| A sink that drops what is at or below its stored offset 99, and has committed 90 | Repeated 10 | Repeated 0 |

No broker sees the second one's stored offset, so nothing could refuse it. That would trade a wrong answer on a move for one at every upgrade, and it was taken out.
To leave the old records' offsets, and jump only after them, would spare both. But it is 0.6.0's hole, whose place could not be kept (BUG-3903), and this bug's script would still show.

**Tests.** `a_region_that_is_added_now_shares_no_offset_of_an_older_topic`, and `upgrades/an_old_topics_offset_skips_in_another_region.py`, which is listed as `open`.
