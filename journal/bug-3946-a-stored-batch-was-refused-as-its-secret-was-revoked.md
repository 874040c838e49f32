# BUG-3946: a stored Kafka batch was refused for good as its secret was revoked

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of installing, renewals and `status` revoked a producer's old secret node by node. The retry of a stored batch got `TOPIC_AUTHORIZATION_FAILED`, so a program that sent it again with the new secret would double it.

**Cause.** The broker checked a token before it began a request, and not before it answered. Once no node accepted the token, what was waiting was refused as forbidden.

**Fix.** A broker sends no answer of any kind once the token is revoked. It closes the connection, which leaves the outcome unknown, as [SECURITY.md](../docs/SECURITY.md) says.

**Cost.** Each answer takes one more lookup of its token.

**Test.** `runbooks/a_stored_batch_is_refused_as_its_secret_is_revoked.py`, in `testing/reproductions`, which was seen to fail without the fix.
