# BUG-4104: an HTTP append could precede what its caller had read

2027-01-10. Severity: critical (an effect before its cause). Status: **fixed**.

**How it showed.** A caller read an order through one node, and appended its payment through another with no `context`. The payment got the lower stamp, so a replay of both shards gave it first.
The manual warned of it, but the default was the unsafe one.

**The cause.** Each request has a session of its own, and each lane a clock of its own. Nothing told the second node's client how far the order's lane had got.

**The fix.** An append, a batch or a group's result with no `context` first passes the barrier of entry 237, as Kafka's records do. It begins once the body is in.
A request with a context skips it, so that is also the way to save the round trip, and no new option is needed. A read in another region still needs its context.

**The price.** One round trip among the region's nodes, which concurrent requests of one token share. If a lane is down, the barrier has a new epoch opened instead.
So with the epoch lane and another both down, such an append is refused even if its own lane is up.

**The test.** `an_append_with_no_context_follows_what_was_read_through_another_node`, and planted 4104.
Two earlier tests passed without the fix, since lanes' clocks follow time: plain batches, and then 262,144 entries in runs, which took longer to commit than the 16 ms that they gained.
The test now gets its lead from a guard's bookmark, which a head trusts for a second.
