# BUG-351: a dead client's append was made 10 s after its death

2027-01-02. Severity: high (wrong answer). Status: fixed.

**How it showed.** In the simulator, a guarded append waited for a tag that a stuck atomic append had locked. Its client was killed. Ten seconds later the
lock was released, and the entry was appended, against promise 7.

**Cause.** A head gave the attempt up every 0.4 s, and began another without looking at the append's age. Nothing bounded one attempt's age either: each lane
with a tag, and each new head of a participant, got the whole timeout. So twelve slow lanes also decided an append over 2 s after its client had died.

**Fix.** An append that is over a second old begins no new attempt, and its client is told to retry. An undecided attempt is dropped once its client's
connection has been silent for 1.5 s. A living client pings every second, so its attempts may still take as long as slow disks need ([BUG-365](bug-365-timeouts-ignored-failure-timeout.md)).

**Tests.** `a_dead_clients_guarded_append_is_not_appended_ten_seconds_later` and `a_dead_clients_append_is_not_decided_late_by_many_slow_lanes`, in
`testing/sim/tests/sim/timeouts.rs`, and mutants 551.

**Cost.** One lookup in a hash map for each request. It has not been measured.

**What is left.** An append that was decided in time is committed when its lanes can commit, which in a failover may be later. Over HTTP the client is the
node's own, which outlives the caller.

**Review.** An independent review paused living clients for 1.4 to 2.2 s in the middle of tagged appends to five lanes, on slow disks and across restarts, in 40 seeds. Each append succeeded, once.
By reading, an attempt that is given up is answered with "retry", never with a refusal, and its coordinator can no longer decide it. The fix held.
