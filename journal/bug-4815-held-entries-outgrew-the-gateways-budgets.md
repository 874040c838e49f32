# BUG-4815: held entries outgrew the gateways' budgets

2027-01-10. Severity: medium. Status: **fixed**. It came from the fix of [BUG-4541](bug-4541-a-busy-reader-may-stay-behind.md), and was in no release.

**How it showed.** From reading that fix, and then in the simulator. Behind one undecided atomic append, a reader kept three times its limit.

**Cause.** The Kafka and HTTP gateways budget 2 MiB for each reader that is behind, and their readers got the room for held entries too. So each could keep 6 MiB.

**Fix.** That room is now a setting of the client, `has_room_for_held_entries`. The gateways turn it off, and programs keep it.

**What is left.** A search can still fill four times the limit, as in earlier releases, but only with the atomic entries that end reservations. And a gateway's busy reader still fetches entries twice behind slow atomic appends.

**Test.** `a_tail_without_room_for_held_entries_keeps_to_its_limit`, with mutant 4815. No test measures a gateway's own memory behind a reservation.
