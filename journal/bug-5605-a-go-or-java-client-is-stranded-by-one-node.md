# BUG-5605: a Go or Java client is stranded by one node

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A Go or Java client that only reads never learns of new nodes. One node that refuses its token, or a gateway's JSON error, ends it.

**How to avoid it.** Make a new client.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`thin_clients/a_reader_is_stranded_once_its_nodes_are_replaced.py`](../testing/reproductions/thin_clients/a_reader_is_stranded_once_its_nodes_are_replaced.py), [`thin_clients/one_node_that_refuses_a_token_stops_a_client.py`](../testing/reproductions/thin_clients/one_node_that_refuses_a_token_stops_a_client.py), [`reports/a_gateways_json_error_ends_a_go_or_java_tail.py`](../testing/reproductions/reports/a_gateways_json_error_ends_a_go_or_java_tail.py), listed as `open`.
