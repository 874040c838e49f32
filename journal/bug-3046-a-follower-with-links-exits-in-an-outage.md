# BUG-3046: `read --follow --links` exits in an outage

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** An independent test of the command line killed every node under it, and it exited with 1.

**Cause.** `Printer::find_links` did not retry.

**Fix.** A follower asks again for as long as that may help. It finds a whole batch's links before it prints any, so that Ctrl-C during the wait leaves its bookmark exact.

**Cost.** The first line of a batch comes later.

**Test.** `a_follower_with_links_waits_out_an_outage`.
