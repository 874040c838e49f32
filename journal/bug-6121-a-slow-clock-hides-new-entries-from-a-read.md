# BUG-6121: a slow clock hides new entries from a read from a time

2027-01-10. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** A read from a time passes over entries that another region appended after the read began, if that region's clock was then behind the time, and has passed it when the reader fetches them.

**How to avoid it.** Keep the clocks in step, or start from a stamp, a bookmark or the end.

**How it showed.** The simulator's seeds 1448 and 1752 showed it after BUG-5210's fix, and it was first excused. A reader from a past time passed over all that a region appended, for as long as that region's clock was behind the time.

**Cause.** The reader judged entries that came after its opening by their heads' clocks alone.

**Fix.** If the time has passed by the client's clock, the reader notes where its region's log ends, and its bookmark keeps that. A stream that follows that stamp, and still has an earlier time, has a slow clock. Nothing more of its origin is passed over.
The opening's own region is judged by stamps alone. An independent test showed the need: once the clock has passed the time, no page shows that it was slow. That is left for other regions, as `open_bug_nor_another_regions` shows.
Asking for each entry's own dependencies would be exact, and would cost a round trip for each batch of a backlog.

**What no fix can do.** An entry that does not follow the opening can be judged only by its clock: one that is in the log already, or that another region appends in a split or within a round trip. The same holds for a time that is still to come.

**With other features.** The stamp is only compared, so raises, trims, erasures, growth, new regions and quotas do not bear on it. Stamps rise through restores and overrules.

**Cost.** Up to 14 characters in such a bookmark. Once a clock is known to be slow, the reader may also give that region's earlier entries which it has fetched and not yet merged.

**Test.** `a_slow_clock_hides_nothing_that_follows_the_opening_of_a_read_from_a_past_time`, and the test that follows it.
