# Of thirteen more changes to fault tests, three had made a test weaker

2027-01-02. Status: a review, by someone who wrote none of the changes. It follows [188](188-changed-fault-tests-reviewed.md). Code: the tests below.

| Commit | The change | As strict? | What we did |
|---|---|---|---|
| 604cec6 | `a_member_that_restarts_…` repeats its set-up. | Yes. It fails if the set-up never holds, and it catches mutant 283. | Nothing |
| 604cec6 | The simulator's `kept` follows the committed settings. | **No.** It had taken the retention from the test. Now it believed any that a head committed. | Committed settings must be ones that the operator asked for. |
| 604cec6 | `health` needs every node to have the same settings. | Stricter | Nothing |
| 65cadc9 | `a_trim_that_overtook_…` holds uploads back, and `status_says_when_…` wants a problem. | Stricter. The first also checks what `restore` reports, and a new test has its old fault. | Nothing |
| 65cadc9, 90fc4a8 | `archives` and `holdings` | Stricter. A release needs the node's own read, though any earlier read of the object counts. Restores are checked with retention too. | Nothing |
| fddf8bb | The stand-in for systemd waits for every thread. The S3 test waits for its readers before a fault. | Yes. Every check during the fault is the same. | Nothing |
| 7e3d32e | A disk of 24 MiB may refuse appends before it has taken 16. | **No.** The floor of 16 was wrong, since first refusals came at 14 to 19 MiB. But nothing bounded them any more. | None may come before 12 MiB. It passed 20 runs of 20. |
| c1dd625 | The alert's test appends before the bucket is lost. | Yes. An empty region has no loss to report. | Nothing |
| 588d469 | Four tests are made strict again, and a known limit becomes an open bug. | Yes. Its sound half still runs. | Nothing |
| 7ac8260 | The simulator's link does not hold a small message for a large one behind it. | Yes. A real link does not, and the limits are the same. | Nothing |
| 7ac8260 | `a_large_entry_on_slow_links_…` has four seeds, and two of its eight cases moved to an ignored test. | **No.** Both had passed with their seed. | One lane at 1 MB/s is back. Four lanes at 2 MB/s now **fails** with that seed, so it stays in [open.md](open.md). |
| d5a1a36 | `a_thin_link_is_not_filled_with_repeats` also bounds each pull. | Stricter, with the same seed. Other seeds are an open bug. | Nothing |
| 4806073 | The audit's `bucket_losses` marks the bucket that it has emptied. | Yes. It follows the new recipe, and the checks are the same. | Nothing |

## The last changes before 0.3.0

A third reviewer, who wrote none of these. Repeat with `cargo run -p sennit-sim -- --seeds 1000 --from 7 --step 14`, which passes with all three checks made strict.

| Commit | The change | As strict? | What we did |
|---|---|---|---|
| 4806073 | Tests and the audit give `mark-bucket` after they empty a bucket. | Yes. The old ones demanded the marking that caused BUG-207. The waits and checks are the same. | Nothing |
| 4806073 | A loss that has a stand-in counts as repaired. | **No.** O6 demands a replacement, and the check took the product's word. The old one was right. | It is back. |
| c04eb36 | No object is harmed for good if its holders have just read it. | **No.** The race is real, but a scrub's read counted too. That spared objects in 111 seeds of 1,000, and in 29 it ruled out emptying the bucket. | They are harmed again. One is put back only if its last copy then goes, which happened twice. |
| c04eb36 | Nodes are restarted during the wait for a repair. | Yes. A node that stops without an injected fault still fails its seed. | Nothing |
| 7b067a4 | The simulator's link uses the node's fair queue. | Yes. The rates and the 256 KiB ahead are the same, and the real outbox has its own test. | Nothing |
| 5160e59 | An open bug's script becomes a test, and gains a harder case. | Stricter, with the same limit and seed | Nothing |
| d96fd46 | `kept` checks each choice of a topic's retention. | Nearly. It allowed `default` unasked, which now turns an age into `forever`. | It allows that only for a topic of which the world was told nothing. |
| ebe404a | The three repairs in the table above | Stricter, each of them. Four lanes at 2 MB/s is still an open bug. | Nothing |
| a5b6f8f | The audit gains two scenarios. | Yes. The others draw the same faults. | Nothing |
| 3246705 | The rig's region is whole only once its nodes have the same settings. | Stricter. Tests only wait for that to hold, and `status` already reports such a node. | Nothing |
| 1b47115 | The stand-in for systemd waits without a pipeline. | Yes. The old wait could end early. This one never kills a node that is slow to stop. | Nothing |
| 8da4596 | H2's check counts a trim that only a head without those records has seen, and the tail of a voucher that has restarted. | The old check was wrong in both. The tail was counted too freely on a disk with a flipped bit. | It is not counted there. |
| 234e790, 5bbd90c | The audit checks every region's copy of a group's results, and times a witness by its longest silence. | The first is stricter. The second replaces a check that no run could pass, with the same second. | Nothing |
| The test of one name made in two regions | It waits until central has admitted east's entry, and then makes the same read. | Yes. It failed once by chance: its disks showed the topic settled 12 ms before that admission, as is allowed. | Nothing |
