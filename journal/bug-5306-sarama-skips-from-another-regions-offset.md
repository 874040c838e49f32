# BUG-5306: sarama skips from another region's offset

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A sarama consumer that stores its own offsets jumps to the end if its offset is of another numbering, or is 0 in a second region.

**How to avoid it.** Let the group keep the offsets.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`outside/a_sarama_group_skips_from_another_regions_offset.py`](../testing/reproductions/outside/a_sarama_group_skips_from_another_regions_offset.py), listed as `open`.
