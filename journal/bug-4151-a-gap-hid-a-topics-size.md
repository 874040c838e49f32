# BUG-4151: a gap hid a topic's size

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** After an overrule under load, `sennit topic describe` said that a topic's size was unknown, and blamed the token or a lane. Python's `topic_size` raised `Damaged`. The topic's metrics take the same call.
A gap is permanent, so a topic that keeps its entries would have stayed so.

**Cause.** The mean size of an entry is estimated from the first thousand, and any error but a trim failed the estimate. Since [BUG-4060](bug-4060-an-overrule-left-half-an-atomic-entry.md), an overrule can put a gap among those.

**Fix.** The sample ends at a gap. If no entry comes before it, the estimate of bytes is zero in a small topic. The counts are exact either way, and take each gap for an entry.

**Test.** `a_topic_with_a_gap_still_has_a_size`, in `overruled_lanes.rs`.
