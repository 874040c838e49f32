# BUG-385: A stranger's group stopped an administrator's trim

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** A token that could only append to `_group.mine` made every `snapshot trim` time out with one forged record. With a sound plan that named another's topic, it made the trim take nothing
and exit with 0. A record with the last generation left a group that could be neither joined nor deleted.

**The cause.** Nothing tied a group to a right to read its topic. And a load believed the anchors, the start and the generation in a record.

**The fix.**

- A node refuses a plan from a token that may not read the plan's topic (S3). A plan counts only in the log that it names, so the node can tell one from an application's data.
- A load takes its anchors from its own search, ignores a start that is not before its record, and reads from the oldest record if the place is still refused.
- A record's generation may not exceed a limit that rises with its time, so there is always a next one.
- A trim names the groups that it stopped at ([BUG-315](bug-315-a-trim-behind-a-snapshot-passed-groups.md)), and an administrator can delete them.

**The tests.** `a_token_that_may_not_read_a_topic_cannot_give_it_a_group` and `a_group_can_be_joined_and_deleted_whatever_a_forged_record_says`. Each failed before the fix. Mutant 585.

**The cost.** For a token that may not read everything, a node looks at the first bytes of each entry of a topic. No format has changed.

**What is left.** A plan that 0.3.0 accepted holds a trim until its group is deleted. A stranger's group still stops a trim whose token may not read it, and a very long log slows every trim.
After a record at the very limit of generations, a deletion is ignored for as long as the head's clock is behind that record's time.

**Review.** An independent review saw mutant 585 caught, and ran the reproductions again, changed to accept that the forged plan is refused. They were clean. By reading, it found no encoding of a plan that a member takes and a node misses.
