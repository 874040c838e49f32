# BUG-5904: a thawed process makes keys that are too old

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of the Rust SDK and the Python package froze a Python worker past the window. Its next new key failed as unknown on every attempt, though nothing was ever appended.

**Cause.** A key is dated with the last stamp that the client heard of, however long ago.

**Fix.** The client notices a gap of 2 s in its own running, by the wall clock (`client/src/freezes.rs`). The next `new_key` blocks until the epoch lane has given its clock. A pong would not do, since those in the sockets are as old as the freeze. The date is still a stamp that a node has shown, so raises, growth, restores and the rest treat the key as before.

On a runtime of one thread nothing would carry that request, so a thread and a client of their own fetch the clock. HTTP's `POST /v1/keys` awaits it, since its thread has other callers.
Making `new_key` async would break every program that uses keys. A date that is guessed from the elapsed time could lie ahead of the region's clock, and every attempt must be stamped above its key's date.

**Cost.** One round trip after a freeze, during which an asyncio loop is blocked too. On a runtime of one thread it is a new connection to each node. Python's other threads go on, since every `new_key` releases the GIL. In an outage that one call waits 5 s, and then goes by the old stamp.

**Test.** `test_sharing.py` for the GIL, [`sdk/a_thawed_process_makes_keys_that_are_too_old.py`](../testing/reproductions/sdk/a_thawed_process_makes_keys_that_are_too_old.py), and [`sdk/a_thawed_runtime_of_one_thread_makes_old_keys.py`](../testing/reproductions/sdk/a_thawed_runtime_of_one_thread_makes_old_keys.py).
