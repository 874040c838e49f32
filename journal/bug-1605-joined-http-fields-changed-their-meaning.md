# BUG-1605: two `Sennit-Header` lines that a client had joined were stored as one header

2027-01-08. Severity: high (wrong answer). Status: **fixed**.

**How it showed.** JavaScript's `fetch` joins the lines of a field with commas, as RFC 9110 allows. The node answered 200, and stored `{"tenant": "acme, kind=refund"}`.
Of two `Idempotency-Key`, `Authorization` or `Last-Event-ID` lines it took the first, and of the same two joined it took the whole.

**The fix.** The node joins every repeated field before anything reads it. `Sennit-Header` is a list. A value with a comma goes in the new parameter `header`,
of appends and of commits. Quoted strings were the other choice, but they would have stripped the quotes from values such as an ETag, in silence.
A field that has one value is refused with two.

**The tests.** `an_entrys_headers_are_the_same_on_one_line_as_on_several` and `a_field_that_has_one_value_is_refused_with_two`.
