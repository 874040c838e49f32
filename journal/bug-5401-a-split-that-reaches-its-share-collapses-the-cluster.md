# BUG-5401: a split that reaches its share collapses the cluster

2027-01-10. Severity: high. Status: fixed. [On 27 servers](930-where-a-heal-waits.md#a-split-of-four-times-a-share), a split of four times a share then healed in 17 s, with no move for it.

**How it showed.** An independent test of faults on 27 servers. In a split of 60 s, a node showed `DISK FULL` with 20 GB free. The run ended with 6,814 changes of head and 269 million appends refused, and stayed so until the load stopped. A lag of 10 s began it too.

**Cause.** One flag meant both "the backlog has used its share" and "this disk is full". The controller took every lane from such a node, so all lanes crowded onto the last two or three with room. Each recruit copied what was not yet admitted,
which counted against its own share, so it was soon full too. Every move restarted the feeds that would have drained the backlog.

**Fix.** A move frees nothing, so a backlog is no reason for one.

1. A share counts only the region's own entries.
2. A used-up share only refuses appends, and a full disk keeps its lanes while its backlog is draining. Lanes still leave if the median peer is far better off: it has room for this disk's backlog or for a whole share, or for a used-up share four times this disk's room. Moves use that up, so they limit themselves.
3. Near a disk's end, copies go no faster than it is freed (BUG-5402), and none goes over 2 s past an entry that awaits admission, where retention could not free it.
4. If compaction can free nothing, a node with a backlog refuses appends half a margin before its reserve. Those appends pin the disk, and the copies need what is left.

| Script, on six shared cores | 0.7.0 | Now |
|---|---|---|
| `room/a_split_that_reaches_its_share_leaves_appends_refused_after_the_heal.py` | 475 changes of head, 7,848 refused, caught up in 56 s | No change, 609 refused, caught up in 16 s |
| `room/a_heal_fills_disks_and_their_lanes_never_settle.py` | 164 changes, 8,187 refused, and it took nothing at the end | No change, 503 refused, caught up in 24 s |

**What failed.** Only keeping the share from the controller ended the first script's storm, but not the second's, where disks really fill. That took rules 3 and 4. Rule 4 first applied with a bucket too, and failed
`a_region_that_is_far_behind_catches_up_from_the_origins_bucket`: there a backlog pins nothing. It also began at the very mark where copies wait, so a catch-up refused local appends. An undersized disk first kept its lanes for good,
since a share with less than one entry left is never quite used up. So a share counts as spent a segment early.
Rule 3 first counted its 2 s from the last admission, and that could stop a copy for good: epochs leap when a region admits a busier one's, and epochs without entries are not admitted by themselves. A reading found it, after 1,242 scripts and 400 seeds had not.

An independent test of the fix then filled one disk of three with another program's file, during a slow catch-up. The node kept its lanes, and every append was refused, since only a whole share on its peers would have moved them. Room for its backlog now does too.
That test's script is `room/one_full_disk_stops_a_region_that_is_catching_up.py`.

**With other features.** Trims, erasures and retention free a backlog only as before, once every region has it. A raise or growth waits for room as before. A new region's history is outside the share, by the baseline. Restores, overrules and quotas do not meet this code.
With a region down, nothing drains, so a disk that is really full gives up its lanes after 10 s, as it did at once before.

**Cost.** A node at its share refuses appends to all of its lanes, cold ones too, while emptier nodes stand by. In 0.7.0 a hot lane moved on, and so outlasted a longer split. On 27 servers, refusals began 23 s into a split, and not 42.
In return each connected region has a share, where they had one together. The factors of four and 2 s are guesses.

**Tests.** `disk_shares.rs`, and those two scripts.
