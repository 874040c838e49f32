# BUG-3004: a Python snapshot changed a state's types

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDK kept balances in a `Counter`. The live replica had 105, and a restored one 5.

**Cause.** The default encoding was checked with `!=`, and a subclass equals its base. So do two copies of a list that was shared.

**Fix.** It takes only JSON's own types, exactly, and each list or dict in one place.

**Cost.** A program whose state has a `defaultdict` or a `Counter` must give `encode` and `decode`.

**Test.** `test_json_refuses_a_state_that_it_would_change`.
