# Room for the others

**The problem.** Retention frees nothing that some region has yet to admit, and a region admits only what it has room to
copy. Regions that filled their disks during a split waited for each other for ever after the heal. The simulator found
it, and its operator then had to add space in 19 of 12,000 seeds.

**What would not do.**

- *Room for one step,* in the hope that progress feeds itself. It does with two regions. But segments go oldest first,
  so with three a node copies two bytes for each that it frees, and runs out all the same.
- *Dropping copies as soon as all have admitted them.* Segments mix all streams, and no reader would see those entries.
- *A cap on all that is held back.* A new region is owed the whole log, so adding one would stop appends everywhere.

**The choice.** With retention set, a node's lanes refuse appends once what retention holds back for other regions has
grown by `1 / (regions + 1)` of the disk. All backlogs then fit on every disk, with a share to spare. Growth is counted
from the least since the process started, which lets a new region catch up. It is one number in memory, and no message.

**The cost.** With three regions, a split is ridden out for a quarter of a disk, not a whole one. Without retention
nothing changes, since nothing would ever be freed.

**What is left.** It takes the regions to have about the same space for each lane. Restarting all of a lane's replicas
in a split lends it another share. Refusals and fences are records, so clients that keep trying still use up to ten
blocks a second for each lane, which fills the simulator's disks of 256 blocks in about one seed in 13,000. And an entry
can be larger than the disk, as in 9 of the 12,000 seeds above. The simulator's operator now steps in only for those two.
A script fills two, three and four regions in a split, and heals them unaided.
