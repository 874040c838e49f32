# After a restore, an accepted loss seemed to end later than it did

2027-01-02. Severity: low. Status: **fixed**. It was never released.

**How it showed.** Seed 539: in a restored cluster, a reader that began at an intact entry just after an accepted loss was told "damaged".

**The cause.** The restore looked for the lost object's end only among the objects that a search passes. If only the next object named it, the end of that one's first bundle was recorded instead.

**The fix.** It also looks in the next object's directory. That costs one more read of a directory, which is usually cached.

**The test.** `a_restored_reader_can_begin_at_the_first_entry_after_an_accepted_loss`. Without the fix it fails at its check of the loss's end, and seed 539 fails at the read.

**Review.** An independent review lost each of nine objects in turn, around those that name the others, and the fix held. The test now does so.
