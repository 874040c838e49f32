# BUG-4509: a lane opened on recent snapshots that lacked half of an atomic entry

2027-01-10. Severity: medium. Status: **fixed**.

All three of a lane's disks went back by 0.16 s, while the controller ran on. Its leader had not yet heard of the last commits, so the lane opened with no overrule and no gap.
Another lane had the other copy of an atomic entry, and had logged that it followed the lost record (C10). A seed of the family `overrules` found it ([760](760-seeds-that-overrule-lanes-as-they-split.md)).

A head with no intact member now asks every other node what it has heard, and waits up to 0.2 s for their answers. A new controller has always asked that. A node that is down then is not heard.

The test is `overruled_lanes::a_lane_waits_if_another_has_followed_what_its_recent_snapshots_lack`, with mutant 4509.
