# BUG-3814: a linked context file was not shared

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the command line gave one service `--context` by a symbolic link, and another the file itself. A payment was replayed before its order. A linked `--bookmark` skipped entries once its link was made again.

**Cause.** Commands read and locked the file behind the link, but renamed their draft over the link.

**Fix.** `files::replace`, which also writes a cluster's files and its tokens, replaces the file behind any links, even if it has yet to be made. It refuses anything but a regular file. A context or a bookmark keeps its mode.

**Test.** The two in `crates/node/src/files.rs`.
