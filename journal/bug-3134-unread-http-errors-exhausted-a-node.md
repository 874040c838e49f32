# BUG-3134: unread HTTP errors exhausted a node's memory

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** An independent test of access sent bad batches of 16 MB, and left their errors of 112 MB unread.

**Cause.** The parser quoted its input, and no permit counts an error.

**Fix.** A message keeps its first and last 2 KiB. Lists, descriptions, metrics and the console's answers were not counted either. Now any answer to a GET that is over 256 KiB holds a permit until it is sent.

**Cost.** A token that has filled a node's memory for bodies gets 429 for such an answer.

**Test.** `a_refusal_does_not_quote_a_whole_body` and `pages_that_are_never_taken_are_counted_and_give_way`.
