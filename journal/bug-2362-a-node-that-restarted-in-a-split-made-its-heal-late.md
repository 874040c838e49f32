# BUG-2362: a node that restarted in a split made its heal late

2027-01-08. Severity: low. Status: fixed.

**How it showed.** In [an audit](435-the-audit-of-raises-and-buckets.md) of `a7ebbb50`, seed 1 measured 1.04 s, with a round trip of 150 ms. The load average was 39 on 32 cores, and the median append took 14 ms.
Three of central's nodes had their links 0.30 to 0.43 s after the heal. All 16 of the restarted node's came at 0.66 s. Its copies then changed their sources at 0.70 s.

**The cause.** A node that still holds a link from a caller's last process calls it back before it greets it, to rule out a twin (`admit_process`, in `crates/node/src/net/acceptor.rs`).
That takes two round trips. The last process had been killed in a split, so nothing had closed its links.

**The test.** `a_restarted_node_is_greeted_at_once_if_its_last_process_has_long_been_silent` shows the call back, after 5 s of silence. That this made the heal late is inferred. The late heal came once, in `testing/audit/run --no-probes --seeds 1 --rate 150 --excuse-slow-nodes --scenarios`.

**The fix.** A process in another region that has been silent for 2 s is no rival. That gives a twin almost nothing new: a process that is cut off did not answer the call back either, and it takes its name back with its next call.
Inside a region, where a new boot id moves lanes (BUG-1611), every rival is still called back.
