# BUG-4100: a user's header was acknowledged, and then missing from reads

2027-01-10. Severity: critical (a wrong answer). Status: **fixed**.

**How it showed.** An entry with the header `sennit.update: @ann` was acknowledged, natively and through Kafka's port. No reader got the header.

**The cause.** Lists of headers leave out those that the SDK adds (BUG-1760), and knew them only by their names and values. Nothing kept an application from using those.
Such a header was also free of the limit on size, and `commit_with` and `update` replaced it in silence.

**The fix.** Every name that begins with `sennit.` is refused, in `check_header_name`, which every interface reaches as it encodes an entry. The SDK adds its own header after that check.
Reads have not changed, so what is stored reads as it did.

**What was not chosen.** Refusing only the values that are hidden would make an append fail by its data. Refusing only the two names would break programs again with each new header.
Nodes do not check: the SDK's own headers come from clients, so a node cannot tell them apart.

**The test.** `a_header_with_a_reserved_name_is_refused`.
