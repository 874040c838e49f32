# 663: Larger drafts, and prefetching at the head

2027-01-10. Status: rejected, but prefetching was [later timed and kept](772-prefetching-in-the-servers.md). Code: [`record_builder.rs`](../crates/protocol/src/lane/log/record_builder.rs) is as it was.

## The problem

A draft becomes a record at 512 KiB, or when an admission ends it. A lane with a finished record and 128 KiB unsent sends that at once, so such an interval takes two rounds of fsyncs and acks.
The floor is one. A prototype that held 3M appends a second let drafts grow to 4 MiB. Without that it took 14.0 cores for 12.6, with p99 90 ms, but that was one run on a noisy host.

## The options

| Option | Result |
|---|---|
| Drafts of up to 4 MiB, sent early from 1 MiB | No gain and no loss: see below. Larger records are also larger units for thin links and for readers. |
| Drafts as they are, and finished records held up to 1 MiB | In the simulator, a lane that writes 750 KB in an interval sent 60 records in 30 rounds, where it had taken 60. It was not timed, and does no more than the first option. |
| **Neither** | In use |

Three regions with three lanes, in a release build, with the other changes to sockets, pages and the log. Runs of 4 s, in turn, on a quiet host of 32 vCPUs.

| | 512 KiB: cores | Append p99, ms | 4 MiB: cores | Append p99, ms |
|---|---|---|---|---|
| 2M a second, tmpfs | 10.46, 10.30 | 12.2, 12.0 | 10.53, 10.42 | 12.2, 12.2 |
| 3M, tmpfs | 15.1, 15.4, 16.4 | 30, 51, fell behind | 15.5, 14.8, 16.3 | 53, 28, fell behind |
| 500k, ext4 | 5.59 | 11.6 | 5.53 | 12.5 |

At 3M a second the machine is nearly full, so that row tells little. Time the second option again once 3M holds, and beside a hot shard, which does fill a draft in each interval.

## Prefetching

A head copies entries in shard order, from batches that another core received. Asking for the eighth entry ahead, and for the output's next lines, takes five lines of code.
It was built and not timed. At 3M a second, `put_entry` and the engines' copies take 0.23 of 14.5 cores, which bounds the gain below the noise. The prototype had shown 11.0 against 10.9.

## Wrong guesses

Admissions were expected to split a busy lane's records in the middle of an interval. In the simulator, with one lane and clocks that agree, they split none in 100 intervals, since epochs open at an interval's start.
At 3M a second a lane's record is about 270 KB, so few drafts fill either.

Larger drafts were suspected of the prototype's loss on a real disk. That disk slows down after about 8.5 GB, whatever writes to it.
