# BUG-5101: a member gets erased entries from read-ahead

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the HTTP interface erased a shard under a group's member. Ten seconds after the erasure had finished, the member got a thousand erased entries, and its results put them back in the log.

**Cause.** A reader fetches up to 64 MiB ahead, and nothing looked at that again. Only Kafka's port checked for trims, and no command waited for its check (BUG-5312).

**Fix.** One rule in the SDK's reader (Q4), which serves members, HTTP, Python, Go, Java and Kafka's port. An entry is given only within 125 ms of a replica's word for it. That word is its page's arrival, or else an answer
about the shards' cutoffs. `trim`, `erase` and `DeleteRecords` wait three such leases before they return: the reader's, that of Kafka's window, and one for the trim to reach the followers.

| Tried, or weighed | Why not |
|---|---|
| Nodes tell every client of each trim | A client that is cut off never hears, and groups trim their own logs all the time. |
| One age for the whole reader | A busy tail is never empty, so each would ask all the time. Ages go by page instead, and a reader that keeps up asks nothing. |
| Counting a lease from the question | A client that is over 125 ms away would never have one. |
| Counting retention's cutoffs too | A reader from `oldest` outruns retention only by what it has fetched ([180](180-a-read-from-the-oldest-gets-a-head-start.md)). Retention promises a least time, and no more. |
| Deleting Kafka's check | Its windows hold encoded batches that have left the reader. To drop them after 125 ms would have each slow consumer search for its offset at every fetch. It now uses the same lease, and no longer guesses at the reader's buffers. |

The first version failed callers that poll, that are paused, or that are slow on a thin link: see BUG-5820 to 5822. It also hung a distant reader at a trim (BUG-5823).

**With other events.** A deletion raises the same cutoffs, so it is covered. The check asks the reader's present lanes, and begins again after a raise, growth or a new region. It needs no other region and no room on a disk.
While a lane has no replica that may serve, a reader holds back what it had fetched: one with an end fails as unavailable, and a follower waits. A reader from `oldest` that has given nothing moves on. A quota on reads counts each question as an eighth of a read.

**What is left.** Bytes that are in a socket, and a batch that Python gives again after an interrupted call, have left the reader already.

**Cost.** A trim or an erasure takes 0.4 s longer. A reader that is behind asks each of its streams once in 125 ms at most, and one that is slower than that waits a round trip for each batch. `next` reads the clock.

**Test.** `readers_and_members_give_nothing_that_they_fetched_before_a_trim_or_an_erasure` and `a_trim_fails_no_reader_that_does_not_want_its_entries` in [`erasure.rs`](../testing/sim/tests/sim/erasure.rs), and [`reports/a_node_gives_erased_entries_to_an_http_member.py`](../testing/reproductions/reports/a_node_gives_erased_entries_to_an_http_member.py).
