# Checks that had been loosened, and were restored

2027-01-10. Status: a review.

A review of 0.5.0 listed checks of safety that had been loosened after they failed, and tests that might not be able to fail. Each was put back as it was, or given a planted bug, and run.

| Check | Put back, it | Now |
|---|---|---|
| The audit's `expiries.py` passed a skipped chain. | Was already strict, since ca11b7b0. | Unchanged |
| Kafka's `test_expiry.py` relied on a wall clock's expiring commits. | Already asserts the opposite (BUG-3072). | Unchanged |
| The check of R3 let a controller's order bind its replica only from the next round (BUG-2505). | Needed a change to the server. | The controller flushes the outbox before its orders, and the check excuses nothing. |
| The audit began Kafka's consumers at a number. | Failed: see below. | They begin at the beginning. |
| BUG-334's test was inverted. | Failed. | [BUG-4470](bug-4470-a-restore-refuses-a-place-that-it-kept.md), an expected failure |
| `nor_is_it_if_the_segment_is_old` got easier records. | Failed. | [BUG-4471](bug-4471-small-records-are-compacted-before-their-trim.md), an expected failure |
| `full_region.rs` counted only the parts of states. | Failed: see below. | It bounds all bytes again. |
| Half of BUG-2761's fix had no test. | | A new script, and its planted bug is back. |
| `a_lost_object_hides_no_replacement` | Fails with planted bug 309. | Unchanged |
| The named tests of planted bugs 104 and 1254 | Fail with them. | Unchanged |

## A consumer that begins twice

In the first run, a consumer's offsets went from 1947 to 2348 on a topic that was being trimmed. That run had no log of the client's.
In two runs with its log, librdkafka took a second answer for the beginning in 31 of 135 assignments. It asks again after each outdated answer, and seeks to every answer that is not outdated.
A trim between the two would give that jump, but no run with the log has shown one forwards.

So the check reads that log. A jump passes only if it lands on an offset that the client itself sought again, and only once for each such seek.

## A node that rejoins

It was sent 31.07 MB, where its states have 29.33 and the limit was 1 MB more. Each state came once. Most of the rest was records, since the lanes now go on for the 45 s that it takes (BUG-361).
So the old bound was wrong. The new one adds exactly the bytes of the records that heads replicated, and the bound on the states' parts stays.

## Not done

- `a_lost_object_hides_no_replacement` passes if `list_earlier` calls every listing certain. Other tests were not tried against that.
- BUG-2505, 2506 and sixteen older bugs still have only seeds.
