# 931: A backlog moves to an idle holder

2027-01-10. Status: in use. Code: `ship/relief.rs`. The other designs are in the commit "apparatus: probes and switches for a heal between machines".

**A heal under load on 27 servers takes about a tenth less time, and 1.4 times what the bare control needs.** The old code took 1.6 times. Local delivery's p99 is still over 1 s in some seconds.

## The problem

[930](930-where-a-heal-waits.md) found that a few nodes send most of a backlog. Their pacers rightly hold them back, while other members of the same lanes hold the same records and are idle.

## The design

A source says, in each answer to a pull, whether its own pacer refused that feed's last turn. Each pong says whether its node has lately had a queue, a refusal or a pause.
After two to four such answers in a row, the receiver turns to another member in the source's region that has the next record and is not busy. It stays there until the backlog has gone, or that one has no more.
So each byte still crosses to a region once, and nothing moves where the link is the limit.

## The options

These are three runs of each in turn, on one set of machines, with one build and a new seed for each round. The backlog was 14 million. The bare control took 16.9 s there, half of its servers 7.0, and 10.7 s on other VMs.

| Design | Read, s | Mean | The worst second's local p99, ms |
|---|--:|--:|--:|
| As it was | 14.9, 13.4, 11.6 | 13.3 | 659, 1,044, 1,081 |
| **Move to an idle member of the same region** | **11.7, 10.7, 12.2** | **11.5** | 631, 614, 680 |
| And a new session's window follows its streams' last rate, not its source's | 13.3, 11.6, 12.7 | 12.5 | 717, 795, 864 |
| And a member that its ring holds back may pull from the origin, so that bytes cross twice | 14.4, 12.8, 14.8 | 14.0 | 795, 2,425, 979 |

The ranges of the first two overlap, and three runs are few. Those builds took any idle member at random, and the one in use tries the head last.

| After the change, on the receivers | Level: half/last, s | Busy cores | MB/s out, mean | Feeds between regions: own pacer, and credit or the link |
|---|--:|--:|--:|--:|
| As it was | 12.5 to 16.0/13.5 to 21.0 | 2.5 to 2.6 | 160 to 181 | 31 to 41%, and 43 to 52% |
| Now | 9.5 to 12.5/11.0 to 14.0 | 2.6 to 2.8 | 183 to 211 | 22 to 26%, and 53 to 62% |

## The backlog of 23 million

The day's first commit and this change ran in turn on a third set of machines. The new build had a few unrelated fixes too, and lacked only the rule below for pauses.

| | Read, s | Local delivery p99 over the heal, ms | In its worst second |
|---|--:|--:|--:|
| The bare control | 14.7 | 399, at the median generator | |
| Before | 21.1, 25.0, 22.7 | 606, 1,024, 840 | 758, 2,195, 2,195 |
| Now | 22.0, 20.3, 19.5 | 639, 3,015, 680 | 807, 3,621, 1,294 |

A quarter of an hour earlier, one or two of the cut-off region's machines were starved, and runs were stopped 33 s after the heal. The control had not finished by 31 s. Nor had the old code in any of three runs, and the new took over 33, 18.1 and 27.9 s.
The four unfinished runs are checked only in the other two regions.

## What failed

- **Loosening the pacer.** With none, a heal took a fifth less and local delivery nearly twice as long. With 20 ms more allowed, one run was slower still. Those are single runs.
- **A larger first window.** Half of the sessions begin with 16 KiB, since a split leaves them with another source than before. Starting from the stream's rate gained nothing, and the receivers' pacers held feeds back for 13 to 22% of the time, against 8 to 16.
- **Crossing twice** moves the wait from the ring to the long link, where a new session needs a second or two to reach its speed.
- **At first a node that only paused was not busy.** On thin cards that appends fill in bursts, feeds then moved 55 to 71 times, and `a_catch_up_ends_though_local_appends_keep_the_links_full` failed. It now takes the same time as without the change.

## With other features

A move is the same change of source that a failure makes, to a member that could be chosen anyway. So raises, erasures, growth, restores, overrules and quotas meet nothing new.
It passes over a source that has refused, a region whose trim rules it out, and one that has yet to be compared. It is off while a copy lacks what is admitted, or goes round a slow origin. It adds no wait, so a region that is down or a full disk only leaves it with nobody to turn to.

## What it costs

- A byte in each pong and each answer to a pull. What a feed had on its way when it moved is sent twice.
- A head may now send a backlog, under its pacer. Append p99 over a heal was 195 to 221 ms against 212 to 354, and 239 to 293 against 257 to 291.

## What stands in the way

- **Each of a lane's members must take in all of its backlog, and the gateway must send it on.** So a starved member holds up its region, and the control too.
- **The hottest reader** has a fifth of all entries. In the run with 3.6 s it fell behind by that much, while the other generators that we looked at stayed under 0.7 s. Promise 9 allows that, and only holding admissions back would stop it.
- A backlog that only a lane's former members hold does not move. Nor is one stream sent by two nodes at once, which [875](875-where-the-time-goes-on-81-machines.md)'s 81 servers may need. They were not run again, and nor were TLS or compacted backlogs.
