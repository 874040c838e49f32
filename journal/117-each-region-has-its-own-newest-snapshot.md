# Each region has its own newest snapshot, which covers its floor

2027-01-01. Status: adopted. Code: `crates/client/src/recipes/snapshot/`. Repeat with `cargo test -p sennit-sim --test snapshots -- --nocapture`.

## The problem

A bookmark has a place for each origin, so bookmarks are only partly ordered. In a split, east saves at (10, 5) and west at (5, 10). A region that
trims behind both has lost everything up to (10, 10), and neither snapshot can restore it. So "the last one in the log" cannot be the newest, and
"trim behind any snapshot" is unsafe.

## Options

None of the losers was built. They lost on paper.

| Rule | Why not |
|---|---|
| One region, named in a setting, saves and trims | The others cannot trim in a split, and a mistake in the setting loses data. |
| Trim to the lowest of every region's last snapshot | One region that runs no replica stops all trimming. |
| Trim once every region has acknowledged the snapshot | It is the only safe rule if trims reach all regions. But it waits on remote links, and clients cannot see acknowledgements. |
| In each region's order, a snapshot replaces the newest if it covers it | It needs no guard. But a region that never saves or trims must fold the whole history to find the newest. |
| **A floor for each region** | It costs one guarded append for each trim. |

My first guess was the third, because I expected a trim to reach every region. It applies only in its own, which makes the question local, and guards can answer local questions.

## The design

- **Before it trims, a region logs its floor,** which is the newest's bookmark. A guard makes its floors a chain. Its newest is then chosen only among snapshots that cover the floor, and that no other goes beyond. If that leaves several, it is the region's own, or else the one that was begun last.
- **One always does,** because each region's own snapshots are a chain too. The floor came from some region's snapshot, and that region's last covers it.
- **A manifest is guarded from before its first chunk.** So of writers that overlap, the first to finish wins, and the rest can never finish. That makes it safe to trim every chunk before the
  winner's first, with no timeout to decide that a writer is dead. If the last to begin won instead, a stream of writers could starve each other.
- **Each region's chunks have a shard of their own.** A trim cuts a prefix of a chain, and a load must not meet another region's trimmed chunks.
- **Every record repeats the index,** as a group's plans do (journal 110). A lookup reads the last record, and what its writer had not seen. It fetched 1,120 bytes after 5 snapshots, and 949 after 205.
- **A load that a trim overtakes begins again.** A lease would keep the old snapshot, but needs clocks, and lets a dead reader hold the disk. To make this rare, a save trims only what was
  already superseded when it began, and the state machine trims to the old floor before it raises it.

## What is left

- The index is never trimmed. A record from a split can point at any earlier place in it.
- Chunks that follow the last finished snapshot cannot be trimmed, so a writer that always dies halfway fills the disk. Two shards for each region, used in turn, would cure that.
- A region with no client never trims.
- A state machine's trim can run for two of the client's timeouts, since a new replica finishes one whose replica died. A group that is created meanwhile does not hold it, and nor does one whose plans have all expired.
- A full disk refuses a new floor, so a trim then stops at the old one.

Patches 180 to 182, 186, 187 and 189 break these rules, and the scripts catch each.
