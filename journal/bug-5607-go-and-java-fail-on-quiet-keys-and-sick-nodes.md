# BUG-5607: Go and Java fail on quiet keys and sick nodes

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** In Go and Java, a tail of a quiet key fails as trimmed, a cut-off node hands out expired keys, and a frozen node holds a member for 30 s.

**How to avoid it.** Stop the sick node, and open the tail again.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`thin_clients/a_tail_of_a_quiet_key_fails_as_trimmed.py`](../testing/reproductions/thin_clients/a_tail_of_a_quiet_key_fails_as_trimmed.py), [`thin_clients/a_cut_off_node_gives_keys_that_fail_everywhere.py`](../testing/reproductions/thin_clients/a_cut_off_node_gives_keys_that_fail_everywhere.py), [`thin_clients/a_frozen_node_holds_a_member_for_30_s.py`](../testing/reproductions/thin_clients/a_frozen_node_holds_a_member_for_30_s.py), listed as `open`.
