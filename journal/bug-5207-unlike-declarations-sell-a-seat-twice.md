# BUG-5207: unlike declarations sell a seat twice

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** Replicas of a state machine that declare their regions differently both update one key. So can an update that outlasts the adding of a region.

**How to avoid it.** Give every replica one declaration, even in a single region.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`sdk/mixed_declarations_sell_a_seat_twice.py`](../testing/reproductions/sdk/mixed_declarations_sell_a_seat_twice.py), [`sdk/a_paused_update_outlives_the_adding_of_a_region.py`](../testing/reproductions/sdk/a_paused_update_outlives_the_adding_of_a_region.py), listed as `open`.
