# 262: An independent check of groups

2027-01-08. Status: in use. Code: `crates/client/src/machine/group/home.rs`, `crates/client/src/machine/group/takeover.rs`.

## A new group is proposed

[Journal 230](230-a-group-works-in-one-region.md) let creation wait for nobody. So a worker that was rolled out to three healthy regions paid its backlog three times
([BUG-1880](bug-1880-regions-that-created-a-group-at-once-all-worked.md)). These were reasoned about, and the last was built.

| Option | Cost |
|---|---|
| The first member waits a fixed time | Wrong whenever a link is slower than that. |
| One round trip, and the first region in the cluster file wins | Unsafe. A region can propose just after it admitted a rival's proposal, since a guard sees only local entries. The rival has then heard nothing, and settles. |
| Creation is an ordinary request | 2.2 s and two round trips for every new group, and none could be created in a split. |
| **One round trip, and a rival turns the proposal into a request** | The lease is waited out only in a race. |

A proposal is a request that awaits nobody yet, so the join of claims and their encoding are unchanged.
In a split the first member waits 1 s, since a cluster that has just started looks the same. A region that is in reach but silent gets 10 s.
If a split falls between the two halves of a race, the group waits for the link or for `move --force`, as any move does.
