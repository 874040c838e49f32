# BUG-3134: unread HTTP errors exhausted a node's memory

2027-01-09. Severity: high. Status: **partly fixed**.

**Kind.** Hostile tokens.

**What happens.** HTTP's lists of topics are not counted against a node's memory while they go unread. With thousands of topics and connections, they could take gigabytes. It has no test.

**How to avoid it.** Give tokens only to programs that you trust.

**How it showed.** An independent test of access sent bad batches of 16 MB, and left their errors of 112 MB unread.

**Cause.** The parser quoted its input, and no permit counts an error.

**Fix.** A message keeps its first and last 2 KiB. The lists of topics and groups, and the console's answers, are still not counted.

**Test.** `a_refusal_does_not_quote_a_whole_body`.
