# A stalled log, and a shortage of files

| | |
|---|---|
| Date | 2027-01-08 |
| Status | In use |
| Code | `crates/node/src/diagnostics.rs`, `crates/gateway/src/descriptors.rs`, `FileDisk::outwait_shortage` |
| Repeat | `cargo test --workspace --test production` |

## The problem

Two things that a node takes from its machine could stop it: a reader for stderr (BUG-1613), and file descriptors (BUG-1616). Both tend to fail on all nodes at once.

## The log

| Option | Against it |
|---|---|
| `O_NONBLOCK` on stderr | The flag is shared with the parent and its other children. It tears lines, and does nothing for a file on a hung disk. |
| `tracing-appender` | Not tried. It would be three more crates for one queue, and a panic hook and a note of the gap would still be ours to write. |
| **A queue of 4 MiB, and one thread** | `kill -9` loses what is queued, which is nothing while the reader keeps up. |

Two more writes to stderr could block: Rust's panic hook, before the abort, and the command's last error. A node stuck in either keeps its folder's lock, so it cannot be restarted.
The hook now uses the queue, and each waits for one second at most.

## Descriptors

Each port had a share of the limit, but the shares did not cover a `max_clients` that was set by hand, nor a gateway's client for each token, which connects to every node.
Counting them all would break with the next thing that opens a socket. POSIX gives out the lowest free number, so one `dup` tells whether all below the reserve are taken.
That is three system calls for each new connection. A pool then counts as full, so a token that has none can still evict one that has many.

The reserve cannot help when the whole system is short. Teaching each of the store's jobs to be postponed would have touched every one of them.
`FileDisk` waits instead, after closing the 64 files that it keeps open for reads. To the rest of the node that is a slow disk, which it already survives.

The reserve alone made the shortage last. With a limit of 256, the HTTP clients of 42 tokens took all the rest, and were never closed, so the node turned every newcomer away for good.
While it is short, a gateway now closes the clients that nothing is using. One with an append under way stays, since a second client for its token could overtake it.
