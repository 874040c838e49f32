# BUG-3046: `read --follow --links` exits in an outage

2027-01-09. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** `sennit read --follow --links` exits with 1 in an outage.

**How to avoid it.** Leave out `--links`, or give it `--bookmark` and run it again.

**How it showed.** An independent test of the command line killed every node under it.

**Cause, from reading.** `Printer::find_links` does not retry.

**Remedy.** No fix has been tried.

**Test.** Its scripts in [testing/reproductions](../testing/reproductions/list.txt), which are expected to fail.
