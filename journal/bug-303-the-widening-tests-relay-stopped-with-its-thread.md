# BUG-303: the widening tests' relay stopped whenever the test's thread was busy

2027-01-02. Severity: test. Status: fixed, but for a stall of the whole process. Code: `crates/node/tests/node/relay.rs`.

**How it showed.** `a_slow_link_between_regions_widens_and_survives_losing_one_connection` failed now and then on a busy machine, at the assertion that no busy connection had closed.

**Cause.** The test was wrong. Its relay ran on the test's only thread, which also makes and compares megabytes of entries. When that took over a second, the link carried nothing, and the node rightly dropped it.

**Fix.** The relay has a thread of its own. No assertion, limit or workload changed.

**Test.** `a_relay_carries_while_the_tests_own_thread_is_busy` fails without the fix.

| Case | Failures before | Failures after |
|---|--:|--:|
| The test's thread sleeps for 1.5 s | 1 of 1 | 0 of 1 |
| 32 copies at once, on two cores | 4 of 96 | 0 of 96 |
| 160 widening tests at once, on two cores | 6 of 120 | 7 of 120, and 3 of 120 |

**What is left.** The last row. If the relay's own thread or a node gets no processor for a second, the link is still dropped, as it should be, and the test fails.

**Review.** An independent review compared the tests before and after. Only the relay's thread differs, so they are as strict.
