# BUG-349: a group's member gets an effect before its cause

2027-01-02. Severity: critical. Status: **fixed**.

**The fix.** A group has an order, which its plans store. In `causal`, the default, one member has every shard. Sharing is asked for as `per-key`, which promises
only the order of a key and of a shard. A joined bookmark is no wrong answer: the effect went to another reader. The test is `by_default_no_member_has_an_effect_before_its_cause`.
The rest of this entry is from before that.

**How it showed.** A member that gained a shard got that shard's older entries after effects of them that it had already had. So did a reader of a joined bookmark. Nothing told either that its order had broken.

**Cause.** Each member reads only its own shards, and waits for no other.

## Why no group can keep the order

That is, no group whose members work at once.

Let `cause` be on member B's shard, and `effect` on member A's.

1. Suppose that A is given `effect` while `cause` is uncommitted. B may die at that moment, and leave A as the only member. By promise 14, A must then process `cause`, after its effect. To give
   `effect` again afterwards does not undo that. So a group that keeps the order must hold `effect` back until `cause` is committed, or has been given to A.
2. An entry does not record its causes. It has only a stamp, which follows those of its causes and of any number of other entries. So the group must hold each entry back for every earlier one on another
   member's shard. Recording causes would change little: all that a session has had acknowledged is a cause, so one service that writes a topic makes a chain of it.
3. Then only the member that has the earliest uncommitted entry may work. Each change of member costs a commit and a read, and a member that is slow, or dead for its 3 s, stops all the others.

So members that wait for each other are one reader, only slower. A paused one would also hold up every other member's shards, though promise 7 is that a dead client blocks nobody. Whoever wants that order can have it already: from one reader, or from a group on a topic of one shard, whose other members stand by.

For a joined bookmark, `effect` was delivered before the join, by a reader that had no `cause` on its shards. The new reader can only give `cause` late, or skip it, against promise 13. To refuse the join would
leave the application to read the same entries in the same order with two readers.

## What was tried

Step 1 leaves two ways out: never to give `effect` first, or never to give `cause` to the member that has had it. Both were built, and run against `groups.rs` and `member_order.rs`.

- **One member owns every shard,** and the others stand by. It is a change of one line, and each order still had one result under faults. But a second member never gets a shard, so three tests of sharing failed, and the test of this bug could not be set up.
  That is no slower group: it is the end of groups as their page defines them, and every application that needs two members to keep up would fall behind at the upgrade, and then lose entries to retention. It does nothing for a joined bookmark either.
- **A member that has had entries ends with an error when it gains a shard.** No member then gets a cause after its effect. But when one of two members died, nobody took over, against promise 14. Four tests of groups failed.
  An application that joins again to recover gets the same entries in the same order as now, where the mark below tells it as much.

## What was fixed

- **A key keeps its order** across members, whatever regions do to the count of shards ([BUG-341](bug-341-a-raised-count-of-shards-breaks-guards.md)).
- **The entry at which the order starts anew says so**, in Rust, Python, HTTP and the command line. A member remembers the newest entry of each origin that it has given. Whenever it opens its shards again,
  it marks the first entry unless that follows all of those. A member that joins a group which has begun always marks its first, since the process that it replaces may have had later ones. A reader does the same as a member with what the parts of its bookmark had been given. So between two marks, causes come before their effects.

**Tests.** `testing/sim/tests/sim/member_order.rs`, `python/tests/test_groups.py`, and mutants 549, 764 and 1207. The group seeds check that a member goes back only at a mark.
`open_bug_a_member_that_takes_over_has_had_no_effect_before_its_cause` shows the bug itself.

**Cost.** One more field of an entry. A plain `sennit read --group` that resumes a group says so on stderr. With entries from several regions, a mark can be needless. A reader that is resumed before it has passed all the parts of its bookmark marks its first entry again.

**What is left.** The order itself.

**Review.** An independent review read the proof, and every path by which an entry reaches Rust, Python, HTTP and the command line. It found no order that breaks without a mark, but for a new member's, which is now marked.
The proof shows that a fix would cost a group its parallel work, and not that none exists. Step 2 also overstates a little:
two regions' entries can be known to be concurrent. That frees no two entries of one region, so the conclusion stands.

**Review of a new member's mark.** Another independent review made the group seeds treat each new member as a restart of the earlier ones. That found a join that had no mark, which is now fixed ([BUG-1460](bug-1460-a-new-member-skipped-the-end-of-its-load.md)).
