# BUG-2362: a node that restarted in a split made its heal late

2027-01-08. Severity: low. Status: open.

**Kind.** Slow heals.

**What happens.** If a node dies and restarts while its region is cut off, the first remote entry can come just over 1 s after the heal.

**How to avoid it.** There is no way, and it costs only that time.

**How it showed.** In [an audit](435-the-audit-of-raises-and-buckets.md) of `a7ebbb50`, seed 1 measured 1.04 s, with a round trip of 150 ms. The load average was 39 on 32 cores, and the median append took 14 ms.
Three of central's nodes had their links 0.30 to 0.43 s after the heal. All 16 of the restarted node's came at 0.66 s. Its copies then changed their sources at 0.70 s.

**The cause.** A node that still holds a link from a caller's last process calls it back before it greets it, to rule out a twin (`has_rival`, in `crates/node/src/net/acceptor.rs`).
That takes two round trips. The last process had been killed in a split, so nothing had closed its links.

**The test.** `open_bug_a_restarted_node_is_greeted_at_once_if_its_last_process_has_long_been_silent` shows the call back, after 5 s of silence. That this made the heal late is inferred. The late heal came once, in `testing/audit/run --no-probes --seeds 1 --rate 150 --excuse-slow-nodes --scenarios`.

**What is left.** All of it. A link that has long been silent could stop counting as a rival's. But a twin could then take a name from a process that is only cut off, which is what BUG-1611's fix prevents.
