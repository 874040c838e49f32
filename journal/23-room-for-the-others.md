# Each region leaves disk space for the other regions' backlogs

2027-01-01. Status: in use. Code: `crates/protocol/src/context/disk_quota.rs`.
[Journal 740](740-room-for-control-and-for-the-smallest-region.md) extends it to regions with no retention or with less room.
Repeat with `cargo test -p sennit-sim -- --include-ignored in_a_split`.

**The problem.** Retention frees nothing that some region has yet to admit, and a region admits only what it has room to
copy. Regions that filled their disks during a split waited for each other for ever after the heal. The simulator found
it, and its operator then had to add space in 19 of 12,000 seeds.

**What would not do.**

- *Room for one step,* in the hope that progress feeds itself. It does with two regions. But segments go oldest first,
  so with three a node copies two bytes for each that it frees, and runs out all the same.
- *Dropping copies as soon as all have admitted them.* Segments mix all streams, and no reader would see those entries.
- *A cap on all that is held back.* A new region is owed the whole log, so adding one would stop appends everywhere.

**The choice.** With retention set, a node's lanes refuse any append that would make what retention holds back for other
regions grow beyond `1 / (regions + 1)` of the disk. All backlogs then fit on every disk, with a share to spare. Growth is
counted from the least since the cluster last gained a region, which lets a new one catch up. It takes no message.

**The cost.** With three regions, a split is ridden out for a quarter of a disk, not a whole one, and no append may be
larger than that. Without retention nothing changes, since nothing would ever be freed.

**The first version leaked.** When the simulator gained surges, they deadlocked its disks of 1 MiB. We first kept surges off
those disks, which was wrong: it hid the bug. Counting what each stuck node had written showed three leaks.

- *Bursts.* The backlog was weighed ten times a second and at each new segment, without the uncommitted records or the
  oldest segment, however long. A head now compares each append with what is left of the share.
- *Restarts.* The starting point for growth was in memory, so each restart lent another share. It is now on disk.
- *Padding.* Refusals, fences and floors are records, and in a quiet log each takes a block. One node held 900 KiB for 33 KiB
  of records. They cannot be stopped, because a region must go on answering in a split. So a node that is inside its reserve
  now writes the records of such a segment again as bundles, and deletes it, if that frees three quarters of it.

These are the seeds that have a surge, a quota and several regions, about one in 400:

| | Seeds | Deadlocked | Given more space by the simulator |
|---|---|---|---|
| First version | 3,713 | 15 | 823 |
| Bursts and restarts fixed | 19,577 | 1 | 7 |
| Padding squeezed too | 19,577 | 0 | 0 |

The simulator used to add space when an entry, or the records without entries, were as large as the disk. It no longer can.
Scripts fill two, three and four regions in a split, steadily, in a burst and between restarts, and heal them unaided.

**What is left.** It takes the regions to have about the same space for each lane. Heads on different nodes do not know of
each other's bursts until the records arrive, so together they can overshoot by what they have in flight, which is at most
6 MiB a lane. And a squeezed record is small, not nothing, so refusals for long enough would still fill any disk.
