# BUG-5880: an upgrade refuses a group that moved long ago

2027-01-10. Severity: medium. Status: fixed.

**How it showed.** An independent test of BUG-5305's fix upgraded a Kafka group that had moved to an earlier region under 0.7.0. It got `POLICY_VIOLATION` for a quiet partition.

**Cause.** That partition's last commit was still the later region's, so its offset falls, and 0.7.0 could not set the mark. A later commit here could not simply stand for the operator's word, since a consumer that is refused one partition may commit another.

**Fix.** Nothing says which release stored a commit, but a move can say which made it. A region that takes a group, or creates one among several regions, now logs the mark `refuse` first, with the lowest version, so that any operator's word outranks it.
A group with no mark therefore came under an earlier release. If it has committed here since, its offsets have fallen already, and its older commits are not refused.

| Not chosen | Why |
|---|---|
| Log the shard's clock at the upgrade, and trust commits below it | The busy partition's next commit would replace the evidence. |
| Set `accept` for such groups | It would let their next move fall in silence. |

**Cost.** One more record for a group in a cluster of several regions, which goes when the group is forgotten. It is written beside the claim, and adds no wait on another region. A region that still runs 0.7.0 warns of a malformed record, and passes over it.
A rollback that takes the mark takes the move too. Raises, trims, erasures, growth, new regions and quotas have no bearing.

**Review.** At first only a move logged the mark. An independent test had both sides of a split create one group, whose winner then got the loser's offsets lowered with no error.

**Tests.** `test_a_group_that_two_regions_create_in_a_split_is_refused_lower_offsets`, `only_a_group_that_came_unmarked_and_has_committed_here_is_spared`, `test_a_commit_on_one_partition_lifts_no_refusal_of_lower_offsets_on_another`, mutant 5880, and `kafka_groups/an_upgrade_refuses_a_group_that_moved_long_ago.py`.
