# BUG-5306: sarama skips from another region's offset

2027-01-10. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** A sarama consumer that stores its own offsets skips records in silence if its offset is of a higher numbering, as after a move to an earlier region, or is of a lower one on a partition that has been trimmed.

**How to avoid it.** Set `Consumer.Group.ResetInvalidOffsets = false`, or commit to a group instead.

**How it showed.** An independent test with real frameworks gave sarama an offset of another region, and then 0 in a second region. Each time it went to the end.

**Cause.** sarama holds a start against the two answers of `ListOffsets`, and sends no fetch if it is outside them. So no broker ever sees the offset.

**Fix, in part.** A client that names itself `sarama` in `ApiVersions` is told that the earliest offset is 0, while the partition has lost no record. That stands for the same place. It then fetches from 0, or is refused a lower numbering's offset.

**Why no broker can fix a higher offset.** In sarama 1.62, `chooseStartingOffset` asks for the end and then the earliest offset, and fails if the stored offset is not between them. The group's claim then asks for both again, and fetches from the end.

1. None of those requests has the stored offset. They are the same, byte for byte, for a consumer whose offset a trim has overtaken, which must be allowed to reset, and for a program that looks at the range and then follows the end. So no refusal can pick this consumer out.
2. So the offset must be found in range, and east's end must be at least far's offset.
3. The same must hold for the other way round, so every region must give one end, above all real offsets.
4. But every new consumer starts from that end by default, and `parseRecords` drops each record below its start. It would get nothing, ever, unless the records had offsets above that end. Those are stored in turn, and step 2 applies to them.

**A lower offset on a trimmed partition** could be brought to a fetch by an earliest offset of 0. But an overtaken consumer would then seem in range too, and sarama does not reset after a fetch's error. To serve it from the oldest record would hide the trim from a program that had asked to be told. That was not built.

**Cost.** A monitor that is built on sarama shows 0 as the oldest offset of such a partition, and so too high a count of records, outside the first region. Nothing is stored.

**Tests.** `test_sarama_is_told_that_a_whole_partition_begins_at_0`, and `outside/a_sarama_group_skips_from_another_regions_offset.py`, which is listed as `open` with `downward`.

**Review.** An independent test found that goka never finished loading an empty table that began at 0. An empty partition now has its true earliest offset.

That test also found that sarama, told 0 for a recreated topic, took a deleted one's offset to be in range, and rejoined for ever. The first change for that brought the skip back, which is BUG-6102.
