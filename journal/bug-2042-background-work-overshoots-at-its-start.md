# BUG-2042: only its window holds background work back as it starts

2027-01-08. Severity: low. Status: open. It is a regression since 0.4.0.

**Kind.** Slow heals.

**What happens.** Background work starts at full speed. On a slow link with one queue for all connections, appends wait behind its first window.

**How to avoid it.** Use fair queueing on such a link, such as `fq_codel`.

**How it showed.** The two `open_bug_` tests in `flow/pacer.rs` run a sender with no window through one queue. They allow 5 to 80 ms of queue after the first two seconds.
Since the pacer [starts at 4 GiB a second](290-a-backlog-starts-at-full-speed.md), they find 4.4 s on a link of 30 MB/s. Real senders have windows. With one of half a second, that model still has up to 212 ms.
`replays_take_what_appends_leave_of_a_link` failed too, with an append p90 of 26 ms against a limit of 20. It has passed since [the pacer's estimate of jitter changed](451-what-new-schedules-showed-of-catch-ups.md).

**What is left.** In the model, a first rate of 32 MiB a second, a cut at one reading and at most 10% of headroom keep that link's queue within the limits. But that needs a slow start for faster links, which gives up the start at full speed. It was not tried in the simulator.
