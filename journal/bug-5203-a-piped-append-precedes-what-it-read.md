# BUG-5203: a piped append precedes what it read

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** If the output of `sennit tail` is piped to `sennit append`, an effect can come before its cause.

**How to avoid it.** Give both commands one `--context`.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`plain/a_piped_append_precedes_what_it_read.py`](../testing/reproductions/plain/a_piped_append_precedes_what_it_read.py), listed as `open`.
