# BUG-1502: two heals took just over a second

2027-01-03. Severity: low (late). Status: fixed.

**How it showed.** In [the audit of `f19182b`](audits-before-0.5.md), each run had 12 cores of an otherwise quiet machine for its twelve nodes and its clients. At some 3,700 appends a second, the first remote entry came 1.02 s after one heal of twelve.
A head had been killed in that split, and was restarted at the heal. With TLS, it came 1.10 s after one heal of sixteen, which ended a split of 12 s. One second is promised. Under a light load, the slowest of 44 took 0.62 s. On a busy machine, 4 of 60 took up to 1.09 s, each as a node froze or restarted.

**The cause** in those runs was not traced. They may have been short of processor time.

**One cause, in the simulator.** In seed 75028585, far healed at 7.722 s, and far-4 lost power at 7.807. A lane had left far-4 earlier. At 8.052 a member of that lane sent central's gateway
to far-4 for the backlog. Far's controller replaced the dead node at 8.139, but the gateway had asked it by then. It waited out `SOURCE_PROBE_DELAY`, and then spent one round trip on a probe and another on a pull.
The first entry had not come 1.015 s after the fault.

**The test.** `a_heal_takes_under_a_second_whichever_node_fails_then` moves a lane in a split, and cuts the power of each node at six moments of the heal. Under each of six salts, one of its first three seeds took 1.03 to 1.45 s.

**What was left.** All of it. A gateway learns that a holder is dead only from its own timeout.

**The rest, 2027-01-08.** A gateway now knows from its pings which nodes are alive and hold its next record, so it is never sent to a dead one. That mends the cause that the simulator showed. The audit's runs were not repeated ([292](292-one-table-of-paths.md)).
