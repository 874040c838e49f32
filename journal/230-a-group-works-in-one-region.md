# 230: A group works in one region, and a lease fences the old one

2027-01-08. Status: in use. Code: `crates/client/src/machine/group/home.rs`, `crates/client/src/machine/group/takeover.rs`, `crates/protocol/src/lane/log/lease.rs`.

## The problem

[BUG-1604](bug-1604-a-group-worked-in-two-regions.md): each region ran a group by itself. The hard part of giving it one home is that the old home may have no member
to hand it over, that a client appends only in its own region, and that a guard sees only local entries. So the tag that fences a member within a region cannot fence it from outside.

## Options for the fence

These were reasoned about, and only the last was built.

| Option | Why not, or what it costs |
|---|---|
| The old members stop when they read the claim | A commit that is already on its way, or in a paused process, lands after the takeover. |
| The taker appends a plan in the old region | A client would need a route to every region, where now only nodes do. |
| A guard on remote entries of the group's shard, from the totals | Exact, with no clock. But with a stagger, another lane has that shard's remote entries. And one that is copied but not admitted would block commits for a whole split. |
| A lease in epochs | Epochs hardly move in a quiet cluster and jump at an admission, so no length suits both. |
| **A lease on the head's monotonic clock** | A move takes 2.2 s more. It trusts the rates of clocks, but not their times. |

The lease is a guard with a reserved tag, so no message or stored form changes. The head samples its clock ten times a second, and refuses a bookmark that is not past a sample of the last 2 s.
A member reads back a heartbeat twice a second, so it is refused only after a stall or a change of head, and tries again after the next heartbeat.

## Other choices

- **A standby asks only after a round trip.** The first design asked after 3 s of silence. Every split would then have moved the group at its heal, away from a healthy home.
- **A moved group is reserved.** Otherwise the old members, now standing by, would take it back before the new home's worker had started.
- **A stored plan's term is its epoch.** An epoch exceeds all that it admits, so every region finds the same home: where the group last ran.
- **Creation waits for no other region,** as promise 8 asks. Two regions that create a group within one delivery of each other both work for that long, and it is reported as after a split. That was wrong: see [journal 262](262-an-independent-check-of-groups.md).
- **What was done twice is a range:** from the winner's places when it took the group, to the loser's last. The exact set would need both regions' commits, which retention may have dropped.
  After more than four forced moves since the regions parted, the range begins at the topic's beginning.
- **If the sides of a split give a group different topics,** the list of names that sorts first wins, and the other's members end with `OtherTopic`.
