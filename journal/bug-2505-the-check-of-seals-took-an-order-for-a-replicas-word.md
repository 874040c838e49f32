# BUG-2505: the check of seals took a controller's order for a replica's word

2027-01-08. Severity: test. Status: fixed.

**How it showed.** On 714deca7, seed 2530113 failed with "a sealed replica went on in an old generation".

**Cause.** The check was wrong. In one round, a head made a `Commit`. The controller, on the same node, then placed the lane anew and made a `Prefetch` order that named the new generation.
The outbox gathers by peer, so the order left first. The replica said nothing in the old generation after the new one existed.

**Fix.** The check lets such an order bind its node's replica from the next round on. No schedule changed.

**A wrong guess.** We first thought that a `Seal` had overtaken the `Commit`. But a seal flushes the outbox first.

**Test.** That seed.

**Since 2027-01-10** the controller flushes the outbox before its orders, and the check excuses nothing again: see [750](750-checks-that-were-restored.md).
