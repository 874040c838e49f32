# BUG-3041: `append` stored part of a line, and dropped the rest of its input

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the command line raised `max_entry_bytes` while `sennit append` ran. It stored a cut line as whole, and exited with 0.

**Cause.** It cut an overlong line at the limit that it began with, and counted on the piece being refused.

**Fix.** It refuses such a line itself, with or without `--raw`.

**Test.** Its script in `testing/reproductions`.
