# BUG-5905: a signal handler deadlocks a Python state machine

2027-01-10. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A signal handler that calls a state machine hangs, if its thread was waiting on that machine.

**How to avoid it.** Set a flag or raise in the handler, and call the machine from the main loop.

**How it showed.** An independent test of the Rust SDK and the Python package showed it on real processes. The script's first lines give the promise and the cause.

**Test.** [`sdk/a_signal_handler_deadlocks_a_state_machine.py`](../testing/reproductions/sdk/a_signal_handler_deadlocks_a_state_machine.py), listed as `open`.
