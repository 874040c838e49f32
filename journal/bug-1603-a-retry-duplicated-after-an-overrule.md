# BUG-1603: a retry under a dated key was appended again after an overrule

2027-01-08. Severity: high (a wrong answer). Status: **fixed**.

**The cause.** A key lives in the lane that its hash chooses. If that lane lost its disks and was overruled, the entry survived on its own lane, and the retry looked new.

**The fix.** An overruled head logs `DoubtKeys`, and unknown keys wait. Once every other lane serves, it counts all keys up to their newest clock as forgotten (D5). The retry is then "too old", and new keys work.
See [journal/222](222-finishing-the-fixes-of-lasting-stalls.md).

**The tests.** `a_retry_under_a_dated_key_is_not_appended_again_after_an_overrule` and `nor_is_it_if_the_entrys_lane_was_down_at_the_overrule`, with mutants 1671 and 1672.
