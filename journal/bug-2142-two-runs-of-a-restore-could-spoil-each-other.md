# BUG-2142: two runs of a restore could spoil each other's objects

2027-01-08. Severity: high (a loss, in no release). Status: **fixed**.

| What [resuming](331-resuming-a-restore.md) allowed | The fix | The test |
|---|---|---|
| If the backup had changed, a second run gave an object's name to other bytes. A late upload of the first run would then replace a verified object. | An object's id is a hash of its records, and of the id before it. | `a_restore_that_is_run_again_gives_no_name_to_other_bytes` |
| A run that began while the first was still going deleted that one's objects as leftovers. | A lock in `--dir` | `a_restore_is_refused_while_another_runs_in_its_folder` |
| Objects beyond an earlier cut stayed, if the second run had nothing of their stream. | Every stream's folder is cleared. | `a_restore_deletes_leftovers_of_a_stream_that_it_has_nothing_of` |
