# BUG-3619: a large group took over late if its leader died too

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** In an independent test with 15 members, the leader died 2.8 s after the working member. That member's shards waited 6 s, in three rounds of three.

**Cause.** Members counted the dead one as heard until the last digest that vouched for it, and then waited a second or two for a leader that was dead too. Their plan could also give the shards to that leader.

**Fix.** A digest says how long each unheard member has been silent. Nobody waits for a leader whose digests have stopped, beyond the random delay that keeps plans apart.
And neither that leader nor a member that has missed two heartbeats gains a shard, if another can.

**A wrong guess.** Better times in the digest were not enough, since a member suspects nobody until it reads the log again.

**Test.** `a_large_group_takes_over_within_five_seconds_though_its_leader_dies_meanwhile`. The script now orders at the first death. It had also counted a second takeover, if the leader made the first just before it died.
