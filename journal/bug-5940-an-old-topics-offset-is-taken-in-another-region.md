# BUG-5940: an old topic's offset is taken in another region

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** In a topic that 0.6.0 or earlier made, offsets begin at 0 in every region. A consumer that stores its own offsets and moves to another region skips or repeats records, with no error.

**How to avoid it.** Let a group keep the offsets, or move such consumers to a new topic.

**How it showed.** A review of the manual, which stated it as behaviour.

**Cause.** BUG-4000's fix numbers regions apart only in new topics, since consumers hold the old ones' offsets ([600](600-numberings-of-offsets.md)).

**Remedy.** Not tried. Old topics could be renumbered on the operator's word, as an overrule does, with a warning in `status` until then.

**Test.** `upgrades/an_old_topics_offset_skips_in_another_region.py`, listed as `open`.
