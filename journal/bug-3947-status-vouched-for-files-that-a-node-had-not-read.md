# BUG-3947: `status` was healthy before a node had read its new files

2027-01-09. Severity: low. Status: fixed.

**How it showed.** An independent test of installing, renewals and `status` ran the recipe's `status --wait 60` just after installing a bad certificate. It passed, and the node refused the file a moment later.

**Cause.** A node looks at its files twice a second, and believes a certificate's mistake at the second look. Its report said nothing meanwhile.

**Fix.** A node reports whether its tokens, certificate or key have been modified since it last judged them. `status` waits for that as it does for a lane that is moving.

**Cost.** Each report takes three `stat` calls, and `status` can take a second longer just after an install.

**Test.** `runbooks/status_is_healthy_before_a_node_has_read_its_files.py`, in `testing/reproductions`, which was seen to fail without the fix.
