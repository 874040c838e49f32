# BUG-5206: a guarded append precedes what its bookmark read

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A guarded append can come before what its own bookmark read, if that read was in another region.

**How to avoid it.** Pass the reader's context too.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/a_guarded_append_precedes_what_its_bookmark_read.py`](../testing/reproductions/sdk/a_guarded_append_precedes_what_its_bookmark_read.py), listed as `open`.
