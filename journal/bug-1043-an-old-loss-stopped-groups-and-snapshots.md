# An old accepted loss stopped groups and state machines for good

2027-01-02. Severity: high. Status: fixed. It was never released.

**How it showed.** Groups and snapshots were run across an accepted loss for the first time. A group could not be joined or deleted, and a state machine could not be opened, though both had long passed the lost records. No answer was wrong.

**The cause.** A search for the last entries steps back further each time, and failed if it stepped into a loss. So did a group's search for its last plan, and a state machine's for a trim to finish.

**The fix.** The first shortens its steps, as it does at a trim. The second goes on after the loss. The third finds nothing, and the next snapshot trims instead.
A group whose log has lost records since its last plan still fails as damaged, since it would repeat entries. It can now be deleted.

**The tests.** In `bucket_losses.rs`: `groups_and_snapshots_go_on_if_an_accepted_loss_is_behind_them`, `groups_and_snapshots_pass_over_no_accepted_loss`, `a_group_whose_last_commits_may_be_lost_refuses_until_it_is_deleted`
and `the_last_entries_can_be_read_if_an_accepted_loss_comes_before_them`. The first two restore the cluster too. Mutant 1243.

**The cost.** None.

**What is left.** The tests have one region.

**Review.** An independent review lost a group's only plan. A trim then passed the group, and a member that joined from `oldest` repeated an entry ([BUG-1046](bug-1046-a-group-passed-over-its-lost-place.md)).
A group whose log had nothing after the loss could not be deleted ([BUG-1047](bug-1047-a-damaged-group-could-not-be-deleted.md)). Both are fixed.
