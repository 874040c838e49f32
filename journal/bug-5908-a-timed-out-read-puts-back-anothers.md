# BUG-5908: a Python read that timed out puts back another thread's

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of the Rust SDK and the Python package suspected it. It repeated on 0.7.0 with the steps of two threads taken in turn: one thread's `batch` times out, another reads an entry, and the first puts back. The entry came twice.

**Cause.** `put_back` undid the last read, whoever had made it. The timeout frees the reader before Python gets to call it.

**Fix.** A reader and a member number their reads, and only the last can be put back.

**Test.** `test_a_read_that_timed_out_does_not_put_back_a_later_one` in Python's `test_sharing.py`.
