# Deleting a group begins a new generation of it

2027-01-01. Status: adopted. Code: `crates/client/src/machine/group/log.rs`. Repeat with `cargo test -p sennit-sim --test groups deleted`.

## The problem

Places are merged by taking the highest, so a group could not be moved back. An abandoned group would also have kept its lag alert firing for ever.

## Options

| Option | Why not |
|---|---|
| Trim the group's log | A trim is regional, and looks like retention, so the group would be `Expired` here and alive elsewhere. |
| A record that resets the places | A commit that another region made in a split arrives later, and moves them forward again. |
| **A generation in every plan and commit** | The commit's header grows by two bytes. |

A deletion is guarded like a plan, so it fences the commits in flight in its region. Records of an older generation count for nothing. There is no separate reset: the next member creates the group from its own start.
Refusing while a member is live trusts the clocks, but only spares the operator a mistake. Patch 188 lets old commits count.

The log of a group now takes `forever` from its topic. It is not trimmed behind plans, because a plan from a split can point at any earlier place, and a newcomer who found that one would be told `Expired`.
