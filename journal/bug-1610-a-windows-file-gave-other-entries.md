# BUG-1610: `append` kept a Windows file's byte order mark, carriage returns and blank lines

2027-01-08. Severity: medium (wrong answer). Status: **fixed**.

**How it showed.** A file of JSON lines from Windows gave a first entry that no JSON parser took, a CR at the end of each entry, and an empty entry for its last line.
A bookmark, a context or a token with a byte order mark was refused, with no word of why.

**The fix.** `append` drops the mark and the CR, and skips blank lines, whose numbers still count in its output. `--raw` keeps every byte.
The SDK, the node and the client commands read their text files through one function, which drops the mark. UTF-16 is refused by name.

**The tests.** `lines_from_windows_give_the_same_entries_as_clean_ones` and `cluster_files_bookmarks_and_contexts_from_windows_are_understood`.
