# BUG-3903: a broker cannot always tell where an overrule's hole begins

2027-01-09. Severity: low. Status: **fixed**.

**What happened.** A Kafka consumer whose offset is from before an overrule may not be told that records after the overrule have been trimmed. If every copy of the first such record is damaged, the partition's earlier records get higher offsets. Consumers may repeat them, and find those offsets out of range if the damage is mended. With `auto.offset.reset=latest`, they then skip intact records.

**How it showed.** In an independent test of [BUG-3782](bug-3782-kafka-consumers-skipped-records-after-an-overrule.md)'s fix, a consumer at the old offset 51 passed 40 trimmed records with no error. Another took an offset while a record was damaged, and skipped intact ones once the disks were mended.

**Cause.** A hole's offset is counted from the partition's first record after it. If that is gone, the broker puts the hole before the oldest record.

**Fix.** The hole is deleted. An overrule begins [a new numbering](600-numberings-of-offsets.md), which depends on no record.

**What 0.6.0 tried.** An offset near a hole's end is taken for one of such a broker's, so a commit of it is answered rightly, and a fetch from it is out of range. The first try served the right records under their own, lower offsets, and librdkafka dropped them.

**Why that was not enough.** To call the old offset out of range would send consumers with `auto.offset.reset=latest` past intact records, since a lane that has trimmed very many shards may wrongly say that the record is gone. To refuse at damage would close the whole partition for good. The lane could log every shard's count with the overrule, which was not tried.

**Tests.** `restores/damage_behind_a_hole_renumbers_intact_records.py --offsets` and `restores/a_fetch_from_a_hole_passes_a_trim_in_silence.py`, which both failed on 0.6.0. The second now takes `POLICY_VIOLATION` for being told.
