# BUG-3143: `status` was healthy while nodes refused new tokens or certificates

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test of settings revoked a token with a file that also had a mistake. Every node kept its old tokens, so none differed, `status` was healthy, and the token still appended. A refused certificate was hidden too.

**Cause.** A node only logged the refusal.

**Fix.** Its report names each file that it has refused, and `status` counts that as a problem, which no flag excuses. The reason stays in the log, since it may quote the file. A report gains one field.

**Test.** `status_is_unhealthy_while_a_node_refuses_a_new_file`, and mutant 3143.
