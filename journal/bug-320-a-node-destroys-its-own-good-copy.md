# BUG-320: A node destroyed its own good copy for a passing read error or a full disk

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** In a review, with a disk that fails reads for a while. Peers repair all of this, so it loses entries on the last replica.

**The causes.** The store reads a sector that fails as zeros, so that checksums find every kind of damage in one way. It then acted on the zeros:

- At start-up, an unreadable newest segment seemed torn, and was removed. One unreadable block hid the records or the vote in it, and the next checkpoint made that final. An unreadable attachment was removed.
- An unreadable index was rebuilt from what could be read of the log. The rest was left out for good, and a segment with nothing left was deleted as unused.
- Records that had failed a read kept their segment from deletion, but not on a full disk, nor once the index of any other segment was rebuilt.

Two more had other causes. After ENOSPC at a roll, the retry renamed the spare over the new segment, and wrote on through its handle to the unlinked file.
And no folder was synced after a configuration, tokens, bookmark or context file was renamed into place. The last two were not synced themselves either.

**The fix.** Nothing is deleted or rewritten for a read error.

- Start-up fails if it cannot read the identity, a segment that it replays, the trims or an attachment.
- A segment whose scan met an error is *partly read*. What was read is served, and the rest is a gap for peers to fill. It is not indexed, compacted or deleted, and is scanned again each minute.
- Once the disk has failed any read, a segment with damaged records stays even if space is short. A rebuilt index releases only its own segment.
- Each minute, a disk that has ever failed a read is asked again for each damaged record that no peer has replaced, and for each pack that start-up could not open (`store/retry.rs`). What can be read fills its gap.
  A release is logged even if none of its records is known to be here, while some file is unread. Otherwise they would come back.
- A rename closes the handles to the name. One function replaces small files, and syncs the file and its folder. A restore syncs the removal of its marker, and `init` does not take an error for the absence of a cluster.

**The tests.** `crates/storage/tests/store/real_faults.rs`, where `no_read_error_at_start_up_loses_anything` fails each block of each file in turn, and `a_replaced_file_and_its_folder_are_synced`,
which traces the program's renames and fsyncs. Each failed before the fix. Mutants 520, and 640 to 642.

**The cost.** A lasting bad sector in the newest segment now stops the node until an operator acts ([how](../docs/OPERATIONS.md#a-failing-disk)). One in an older segment can hold that segment's space.
Each save of a bookmark or context file takes two fsyncs.

**What is left.** A record's last replica can report it lost for a minute after the error has passed. The simulator's disks return no read errors.

**Review.** An independent review let read errors come and go at random over every kind of file, among appends, repairs, trims, compactions and power cuts. Nothing was lost in 3,000 seeds, and
`read_errors_at_random_lose_nothing` keeps 500 of them. The refusal to start could strand a node after the error had passed, which was [BUG-471](bug-471-a-passing-read-error-stranded-a-node.md). A lasting error, which 0.3.0 repaired from peers, does need an operator.
If even an index that was just rewritten cannot be read, the store rebuilds it over and over while that lasts. The review also showed that nothing which had failed a read was tried again.
`a_record_that_once_failed_a_read_is_found_again_without_a_restart` and the three tests after it failed until that was mended.

A second independent review added releases, holes and lost indexes to the random errors, and found [BUG-1181](bug-1181-a-release-dropped-records-that-had-failed-a-read.md).
