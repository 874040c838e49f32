# BUG-3152: a batch and a single append could share an idempotency key

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** A review of the manual's limits counted it as a bug.

**Cause.** The kind of call is part of the id under which a lane stores a key.

**Fix.** One lane decides both kinds. If it lacks a key, it looks for the other kind's id too, and answers "key reused". An atomic append looks again when it is decided, so of two that race only one wins.

**Other ways.** One id for both kinds would lose the keys that an older release had stored.

**Cost.** Another hash and lookup each time that a head looks for a new key. A program that used one key for both calls on purpose now gets an error.

**Test.** `a_batch_and_a_single_append_cannot_share_a_key`, and mutant 3152.
