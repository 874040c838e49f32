# BUG-3582: a backlog was admitted all at once

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** Under `SENNIT_SIM_SALT=907`, `local_entries_come_between_the_parts_of_a_backlog` got 60 MB of remote entries in a row. Local entries waited behind them.

**Cause.** A lane stopped reporting the size of its backlog's epochs once it had copied one new epoch. If another lane was still behind, none of that backlog had been admitted.

**Fix.** A lane reports that size until it has admitted the last of the old epochs.

**Cost.** None is known.

**Test.** `they_do_so_though_its_own_lane_has_since_copied_a_new_epoch`.
