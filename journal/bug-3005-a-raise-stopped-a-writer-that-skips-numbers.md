# BUG-3005: a raise stopped a named writer that passes over numbers

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** An independent test of the SDK raised a topic under a pipelining writer that skipped every tenth number. Its appends were refused as malformed.

**Cause.** An entry that is placed again comes after later numbers were skipped, so it was given a gap even if it followed its predecessor directly. That gap ended before it began.

**Fix.** An empty gap is not sent.

**Test.** `a_writer_that_passes_over_numbers_goes_on_through_a_raise`.
