# BUG-3158: a lane waits for a record that every replica has damaged

2027-01-09. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A lane waits to be overruled if all of its replicas restart with the same recent record damaged, and that is its last, or decided an atomic append, or is damaged outside its entries.

**How to avoid it.** Keep a lane's replicas on separate disks.

**How it showed.** A review of the manual found this limit, and three exceptions to promise 8. Each had been added after a failure.

## The lane that waits

| Damaged on every disk | Could the lane go on? |
|---|---|
| The header or the changes | Not from its own region. They hold receipts, keys and decisions, so without them it could repeat an append, or abort half of one. |
| The entries of the last record | Only once something shows that the record was committed, since it looks like a torn write. |
| The entries of a record that decided an append | Yes, if a later record says that the append is finished. Otherwise a participant may still need the entry. |

So a design exists for the last two. Start-up would have to keep a salvaged record provisionally, and take it back if that proof never comes. It was not tried.
Salvaging too much has already caused [BUG-1723](bug-1723-a-damaged-atomic-entry-keeps-a-node-from-starting.md) and [BUG-1820](bug-1820-a-salvaged-record-lost-its-totals.md), and waiting loses nothing.

**Test.** `open_bug_a_lane_goes_on_though_every_replica_has_damaged_the_entry_of_a_finished_decision`.

## No design removes promise 8's exceptions

In each, two histories look the same from inside the region until a message comes, and need opposite answers.

| The wait | The two histories | Without the wait |
|---|---|---|
| Up to 1.5 s after a power cut | The disks are the region's own, or they are all old copies. | A rolled-back region acknowledges appends and then stops, though no link is cut. |
| A group's move | The old home is dead, or it is cut off and its members are working. | Both regions process the same entries, against promise 14. `--force` is that choice. |
| Creating a group | No other region has it, or one created it a moment ago. | Both work, with no fault: [BUG-1880](bug-1880-regions-that-created-a-group-at-once-all-worked.md). |
| Creating a writer's name | No other region has used it, or one has just committed its number 1. | `next_number` or `was_committed` has the writer append that number again. |

All but the move end by the region's own clock, whatever the links do. The name's wait could move from its opening to the first use of its numbers, and no further.
