# BUG-3980: the pacer stayed at its least rate

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** Under `SENNIT_SIM_SALT=2154`, `a_reader_on_a_slow_link_is_not_sent_its_backlog_again_and_again` got 940 of 1,200 entries in time. One node sent 1 MiB/s for the whole replay, with no queue. It has not been tried on real processes.

**Cause.** When a long queue ends, the pacer takes what was delivered during it for the link's limit. A replay's bytes count only once the reader confirms them, so that was zero. The rate recovers by multiples of the limit, so it never rose while the work went on. Repairs, uploads and catch-ups share that rate.

**Fix.** If nothing was delivered, the limit stays as the cut left it.

**Test.** `the_rate_recovers_from_a_long_queue_that_ended_before_any_delivery`, which failed without the fix.
