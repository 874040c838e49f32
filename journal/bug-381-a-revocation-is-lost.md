# BUG-381: `sennit token revoke` was undone by another command

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** With another token command running at once, `revoke` exited with 0 and the token still worked.

**The cause.** Each command read the tokens file, changed it and replaced it, with no lock. `add-node` lost nodes from the cluster file in the same way.

**The fix.** They lock the file first. It is replaced by a rename, so a command that gets the lock checks that it holds the present file, and otherwise tries again.

**The test.** `commands_that_run_at_once_lose_no_change_to_a_clusters_files`. Before the fix it lost 6 of 16 revocations, 5 of 16 new tokens and 9 of 16 nodes. Mutant 581.

**The cost.** Such commands take turns. An editor, or a copy of the file on another machine, takes no lock.

**Review.** An independent review read the locking, and reran the race on a real disk. No revocation was lost.
