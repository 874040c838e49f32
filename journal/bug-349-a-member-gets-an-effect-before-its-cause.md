# BUG-349: a group's member gets an effect before its cause

2027-01-02. Severity: critical. Status: **open**, and shown below to have no fix. The application can now see it.

**How it showed.** A member that gained a shard got that shard's older entries after effects of them that it had already had. So did a reader of a joined bookmark. Nothing told either that its order had broken.

**Cause.** Each member reads only its own shards, and waits for no other.

## Why no group can keep the order

Let `cause` be on member B's shard, and `effect` on member A's.

1. Suppose that A is given `effect` while `cause` is uncommitted. B may die at that moment, and leave A as the only member. By promise 14, A must then process `cause`, after its effect. To give
   `effect` again afterwards does not undo that. So a group that keeps the order must hold `effect` back until `cause` is committed, or has been given to A.
2. An entry does not record its causes. It has only a stamp, which follows those of its causes and of any number of other entries. So the group must hold each entry back for every earlier one on another
   member's shard. Recording causes would change little: all that a session has had acknowledged is a cause, so one service that writes a topic makes a chain of it.
3. Then only the member that has the earliest uncommitted entry may work. Each change of member costs a commit and a read, and a member that is slow, or dead for its 3 s, stops all the others.

So members that wait for each other are one reader, only slower, and were not built. Whoever wants that order can have it already: from one reader, or from a group on a topic of one shard, whose other members stand by.

For a joined bookmark, `effect` was delivered before the join, by a reader that had no `cause` on its shards. The new reader can only give `cause` late, or skip it, against promise 13. To refuse the join would
leave the application to read the same entries in the same order with two readers.

## What was fixed

- **A key keeps its order** across members, whatever regions do to the count of shards ([BUG-341](bug-341-a-raised-count-of-shards-breaks-guards.md)).
- **The entry at which the order starts anew says so**, in Rust, Python, HTTP and the command line. A member remembers the newest entry of each origin that it has given. Whenever it opens its shards again,
  it marks the first entry unless that follows all of those. A reader does the same with what the parts of its bookmark had been given. So between two marks, causes come before their effects.

**Tests.** `testing/sim/tests/member_order.rs`, `python/tests/test_groups.py`, and mutants 549 and 764. The group seeds check that a member goes back only at a mark.
`open_bug_a_member_that_takes_over_has_had_no_effect_before_its_cause` shows the bug itself.

**Cost.** One more field of an entry. With entries from several regions, a mark can be needless. A reader that is resumed before it has passed all the parts of its bookmark marks its first entry again.

**What is left.** The order itself.

**Review.** An independent review read the proof, and every path by which an entry reaches Rust, Python, HTTP and the command line. It found no order that breaks without a mark, but for a new member's, as above.
That includes each run of `sennit read --group`, and each member that joins over HTTP. The proof shows that a fix would cost a group its parallel work, and not that none exists. Step 2 also overstates a little:
two regions' entries can be known to be concurrent. That frees no two entries of one region, so the conclusion stands.
