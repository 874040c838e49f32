# BUG-5107: an erasure misreports what it took

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** Independent tests found two misleading answers of `sennit erase`. It listed no copy of an atomic entry whose erased copy had expired, or was in an earlier topic of the name. And `--topic a,b` said only "the token does not grant this", though it had erased `a`.

**Cause.** The search for copies read from `remains`, which passes what is gone in silence. Each name was an order of its own.

**Fix.** The search reads from the beginning, and if that is trimmed it reads what remains, and says that other copies are unknown. It says so too if the name had an earlier topic. All the names go in one order, which a node checks whole.

**With other events.** An order of over 1,024 topics, counting deleted ones, still goes in parts. Nothing stored changes.

**Cost.** `Copies` has a new field, `lacks_shards`.

**Test.** `copies_are_said_to_be_unknown_if_entries_cannot_be_read` in [`erasure.rs`](../testing/sim/tests/sim/erasure.rs), and `no_file_has_an_erased_entry` among the process tests.
Also [`keeping/an_erasure_does_not_name_an_atomic_copy.py`](../testing/reproductions/keeping/an_erasure_does_not_name_an_atomic_copy.py), [`limits/a_refused_erasure_has_erased_a_topic.py`](../testing/reproductions/limits/a_refused_erasure_has_erased_a_topic.py).
