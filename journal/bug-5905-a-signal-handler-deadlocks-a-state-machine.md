# BUG-5905: a signal handler deadlocks a Python state machine

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of the Rust SDK and the Python package had a handler of SIGTERM save a snapshot while the main loop was in `follow()`. The call neither returned nor failed.

**Cause.** Python runs a handler inside the blocked call, whose future holds the machine's lock. It lets go only when it is polled, which only that thread does.

**Fix.** While a handler's own call waits, it also polls the calls that its thread was interrupted in, other than reads (BUG-5912), and keeps their outputs for them. That covers every lock and queue, the session's of BUG-5901 among them. A refusal would have left no way to save on SIGTERM but a flag. Nothing changes between the client and the cluster.

**Cost.** The interrupted call can finish during a handler that calls the SDK. If the handler then raises, that is as if the signal had come just after the call.

**Test.** `test_sharing.py`, and [`sdk/a_signal_handler_deadlocks_a_state_machine.py`](../testing/reproductions/sdk/a_signal_handler_deadlocks_a_state_machine.py).
