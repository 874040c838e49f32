# BUG-5216: an emptied bookmark file replays everything

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the command line let `sennit bookmark join … > all` fail, which left the file empty. `read --bookmark all --no-create` then printed the whole topic again, and exited with 0.

**Cause.** One check asked whether the path existed, and another took an empty file for a first use.

**Fix.** An empty bookmark or context file counts as missing. It gets the same note, and is an error under `--no-create`.

**Cost.** A file from `mktemp` now gets the note too.

**Test.** `command_line::a_missing_context_or_bookmark_is_noted_or_refused`, and [`sdk/an_emptied_bookmark_file_replays_everything.py`](../testing/reproductions/sdk/an_emptied_bookmark_file_replays_everything.py).
