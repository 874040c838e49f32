# BUG-4507: an overruled lane never copied what its region had admitted

2027-01-10. Severity: medium. Status: **fixed**.

A member that lacks admitted records takes them from a neighbour, and leaps to the last admitted epoch. After an overrule, one neighbour had more than the gateway and still ended before that epoch.
It sent nothing, and stayed the best source for ever, so the region admitted no more of that origin. It needs no split. A seed of the family `overrules` found it ([760](760-seeds-that-overrule-lanes-as-they-split.md)).

A gateway that gets nothing for a second from such a neighbour now asks the other regions for four seconds. The range map could not decide that, since it is a second old, and a healthy failover would then lose its leap.

The test is `overruled_admissions::a_lane_whose_members_all_lack_admitted_entries_gets_them_from_their_origin`, with mutant 4507.
