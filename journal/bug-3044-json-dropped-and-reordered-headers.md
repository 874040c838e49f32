# BUG-3044: JSON dropped and reordered headers

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of HTTP exported and imported an entry, whose headers came back sorted. An entry with both `headers` and `raw_headers` was acknowledged without the former.

**Cause.** `raw_headers` was printed only if `headers` lacked some, and on input it replaced `headers` unchecked.

**Fix.** It is printed whenever `headers` does not show them all in their order. Input whose `headers` says more than its `raw_headers` is refused.

**Test.** `a_header_that_the_raw_ones_lack_is_not_dropped`, and its script in `testing/reproductions`.
