# BUG-5907: a stale number does not stop a named writer

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of the Rust SDK and the Python package suspected it, and it repeated on 0.7.0. A writer appended number 2, was refused number 1, and then appended number 3. The documents say that after one append fails, all later ones do.

**Cause.** `StaleNumber` was the one refusal that did not go through `refuse`.

**Fix.** It stops the writer, as the others do. What was queued before it goes ahead.

**Cost.** A program that submitted every number again, and ignored `StaleNumber`, must ask `was_committed` first, as the documents say.

**Test.** `a_named_writer_learns_what_was_committed` in the client's `appends.rs`. It used to go on with the stopped writer, and now makes its later checks with a new opening.
