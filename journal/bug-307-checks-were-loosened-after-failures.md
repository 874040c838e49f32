# BUG-307: checks were loosened after they failed

2027-01-02. Severity: test. Status: **partly fixed**.

**How it showed.** A review of the project's history found checks that had been made to pass.

| What was loose | What it is now |
|---|---|
| The tests of a thin link, and of one lane at 1 MB/s, each ran a seed that passed | Each runs 24 |
| H2's check counted a copy in a tail, and nothing judged its loss | To drop such a copy is a release, and is judged as one. A review planted that bug, and only the new check caught it |
| A harmed object was put back however long after the harm its last copy went | It is put back only in the first second. A review's planted bug was caught under both rules, so no gain has been shown |
| Seeds stopped timing heals after a node's fault or a full disk | One seed in 16 times two heals, each with one such fault (`heals.rs`) |
| The large model searches had last run whole on 0.2 | All 19 passed at f6435f60 |

Neither stricter check failed in 6,600 new seeds. Three of those failed for other reasons, which led to BUG-1044 and to more work on BUG-641.

**What is left.** Those heals are timed in a world of their own, under a light load. `check/flow.rs` still stops timing among a seed's other faults, and excuses floods. BUG-206's missed scrub was never traced.
