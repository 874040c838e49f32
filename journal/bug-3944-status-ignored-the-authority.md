# BUG-3944: `status` was healthy while nodes trusted different authorities

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of installing, renewals and `status` left one region out of the restarts in an authority's renewal. `status` was healthy, and a cut of 1 s then split the regions for good. A node that missed the last restart also went on trusting the dropped authority, unnoticed.

**Cause.** A node reads its authorities only as it starts, and did not report them.

**Fix.** It reports their count and a checksum of their keys, which are compared like the rest of its files. `--excuse-differing-files` covers the rolling restart. If no node at all has restarted, they agree, and nothing is said.

**Cost.** Regions whose authority files have different certificates are no longer healthy.

**Test.** `runbooks/status_ignores_the_authority.py`, in `testing/reproductions`, which was seen to fail without the fix.
