# A full member leaves its lanes, as a dead one does

2027-01-08. Status: in use. Code: `can_drop_full_members` in `controller/planner.rs`, and `awaits_disk` in `head/pipeline.rs`.
To repeat: `cargo test --workspace --test sim full_disks:: -- --include-ignored`.

## The problem

A full member left a lane only when another node could take its seat. So in a region of three, one full disk refused every append and held up every remote entry, though a dead node would have done neither
([BUG-686](bug-686-a-heal-was-late-as-a-disk-filled.md)). It was behind 9 of the 13 seeds that failed among 0.4.0's last 32,500.

## The options

| Option | One full disk of three | Against it |
|---|---|---|
| Keep the member, as before | Appends are refused, and a remote entry had waited 15.5 s when the script ended. | An operator gains by killing the node. |
| Admit epochs without the full member (not built) | Remote entries flow, and appends are still refused. | A member would no longer have all that its lane has admitted. |
| **Drop it while `min_replicas` nodes have room** | Appends go on, on two replicas, and the heal is on time. | The other disks go on filling, and the lanes are a replica short. `status` is not healthy meanwhile. |

The full members stay if too few nodes have room, since a region that is full must still serve reads and take the trim that frees it. One also stays while only it has the lane's keys.

## What it gained

The 13 seeds that the journal gave to this bug all pass, though their schedules have changed too. Without the fix, `a_full_member_leaves_with_no_spare_node_and_returns_when_it_has_room` is refused its append.

| Related bug | Now |
|---|---|
| [1020](bug-1020-a-wait-for-a-full-member-took-half-a-second.md) | Fixed with the default `min_replicas`, for syncs of 40 to 59 ms, since the member leaves. It stays open where the member must stay. |
| [396](bug-396-appends-can-stop-in-a-split-or-without-two-nodes.md) | Not changed. Its appends are refused by a share that every disk reaches together, or for want of a controller. |

## What failed

A planted bug that dropped the condition on `min_replicas` survived `full_members_stay_if_too_few_nodes_have_room`. We did not trace why, and did not keep it.
