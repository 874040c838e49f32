# BUG-5302: a recreated topic reuses offsets after an overrule

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** In an independent review of 0.7.0, a lane was overruled, and one of its topics was deleted and created again. The new topic gave out the old one's offsets, so a consumer that had stored one skipped records.

**Cause.** A numbering adds the lane's step to the topic's incarnation, and took both to rise. But each incarnation is on other lanes, whose steps may be lower.

**Fix.** A topic that takes a deleted one's name goes by the highest step of any lane, as a merged order does. A flag in its definition says so, since a topic that 0.7.0 recreated must keep its offsets.

| Not chosen | Why |
|---|---|
| Store the highest step as the topic is created | Each region needs its own, and the epoch lane's head may hear of an overrule late. |
| Give the incarnation a digit of its own | 1,024 incarnations of 1,024 steps pass JavaScript's 53 bits. |

**Cost.** An overrule of any lane renumbers such a topic, so consumers that store their own offsets stop there too. Groups go on. The definition gains a trailing byte.
Raises, trims, erasures, growth and quotas have no part in a numbering. A restore passes every lane's step, and a new region gets the flag with the definition. Offsets that 0.7.0 has already given twice cannot be told apart.

**Tests.** The property `an_offset_never_names_two_entries_and_only_a_deleted_topics_is_called_so`, `a_recreated_topic_from_format_8_keeps_its_own_lanes_numbering`, and mutant 5302.
