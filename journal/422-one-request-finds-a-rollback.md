# One request for the region finds a rollback

2027-01-08. Status: adopted. Code: `crates/protocol/src/keep/archive/spot_check.rs`, `crates/protocol/src/keep/archive/scrubber.rs`.

[330](330-what-a-bucket-costs.md) made routine polls of S3 40 times rarer. The scripts in `bucket_windows.rs` roll back, empty or damage a bucket between two polls, and then press the disks to evict or release.
Nothing went, since a node reads the records from the bucket just before (O2). So the windows cost only time to notice. But a rollback or a lifecycle rule strikes every lane, and one of them can watch for all.

| Change | Before | After | A month, by arithmetic |
|---|---|---|--:|
| Every 5 s, one head in turn reads its last manifest back. A rollback is noticed in | 200 s | 5 s | $0.21 |
| The same request finds a damaged manifest, with 16 lanes, in | 40 minutes | 85 s | |
| The epoch lane's oldest object keeps the full pace, and any loss gives it to all streams. A lifecycle rule is noticed in | 40 minutes | 1 minute | $0.10 to $0.30 |
| Not chosen: a survey of every lane every 5 s | | 5 s | $59 |

In the simulator, a region now spends $9.52 a month idle, from $9.20, and $93.12 under a light load.

No request that is made anyway could do it. A rolled-back bucket has the same marker, and no knock either.
The loss of one stream's oldest object alone still takes 40 minutes to notice, as that of any other object does.
