# BUG-5305: a move to a lower numbering corrupts state stores

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** After a move to a region with a lower numbering, Kafka Streams counts on from a stale store, and Quix Streams loses its state.

**How to avoid it.** Wipe Streams' state folder before a move. Do not move a Quix program.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`outside/a_streams_program_keeps_a_stale_store_in_an_earlier_region.py`](../testing/reproductions/outside/a_streams_program_keeps_a_stale_store_in_an_earlier_region.py), [`outside/quix_streams_loses_its_state_in_an_earlier_region.py`](../testing/reproductions/outside/quix_streams_loses_its_state_in_an_earlier_region.py), listed as `open`.
