# 321: A reset begins a generation, and a skip is a record of its own

2027-01-08. Status: in use. Code: `crates/client/src/recipes/group/steer.rs`, `crates/client/src/recipes/group/status.rs`.

## The problem

One malformed order stopped a group. The only cure was to stop every member, delete the group, and guess a start.

## Options

| For | Option | Verdict |
|---|---|---|
| Reset | Delete the group and create it again, with no members, as Kafka demands | A member that restarts between the two begins at the beginning. |
| Reset | **One plan in the next generation** | The plan's guard fences live members. It is leased and made only in the home region, or it could undo a move that it had not seen. |
| Skip | Move the shard's place past the entry | Right only if the entry is the next. A worker that commits batches fails on the 57th of 100, with none committed. |
| Skip | Put it in a plan | A plan from another region names no owners, so the group would seem unattended. |
| Skip | **An unguarded record, which plans repeat until the place has passed it** | It works in any region, and disturbs no commit. |

A shard's next entry is given for each origin. Which of those the region's order puts first depends on admissions, and finding that would take a reader for each shard.

A count already scans the chunk after its place, so it now also notes the lowest stamp there, with its time. Before, each description read up to 1,000 entries to find the backlog's age.
That reader is still used if the totals cannot answer: for entries from before 0.5, and for a place that may be trimmed.

`read --no-commit` does not join. As a member it would stand by behind the stuck worker, and print nothing.
