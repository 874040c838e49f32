# One tag fences every member of a consumer group

2027-01-01. Status: adopted. Code: `crates/client/src/machine/group/`. Repeat with `cargo test -p sennit-sim --test groups -- --include-ignored`.

## The problem

Members must share shards, and a member that was replaced must commit nothing, with no coordinator in the server. Guards can refuse
the commit. The question was what to guard.

## Options

None of the losers was built, and nothing here was timed. They lost on paper.

| Guard | Why not |
|---|---|
| A tag for each shard | An append has at most 256 guards, and a topic up to 1,024 shards. |
| A tag for each member | A newcomer must know of every member that could still commit, however long ago it spoke. So it cannot skip history. |
| **One tag for the group** | Each plan refuses the commits that are in flight, even of members that it does not affect. They repeat them, at the cost of a round trip. |

With one tag, a plan fences whoever has not read it, whether or not its author knows of them. Commits only guard the tag, so they do not
conflict with each other. A new owner reads the log through the plan that names it, and then has every commit of the old owner. So there is no
protocol for letting go of a shard.

## Rules that follow

- **Only its owner moves a live member's shard,** and does so when it has no uncommitted work. Any member could safely take it, but the work would be
  done twice, and the command line would print entries twice at every join.
- **A member suspects another only by its own heartbeats,** once they come back through the log. A member that wakes from a pause, or whose lane
  has just failed over, would otherwise find everyone else silent.
- **A commit with an unknown outcome makes the member take a new id.** The next plan then fences that commit. Going back to the stored place is not enough, since the
  commit could land after the entries had come again. Patch 141 does that.
- **A commit is a header,** because an atomic append has one payload and that belongs to the result.

## What it costs

Every member reads the other members' results, because they are on the group's shard. A second shard for commits, read only at a takeover, would avoid that.
It would need places in heartbeats too, and is the first thing to try if large results matter.

A commit carries one result, and conditional appends in flight keep no order, so a member has one commit in flight.

Patches 140 to 142 break the fence in three ways. The simulator's own checks cannot follow a program's entries, so these scripts count results instead.
