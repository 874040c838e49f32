# BUG-4552: a reader stopped for three seconds in a catch-up

2027-01-10. Severity: low. Status: **open**.

**Kind.** Slow heals.

**What happens.** Near the end of a catch-up at 6 million entries a second, one reader got nothing for about three seconds, and then went on. No entry was lost or out of order. It was seen once, in an experiment with larger windows than a node has, and no test shows it.

**How to avoid it.** No way is known.

**How it showed.** In one of four runs of `catch-up-full` ([800](800-the-roofline-of-a-catch-up.md)), everything was admitted about 5.5 s after the heal. The last reader finished at 8.2 s, and a local entry waited 3,031 ms. No append took over 67 ms. The load ended at 6 s.

**Cause.** It is not traced. The client repeats a read after 3 s if the replica has said that its page is delayed, and a replica answers a waiting read after 2 s. So a page or a wake-up was probably missed. Reading both ends, twice, showed no such path, and the simulated hot readers of BUG-4541 showed no such stop.
TCP's timers also come to 3 s after four tries (0.2, 0.4, 0.8 and 1.6), so read `/proc/net/netstat` beside the next runs. Smaller catch-ups on four cores had 73 probes of a closed window, and no timeout.
