# BUG-3784: a fenced writer appended again after an overrule

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of overrules, a lane lost the record of a name's second opening. The first then appended, and the second was told that its request was malformed.

**Cause.** The lane went by the newest opening that it remembered.

**Fix.** An overruled lane marks every name as interrupted, and gives the same refusal to an opening that it does not know. Only a later opening appends there.

**Rejected.** Refusing each incarnation below the overrule's time needs no pass over the names. But openers would then have to choose numbers themselves, and two could choose the same.

**Cost.** Every named writer that uses the lane must be opened again. Format 7 gains a change.

**Test.** `named_writers_must_be_opened_again_and_are_not_told_of_lost_numbers_as_committed`. Mutant 3784.
