# BUG-1551: a stream of large entries hides a failed follower for over a second

2027-01-03. Severity: medium (late). Status: fixed.

**How it shows.** In an independent review of [BUG-1120](bug-1120-large-entries-in-two-lanes-set-a-node-aside.md)'s fix, in the simulator, one lane was sent one entry of 1 MiB after another, and a follower failed.
The table has the longest time to replace it, in six seeds, before that fix and after. A slow node should lose its lanes within a second. Nothing was lost.

| Links | Frozen, after | Its disk hangs | Its link falls to 0.2 MB/s |
|---|--:|--:|--:|
| 2 MB/s | 0.4 s | 1.4 s, 1.8 s | 8.8 s, 8.9 s |
| 5 MB/s | 0.4 s | 1.0 s, 1.4 s | 8.9 s, 8.9 s |
| 10 MB/s | 0.4 s | 0.7 s, 1.1 s | 8.9 s, 8.9 s |
| 20 MB/s | 0.4 s | 0.5 s, 0.5 s | 1.2 s, 1.8 s |
| 50 MB/s | 0.4 s | 0.5 s, 0.5 s | 1.1 s, 1.5 s |

The tests leave out two small appends that those runs had, and there the slow link takes up to 9.8 s. A link that was cut one way took under a second, but once 2.5 s, both before and after.

**Cause.** The wait for a follower counts from the last part of a large message that it received, and is then two failure timeouts. The longest waits were not traced. They match `MAX_TRANSFER_WAIT`.

**Tests.** `open_bug_a_hung_disk_is_replaced_within_a_second_among_large_entries` and `open_bug_a_link_that_slows_is_replaced_within_a_second_among_large_entries`.
`large_entries_excuse_a_hung_follower_for_one_transfer_and_two_timeouts` keeps the first from getting worse.

**What is left.** All of it. Undoing BUG-1120's fix would save 0.4 s here, and bring back stalls of 30 s with no fault at all. A head cannot tell a hung disk from an ack that is queued.

**2027-01-08.** With [a new rule](281-one-rule-ejects-a-slow-node.md) a hung disk is replaced within a second. So is a slow link, except at 2 MB/s, where it takes 1.12 s.

**The fix.** Every slow case was one in which the slow follower also led the controller. Behind its own link each peer seemed to be falling silent, which excused that link.
And it gave the lead to the first member in the list, the head, whose full link took 0.3 s over the election. It now judges itself if it hears others late too, and hands over to the least busy member.
The slowest of 30 cases takes 0.68 s (`a_link_that_slows_is_replaced_within_a_second_among_large_entries`).
