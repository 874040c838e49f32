# BUG-4506: an overruled epoch lane admitted anew what it had lost

2027-01-10. Severity: high. Status: **fixed**.

The epoch lane takes back lost admissions from the other lanes, but only if their epoch is beyond its own. It asked them at its next period, and began to open epochs at once.
So it could admit the same remote entries in other steps (E1). Lanes that had more admissions than it then entered no epoch again, and the region's entries stopped reaching the others.
With as many, two lanes would have differed on the region's order. It needs several regions, and no split. A seed of the family `overrules` found it ([760](760-seeds-that-overrule-lanes-as-they-split.md)).

The lane now opens no epoch until every other has answered (K6), and a lane answers only once it can give its clock too.

The test is `overruled_admissions::an_epoch_lane_takes_back_its_admissions_before_it_makes_any`, with mutant 4506.
