# BUG-3743: a group with a live member lost its places at a heal

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** An independent test of retention appended 20 MB in a split, with `retain_bytes` of 8 MiB. The group expired in all four runs, and for good in the three that restarted its member.
The same followed a split in which the region had refused appends for longer than `retain_age`.

**The cause.** The places are only in the group's log, which has the region's retention. Storing them every 5 s assumed that appends are taken, and that the horizon cannot pass 5 s of the log at once.

**The fix.** T11, in `keep/retention/grace.rs`. A group's log keeps its last 15 s, or `retain_age` if that is less, counting only time in which every lane reports that it takes appends. So a full disk, a used-up share and a lane that is down all stop that clock.
While a horizon is beyond the grace, the log is treated as a topic with a longer retention, and everything else expires by cutoffs.

**A regression.** The grace was 15 s whatever `retain_age` said. An independent test of that gave three nodes of 128 MiB an age of 3 s, an idle group and 10 MB/s. The disks filled, and refused 31% of the appends,
since compaction hurries only for `retain_bytes` or a full disk. `an_idle_group_fills_the_disks.py` shows that. With the cap, the same load from the command line was never refused, and a disk stayed under 50 MB.

**Other ways.** To hold the whole region's horizon would keep a full disk full. To give every group's log an hour would make each region with a group rewrite its expired files, and keep an hour of its bucket.
To keep the last plan for ever would do that without end.

**The cost.** A region with retention and a group logs its ages about once a second. While the grace binds, expired files are rewritten where otherwise they would be deleted, and a bucket keeps its objects. In an independent test with a `retain_age` of 15 s, refusals after a burst lasted about 4 s longer with a group. Near the disks' capacity, 29 appends were refused with one, and none without.
It binds for 15 s after the first group is created and after such a heal, and always if `retain_bytes` holds less than 15 s of appends.
Three real nodes with `retain_bytes` of 16 MiB took 12 MB/s for 35 s. With a group and without one, they refused nothing, and a disk peaked at 26 MB.

**The tests.** `a_backlog_beyond_retain_bytes_does_not_take_a_live_groups_places` and the two after it, each of which fails without the fix. Mutant 3743. `a_live_group_expires_at_a_heal.py` now passes, with `--age` too.
