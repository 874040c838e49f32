# BUG-3501: one token's producer id weakened the checks of every other token's

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** A review found it by reading, and a unit test confirmed it.

**Cause.** A producer whose id is no higher than any forgotten one may begin at any number. A lane kept one such id for all tokens, and the SDK's callers choose their own. Once a very high one was swept, every new producer could begin after a gap.

**Fix.** A lane keeps the highest swept id of each token. What an older release had swept still counts for all.

**Cost.** Format 7 gains a field, with 16 bytes for each such token.

**Test.** `one_tokens_forgotten_producer_excuses_no_gap_of_anothers`.
