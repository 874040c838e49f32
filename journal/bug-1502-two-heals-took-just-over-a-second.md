# BUG-1502: two heals took just over a second

2027-01-03. Severity: low (late). Status: open.

**How it showed.** In [the audit of `f19182b`](../testing/audit/README.md#results), each run had 12 cores of an otherwise quiet machine for its twelve nodes and its clients. At some 3,700 appends a second, the first remote entry came 1.02 s after one heal of twelve.
A head had been killed in that split, and was restarted at the heal. With TLS, it came 1.10 s after one heal of sixteen, which ended a split of 12 s. One second is promised. Under a light load, the slowest of 44 took 0.62 s. On a busy machine, 4 of 60 took up to 1.09 s, each as a node froze or restarted.

**The cause** was not traced. The runs may have been short of processor time.

**The test.** We cannot make those runs miss every time. But seed 75012873 misses the second as a node loses power at the heal, which may or may not have the same cause (`open_bug_a_heal_takes_under_a_second_whichever_node_fails_then`).

**What is left.** All of it. It was measured after the last change to the code.
