# BUG-5906: a second `process` ignores its backlog

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of the Rust SDK and the Python package suspected it, and it repeated on 0.7.0. A member that does not follow had been processed to its end. Later calls of `process` returned at once, whatever had been appended since.

**Cause.** The member kept its ended reader. `process` rewinds first, but that dropped the reader only if there was uncommitted work.

**Fix.** `rewind` also drops a reader whose end the application has been told of, so the next read finds the present end. Dropping any ended reader would keep one `process` from ever ending under steady load. Iteration alone still stays ended. The new reader starts from the stored place as after any rewind, so raises, trims, erasures and the rest meet nothing new.

**Test.** `test_each_call_of_process_goes_on_to_the_present_end` in Python's `test_groups.py`.
