# 911: New seeds, and a new salt

2027-01-10. Status: a record. Code: `faults` ran on 0.7.0's final code. The rest ran on f92348a2, so before the fixes of BUG-4765, 4766, 4815, 4816 and 4820.

**Of 5,000 new seeds, eleven failed. One was a fault of the product, nine were faults of the tests, and one is not traced.**

| Family | From | Seeds | Failed |
|---|--:|--:|---|
| `damage` | 104100000 | 1,600 | None |
| `overrules` | 104200000 | 300 | One by BUG-4820. Eight because the test did not declare its crashes, so promise 8 blamed a split for the wait. Three of those were traced, and all pass once the crashes are declared. |
| `readers` | 104300000 | 400 | None |
| `lifetimes` | 104400000 | 100 | One, by a wrong check (BUG-4830) |
| `faults` | 104000000 | 2,600 | 104001920, which is **not traced.** In a region with one replica of each lane, a node's range map stays incomplete after the faults end. |

## The scripts under `SENNIT_SIM_SALT=7041`

Two thirds of them ran: 812 passed, and 7 failed. None of those was changed, so each still fails under this salt.

| Script | Cause |
|---|---|
| `a_thin_link_has_few_repeats_whichever…` | BUG-4840, which is open |
| `readers_in_other_regions_are_told_of_a_loss…` | It expects one error, and two lanes' losses end at different stamps. Resuming twice gives every entry. |
| `growth_waits_for_room_on_full_disks` | One node had room again after it left its lanes, so the split went ahead. |
| `a_head_that_has_yet_to_hear_of_a_lane…` | Its append was stamped before the split. |
| `retention_trims_a_lane_whose_history…` | By reading, its set-up left the history on a present member. |
| `admission_does_not_wait_for_the_repair…` | By reading, its set-up did not make the wiped node the head. |
| `a_reservation_that_is_open_across_a_change…` | In one case, its set-up held no slot open. Why was not traced. |

The last five stopped in their set-ups, and so judged nothing more.
