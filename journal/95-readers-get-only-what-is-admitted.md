# A replica sends a reader only what the region has admitted

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use. On nearly full links the target of 300 ms is still missed. |
| Code | `crates/protocol/src/serve/reads/subscription.rs`, and `Query::last_epoch` in `crates/storage` |
| Repeat | `cargo test -p sennit-sim --test limits catch_up -- --nocapture`, and `sennit bench testing/workloads/targets/split.toml` |

## The problem

After a split, lanes copy their backlogs at different speeds, and an epoch is admitted only when all have it. A replica sent a tail
every remote record that it had. So 5 to 8 MB that the reader could not yet deliver queued ahead of local entries on its connection.

## The decision

A page of a remote stream ends with the record that closes the newest admitted epoch, or the epoch that the reader says it needs.
A follower takes the admission from the newest record that it has been sent, committed or not. That is safe, because a lane logs only
admissions that the epoch lane has committed, and because the limit only delays pages. Remote delivery waits for no extra commit.

## What is left

In the simulator, with three nodes in a region, 0.8 MB/s of appends in each region, one reader of everything, and a split of 10 s:

| Regions | Each node's link, MB/s | Slowest local delivery, ms |
|---|---|---|
| 2 | 4 | 735 |
| 2 | 6 | 430 |
| 2 | 12 | 200 |
| 3 | 6 | 445 |
| 3 | 12 | 120 |

We guessed that large admissions were the rest of the problem, since a local entry comes after all that is admitted. On the narrow links
they are not. Delivery takes over 300 ms before anything has been admitted, and the links' standing queues are 50 to 150 ms with the
scheduler at its floor. The floor, a feed's live share and 60 KiB bundles together exceed what such a link has spare. With a floor of
256 KiB/s, the test with 3 MB/s links fell from 810 to 425 ms.
