# Repair leaves `ship`

2027-01-10. Status: built. Code: [`protocol/src/repair`](../crates/protocol/src/repair/mod.rs), [`protocol/src/pull`](../crates/protocol/src/pull/mod.rs).

## The problem

Eight of the 25 files in `ship/` each handled one way of lacking records. The data path between regions is about to be rebuilt for speed, and could not be read without them.

## The options

Repair pulls with `MirrorReceiver`, and the data path calls repair: a mirror screens tombstones and starts a patchwork, and a sender makes gap records. So a plain move makes a cycle of imports.

| Option | Why, or why not |
|---|---|
| `repair` above `ship`, which calls it through a trait | It needs four hooks with one implementation each, on the path of every record. |
| `ship::repair`, a folder inside | Nothing would keep repair from reaching into the data path again. |
| **Three modules: `pull`, then `repair`, then `ship`** | The receiver of one feed is all that repair needs of shipping. The test of the import table now holds the line. |

The search for a hole (H3) moved too. `Mirrors` still owns each lane's `Backfill`, since it divides the disk and the sessions between copies and repairs.

## Evidence

The simulator printed the same steps, faults and marks before and after, for 24 seeds of its four families. Log lines of the moved files have new targets, such as `sennit_protocol::repair::backfill`.
