# BUG-1501: on a thin link, detours send one large entry again and again

2027-01-03. Severity: medium (outage). Status: open.

**How it showed.** An audit gave three regions links of 2 Mbit/s and about 30 small appends a second. Nothing failed. One region then appended an entry of 1 MB, which needs 4 s.
It reached another region after 40 to 50 s in three runs. In a fourth it had not after six minutes, and nor had any later entry of its region. That run added another such entry after 150 s.
Version 0.3.0 took 9 and 11 s, so this is new. Nothing was lost, local appends and reads went on, and `status` showed the lag.

**The cause** is the fix of [BUG-391](bug-391-a-slow-link-was-worse-than-a-dead-one.md). A gateway sees nothing of a record until all of it has come. After 2 s it takes the link for one that loses large messages,
and asks another replica, or has a peer stand in. Each sends the record again over the same link, and those copies hold up all that follows. In the simulator the entry crossed each link five times, and a region fell 20.7 s behind.
With detours turned off it fell 4.5 s behind.

**An attempt that failed.** The gateway put off a detour while its source said that a few records of many bytes were on their way. That changed nothing, since the message that says so (`Sent`) queues behind the record.
A fix needs the size on the control channel, or word from the connection that bytes are arriving.

**The test.** `open_bug_one_large_entry_crosses_thin_links_without_being_sent_again_and_again` in `testing/sim/tests/slow_heals.rs`.

**What is left.** All of it. By the cause, it needs an entry that takes a link a second or two. We measured only 2 Mbit/s. BUG-391's fix stays, since without it a link that loses large messages stops remote entries for good.
