# What a bucket's checks can notice for their price

2027-01-08. Status: in use. Code: `crates/protocol/src/keep/archive/scrubber.rs`. Repeat with `cargo test --workspace --test sim -- --include-ignored --nocapture dollars bucket_windows`.

## One stream's newest and oldest objects

[330](330-what-a-bucket-costs.md) slowed two checks of S3. The loss of one stream's newest object took 200 s to notice, and that of its oldest 40 minutes, where they had taken 5 s and a minute.
An idle region of 51 streams spent $9.52 of its $10 a month. So we asked whether listings, which name 1,000 objects each, could win the times back.

| Option | A month more | Verdict |
|---|--:|---|
| List the whole region every 5 s | $2.63 for each 1,000 objects | A light load makes 1,000 in 11 minutes. The spare $0.48 buys one page every 27 s. |
| List each stream's newest and oldest page, every 5 s and every minute | $134 and $11 | Names sort by stream, so no page has the ends of more than two long ones. A LIST costs 12.5 GETs. |
| One GET for each newest object every 5 s | $10.70 | It is over both budgets by itself. |
| One GET for each oldest object every minute | $0.89 | Over the idle budget |
| The same every two minutes | $0.52, measured | $10.04 in all |
| Look for knocks less often, which cost $3.57 | | That would weaken the check that keeps a copy of the region out of its bucket. |
| **One GET for each oldest object every 200 s** | $0.26, measured | Chosen: $9.78 in all |

A read of the oldest object takes a request for each level of the archive's tree, and three more. So the head remembers the object's name, and between reads it asks only whether that is there.
While retention keeps taking the oldest object, it does not ask. **The old times are not back.** They cost at least $11.60 a month. Nothing is evicted on these checks' word ([422](422-one-request-finds-a-rollback.md)).

## A loss that another region can mend only in part

Far has trimmed a shard, and east's bucket then loses an object with that shard and another. East serves the whole shard again by itself ([421](421-partial-copies.md)). We asked whether `status` should then be healthy, with a warning.

It should not. East acknowledged the other entries and never trimmed them, its readers of that shard cannot pass them, and a restore stops before them. The object may still be in the bucket's old versions, which expire.
So an operator must be paged. Taking far's trim by itself was [BUG-640](bug-640-a-trimmed-copy-hid-a-lost-object.md). If east has trimmed the shard too, nothing is lost, and no operator is needed.
