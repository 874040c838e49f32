# BUG-5216: an emptied bookmark file replays everything

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** An empty bookmark file replays everything, even with `--no-create`.

**How to avoid it.** Check that the file is not empty.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/an_emptied_bookmark_file_replays_everything.py`](../testing/reproductions/sdk/an_emptied_bookmark_file_replays_everything.py), listed as `open`.
