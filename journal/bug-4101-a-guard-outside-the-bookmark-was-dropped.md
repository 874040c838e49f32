# BUG-4101: a guard on a shard outside the bookmark was dropped

2027-01-10. Severity: critical (a wrong answer). Status: **fixed**.

**How it showed.** A move from `bob` to `ann` had `guard=bob` and a bookmark from a read of `ann`. It was appended, though Bob's stock had changed.

**The cause.** A name was guarded "on the shards that the entry and the bookmark share", and only sharing none was refused. That was meant for a fence, which guards one shard and writes to others.
A caller who had read too little looked exactly the same.

**The fix.** `Conditions::resolve` refuses any tag or guard whose shard the bookmark lacks. A fence says what it means with the new `guard_on`, as a group's commit now does.
HTTP and the command line gain `tag_on` and `guard_on`, since a token may append to a shard that it cannot read.

**What was not chosen.** Keeping the old rule for `guard` alone would have kept the manual's fence working, but the report was about `guard`. Keeping it for numbered shards would leave the bug there.
So such a program is refused, with a message that says what to write.

**The tests.** `a_guard_on_a_shard_that_the_bookmark_lacks_is_refused`, Python's `test_bad_conditions_change_nothing`, and planted 4101.
