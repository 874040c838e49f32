# BUG-3091: a restore applied an expiry or a deletion from after its point

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of backups copied a `forever` topic, shortened its retention, and lost the cluster 20 s later. `restore` reported success. The copy was beyond the restored point, and the topic had 0 of its 100 entries.
Later deletions, creations and raises came through in the same way.

**The cause.** Entries came from the cut, but the catalogue, the settings and retention's cutoffs came from the newest manifests.

**The fix.** Each lane keeps an undo log (`state/undo.rs`). The record builder dates every trim and every change of a topic or of retention with its epoch, and applying the change leaves a step with what it replaced.
The head writes new steps to the bucket's `cutoffs` folder before each manifest, and the lane then forgets them. A restore takes back the steps from beyond its cut (`keep/archive/rewind.rs`).

| State | Where the backup has it | Its date | Counted as lag |
|---|---|---|---|
| Topics: counts, configs, retention, deletion | The epoch lane's manifest | The epoch of the change | As an entry |
| The region's retention, and the end of a suspension | The same | The same | As an entry |
| Trims | Each lane's manifest | The same | As an entry |
| A deleted topic's cutoffs | The same | That of the deletion (BUG-3092) | No: the restored cluster sweeps again |
| Expiry | The same | That of the last shortening | No |
| Regions and retirements | Every manifest | None: the newest are kept | Yes (BUG-3097) |
| Owners of writers' names | The epoch lane's manifest | None: a later claim only makes the name refuse a writer | As an entry |
| Offsets | The entries' chunks | The entries' | As an entry |
| Producers, keys and tags | Nowhere | | |

Steps are numbered, so a restore notices a lost file. It then refuses unless the loss is accepted, and so it does if a later, shorter retention has taken whole records.
A backup of 0.5.0 or earlier has no steps. It is restored as before, and `restore` says what it cannot vouch for.

**What the first fix missed.** An independent test of it found two faults. The epoch lane deleted its steps by its own trim, which waits for no topic, so a short retention took files that a restore needed. It now keeps them for as long as
any topic keeps entries. And a trim that put a hold on entries left no step, so a restore kept it. The tests are `a_short_retention_takes_nothing_that_a_restore_needs_for_a_kept_topic` and `a_trim_with_a_hold_leaves_a_step_too`.

**Rejected.** A whole catalogue in the bucket at each change costs more, and still has only the moments at which a manifest happened to be written, which was BUG-3095.
Holding a shorter retention back until the backup has passed it would take away the cure for a full disk or bucket.

**The cost.** Format 7 gains a change, and fields in lanes' states, manifests and files of cutoffs. The epoch lane writes such a file with a manifest that follows a change of a topic.
A lane holds up to 256 stamps' worth of steps without a bucket, and 262,144 while its bucket fails.

**What it leaves.** A region obeys another's deletion when it reads it, which in a long heal can be before it has admitted the entries that preceded it. A restore from that region's bucket gives the same state.
A hold that was ended after the cut is not put back.

**The tests.** `restored_point.rs`, above all `a_restore_undoes_every_later_change_of_a_topic`. Mutant 3091.
