# BUG-5911: a lost number that is given to another shard seems committed

2027-01-10. Severity: medium. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A named writer gives a lost number to another shard than it first had. That append may be refused as `StaleNumber`, and `was_committed` with the new shard then says true, though the entry is in no shard.

**How to avoid it.** Repeat a number with the shards that it was first given, or give the entry a new number.

**How it showed.** An independent test of the Rust SDK and the Python package suspected it, and a new opening that cuts off a pipeline to three lanes repeats it.

**Cause.** A lane stores how far a writer has got, and the gaps that the writer told it of. It does not know which of the numbers below that went to other lanes.

**What was considered.** The writer could take the number, and tell the new lane of a gap first. But a program can note the new shard and die before anything is sent, and the next opening's question then has the same wrong answer. Only a lane that listed every number which it took could answer that, and for a writer that spreads its numbers over lanes that list grows with the log. A lane could list only the numbers beyond those that the writer has had acknowledged. That is bounded for one opening, but costs a byte for each entry in the log, and a writer with sparse numbers leaves such a list behind at each crash. It was not built.
Or an answer could be an error whenever the number is in an unsettled tail from before the last opening. The documented recipe would then stop for good after two quick crashes.
So far the refusal says that a number keeps its shards, and stops the writer (BUG-5907). The promise stands as it was, and this breaks it.

**Test.** [`sdk/a_number_given_to_another_shard_seems_committed.py`](../testing/reproductions/sdk/a_number_given_to_another_shard_seems_committed.py), listed as `open`.
