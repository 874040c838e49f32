# BUG-2180: a shared state machine showed a state that was half restored

2027-01-08. Severity: medium. Status: fixed. It was never released.

**How it showed.** By reading, and then in a script. A task waits for a read to the end, and looks at the state when it next runs. In between, one call could fail, and another could restore an old snapshot and be dropped or time out.
`catch_up` then showed 1 of 100 acknowledged entries. An update's guard would have stopped its append, but not a refusal by `decide`.

**Fix.** A state that has been restored is shown only once it has been read to the end.

**Test.** `a_slow_task_is_not_shown_a_state_that_another_has_half_restored`.
