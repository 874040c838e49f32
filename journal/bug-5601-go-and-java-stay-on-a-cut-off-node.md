# BUG-5601: Go and Java stay on a cut-off node

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** Go and Java tails and members stay on a node that is cut off. `Read` and `Latest` ignore their timeout in an outage.

**How to avoid it.** Stop that node.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`thin_clients/a_tail_and_a_group_stay_on_a_cut_off_node.py`](../testing/reproductions/thin_clients/a_tail_and_a_group_stay_on_a_cut_off_node.py), [`thin_clients/a_read_ignores_its_timeout_in_an_outage.py`](../testing/reproductions/thin_clients/a_read_ignores_its_timeout_in_an_outage.py), listed as `open`.
