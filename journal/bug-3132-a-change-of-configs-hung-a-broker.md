# BUG-3132: one change of configs hung a broker

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** An independent test of access sent it with a token that had no grants. The port served nobody for four minutes.

**Cause.** Subtracting one list from another was quadratic, and came before every check.

**Fix.** The grant and the size are checked first, and the subtraction uses a set.

**Test.** `test_an_oversized_change_of_configs_is_refused_before_it_is_worked_out`.
