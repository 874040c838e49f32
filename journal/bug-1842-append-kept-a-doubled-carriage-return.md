# BUG-1842: `append` kept one of two carriage returns

2027-01-08. Severity: low. Status: **fixed**.

**How it showed.** On Windows, Python's `csv` ends lines with CR CR LF unless its file is opened with `newline=""`. Each entry from such a file ended in a CR.

**Fix.** `append` drops both. The test is `lines_from_windows_give_the_same_entries_as_clean_ones`.
