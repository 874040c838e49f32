# An update settles an unknown outcome with its own guard

2027-01-01. Status: adopted. Code: `crates/client/src/recipes/state_machine/mod.rs`. Repeat with `SEEDS=300 cargo test -p ledger -- --include-ignored`.

## The problem

Read-check-append must retry after a conflict. But after a timeout, a conflict may be with its own first attempt, and deciding again would pay twice.

## Options

None of the losers was built.

| After an unknown outcome | Why not |
|---|---|
| Report it | Every application then writes the hard part itself. |
| Repeat under an idempotency key | A key costs every update another lane, and one token gets about 13,000 a second. It is forgotten after ten minutes. |
| **Repeat the same guarded entry, and look for it** | Each entry carries a header of about 30 bytes. |

The entry guards its own tags, so at most one copy lands. Once a copy meets a conflict, none can land later, and a read to the end shows whether one did. There is one hole: if
a trim forces a restore during that read, the entry may be inside the snapshot. The update then says "unknown". A key would have closed the hole, but a process that dies has it anyway, so
an application that cares must keep request ids in its state.

## Other choices

- **`update` takes keys, and not shards and tags.** A guard works only on the entry's own shards, so an application that chose both could guard nothing without noticing.
- **It always catches up before deciding.** Deciding on the state at hand would save a read, and the guard would catch local changes. But it would miss remote entries that the session
  had followed, and could decline on a stale balance. It also reads its own entry back. The two reads are most of the cost: with the simulator's plain
  hardware and three regions, 100 updates in a row took 10.0 ms each, and bare tagged appends 1.5 ms. A reader that went on following would save one of them.
- **Snapshots wait until the entries are as large as the last one,** as the Raft thesis suggests, so saving costs at most as much again as the log. Each replica adds a random delay, and skips its turn if another has saved.
- **Python calls the Rust machine,** with its functions as callbacks. Its default encoding checks that the state comes back from JSON unchanged, because numeric keys and tuples do not.
  Pickle would let whoever can save a snapshot run code in every replica.
- **This is async code, and not a hand-written state machine** as groups are. The simulator lends it a client (`crates/client/src/simulated.rs`), so the ledger example runs there unchanged.

Patches 183 to 185 break these rules, and the scripts in `testing/sim/tests/sim/snapshots.rs` catch each.
