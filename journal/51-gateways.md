# One follower receives each remote region's records for its lane

2027-01-01. Status: in use. [89](89-replicas-share-the-sending.md) shares out the rest of the sending. Code: `crates/protocol/src/ship/mirror.rs`.
Repeat with `sennit bench testing/workloads/machines.toml`, on several machines.

**The problem.** On one machine, bytes are nearly free. On 48, the first run at 3 million a second acknowledged 2.6
million, and its readers were 9 s behind after 12 s. The machines' own counters showed why: the head of the hottest
lane sent 330 MB/s, all that its machine could, while some followers sent 50.

Count a lane's sending in units of one region's entries. With three regions, its head sent every origin to two
followers (6), its own to two regions (2), and every origin to the readers (3). That is 11, and the followers sent
nothing. Moving heads cannot even that out when one shard has 15% of the load.

| | Head | Each follower |
|---|---|---|
| Everything through the head | 11 | 0 |
| The same, chained | 8 | 3 or 0 |
| **A gateway for each origin** | 5 | 3 |
| The same, and other regions pull from followers | 3 | 4 |

**The choice.** Copies need no agreement, so nothing says that the head must get them first. Each remote origin now
has a follower as its gateway, chosen by position, and readers ask that follower for that origin. No message changed.
The last row is more even, but a follower learns of a commit only with the next record, which would add up to 20 ms
to every remote delivery on a quiet lane.

At 3 million a second, the busiest machine now sends 230 MB/s, and the median one about 160.

**A wrong guess.** We first blamed TCP, since the machines used BBR. Cubic was no better: append p50 was 24.8 ms
against 24.3.

**The readers were next.** A cursor held 1 MiB. The hottest lane brings 35 MB/s from each origin, and on these machines
a hold stays open for 100 ms, so the cursor was always full, and always looking ahead, which fetches everything twice. It
may now hold eight pages of 2 MiB, within the same budget for the whole reader.
