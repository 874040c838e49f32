# BUG-3619: a large group takes over late if its leader dies too

2027-01-09. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** In a group of over 12 members, if the leader dies about 3 s after a working member, that member's shards wait about 6 s, not 5.

**How to avoid it.** Allow for it. Nothing is lost.

**How it showed.** An independent test of groups saw it in three rounds of three, with 15 members.

**Cause,** from reading. The leader counts a member as heard at each digest, up to 1.2 s after its death. The session's 3 s, an echo, and the patience with the dead leader come on top.

**Test.** `members/a_large_group_takes_over_late_if_its_leader_dies_too.py` in `testing/reproductions`. No fix has been tried.
