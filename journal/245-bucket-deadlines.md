# 245. Deadlines and retries for a bucket's requests

**The problem.** Each request had 30 s in all ([BUG-1901](bug-1901-bucket-needed-a-fast-link.md)). Against a mock at 24 Mbit/s, a node sent 427 MiB in 150 s and verified one.
At 50 Mbit/s a restore of 272 MiB failed after 114 s.

**The options.** Only the last was built.

| Option | For and against |
|---|---|
| One longer timeout | It is one line, but a small request to a hung server would hold a thread for ten minutes, and hide the failure from the protocol. |
| Multipart uploads | They need more of a store, cost more requests, and leave billed parts behind. Eight parts of 5 MiB still take over 30 s at 10 Mbit/s. |
| Halve the object after a timeout | It adds a controller, and does nothing for reading an object that is already large. |
| A deadline by size, under the library | A request has 30 s, and a second for each 64 KiB that it sends. An answer may take any time if it never stalls for 30 s. |

The cost is that a server which takes a whole 32 MiB object and then hangs is noticed after nine minutes. Small requests still show it in 30 s.

**A restore's retries** are in the same layer: two minutes from a request's first failure. The library's own count from the start of the first try, which a slow upload
uses up. They would also wait out a mistyped endpoint, whereas ours repeat a failed connection only to a server that has answered before.

**Measured,** against a mock with a limited uplink, on a busy machine. With the deadlines, a backlog of 288 MiB at 24 Mbit/s was verified within 120 s with nothing sent twice,
and the restore at 50 Mbit/s took 46 s, which is the link's own time. With the retries, a restore ended 2 s after a minute of 503s did.
