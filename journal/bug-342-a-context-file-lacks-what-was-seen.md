# BUG-342: A `--context` file lacked what its holder had seen

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** After `snapshot load` and `read --bookmark --context`, a withdrawal was appended in another region, in a split, without the deposit that the snapshot held. That breaks promise 4.

**The cause.** The file got only the stamps that the command itself printed, and only after it had printed them. So it also lacked what a group's stored place had,
and a batch whose reader had closed the pipe or had acted at once. Two commands that shared a file overwrote each other's stamps.

**The fix.** `read` saves its session's whole context when it opens, and before it prints each batch. `append` saves before it prints too. A save locks the file, and keeps any higher stamp that is in it.

**The tests.** `a_context_file_has_what_the_bookmark_had_seen`, `a_context_file_has_what_the_group_had_seen`, `a_context_file_has_an_entry_by_the_time_that_it_is_printed` and
`a_command_keeps_what_another_has_added_to_its_context_file`. Each failed before the fix. Mutant 542.

**The cost.** A context may be one batch ahead of what its holder took, which only makes others wait for that batch. A command that is frozen in mid-save holds up the others that share its file.

**Review.** An independent review had 40 commands share one new context file, and removed or spoiled the file under a running command. The file ended with the newest stamp, and each failure to save it was reported.
