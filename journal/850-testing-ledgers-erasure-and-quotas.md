# An independent test of ledgers over HTTP, erasure, compressed fetches and quotas

2027-01-10. Status: a review. Code: `testing/reproductions/ledgers`.

Each script records what its clients send and are told, on real processes that are killed, paused, wiped and cut off, and then checks that against the log.
It found [BUG-4610](bug-4610-a-new-numbered-key-was-too-old.md).
