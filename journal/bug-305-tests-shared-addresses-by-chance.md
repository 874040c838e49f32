# BUG-305: tests shared addresses and ports by chance

2027-01-02. Severity: test. Status: fixed, but for the failures under extreme load below.

**How it showed.** The two tests of the operator's recipes each drew one of 255 loopback networks, and both failed if they drew the same. By reading, `test_tokens.py` and `a_dead_node_refuses_connections…` each released a port and bound it later.

**Cause.** Nothing reserved an address between choosing it and using it.

**Fix.** A test of recipes leases its network, by holding a UDP socket in it. The other two keep their port bound, on a socket that does not listen. No assertion changed.

**Test.** `tests_that_run_at_once_never_share_a_network` takes 100 networks. Drawn at random, as before, that many would all differ less than once in a billion runs.

**What is left.** At a load average of 250, `recipes.toml`, `s3_that_dies…`, `the_default_cluster…` and `a_damaged_entry_is_repaired…` have each failed. [BUG-304](bug-304-a-starved-proxy-ran-out-of-files.md) may explain that, but it has not been shown.

**Review.** An independent review found the three tests as strict. That of a dead node now begins with a node that has never listened, and still requires a refusal and then a connection.
