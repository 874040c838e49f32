# BUG-5210: a start at a time gives earlier entries

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDKs created a group ahead of a cut-over, with that time as its start. It billed 20 orders from before the time. With a past time, it billed those that came from another region after a heal.

**Cause.** The search for a time begins at the present end and moves back, and the time was then forgotten.

**Fix.** A reader keeps its time, and passes over an origin's earlier entries until that origin has given one that is late enough. Its bookmark carries the time until every region has, and moves past what was passed over.
A group stores only places, in many kinds of record. So its creation or reset at a time first waits for a round trip to every living region, after which no earlier entry can come. A time that is over 5 s ahead of the client's clock is refused, and a nearer one is waited for.

| Option | Why not |
|---|---|
| Refuse a reader's time too, until every region has answered | `--from '10m ago'` would fail in every split. |
| Refuse a reader's time if it is still to come | A node's clock may be ahead of its client's, and an entry's own time must be a good start. |

**What failed.** The first fix skipped entries, as the simulator's seed 232 showed. An atomic entry has a time in each lane. The search counted it if any was late enough, and the reader then dropped it by the time of whichever copy came first.
Now the merge gives it the latest time of the copies that it reads.
Seed 1752 then failed by a rule that this fix had made wrong: that a reader from a time gets every append begun after its first delivery. A region's clock was set back, so its next entry was before the time, and was passed over as documented.
The simulator now names such entries from the true logs (`BeforeStart`), and the checker excuses only those.
Seed 1448 called a follower stuck by a like rule: that it gets every probe. A clock was 98 days slow, so the probes were before the time in its bookmark.
That check now excuses the same entries and no others, also for a reader that goes on from such a bookmark.

**With other features.** The time is by origin, so it holds for a region that is added, and through raises and growth. A trim by such a bookmark takes what was passed over, as it takes all before any start. A member of a group that exists does not wait.

**Cost.** Up to 12 characters in such a bookmark, as a trailing field. In a split, or on a disk too full for a group's records, a group cannot be created at a time or reset to one. Other starts can.
A group that is given a reader's bookmark waits in the same way, and then searches for the bookmark's time in each origin that has delivered nothing. A join of bookmarks keeps the earliest time. BUG-6121 is about slow clocks.

**Test.** `time_starts`, the simulator's seed 232, and [`sdk/a_start_at_a_coming_time_gives_earlier_entries.py`](../testing/reproductions/sdk/a_start_at_a_coming_time_gives_earlier_entries.py).
