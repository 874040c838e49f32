# Fresh seeds for 0.3: what each run found

2027-01-01. Status: open. **No run of 250,000 fresh seeds has been clean yet.** Code: `testing/sim`.
To repeat a row: `cargo run --release -p sennit-sim -- --from FIRST --seeds COUNT`. Any change to the code changes what a seed does.

| Code | Seeds | About how many | Failed | Causes, in [bugs.md](bugs.md) |
|---|---|---|---|---|
| 53be198 | from 20,100,000 | 48,000 | 17 | S1 to S3; floods that no link could carry in time |
| 0bb49fb | from 21,000,000 | 90,000 | 27 | S4 to S9; two faults of the simulator |
| d4401dd, with S10 fixed | from 23,000,000 | 100,000 | 6 | S11 to S13 |
| 41deace, with S10 to S13 fixed | from 25,000,000 | 35,000 | 31 | S15 to S19, and see below |
| fbbbfce, with S16 fixed | from 26,000,000 | 38,000 | 8 | S17 to S20 |
| b70c5e9, with S17 to S19 fixed | from 27,000,000 | 49,000 | 6 | See below |

The second to fifth runs were ended by a time limit, and each machine began 50,000 seeds after the last. Their counts are estimates.
A seed costs about 0.3 core-seconds before the range map, and 0.5 with it. Each new feature brought new failures, so the clean run must
come after the last of them.

## Still open

| Seeds | Failure | What is known |
|---|---|---|
| 27023547, 27034031, 27034111 | An entry was trimmed that retention must keep. | All have `retain_bytes` and packs. In the one that we looked at, the log was within a few KiB of the limit. We suspect that the size of a bundle which was carved is an estimate, and can be too high. |
| 27041352, 25101842 | A former member keeps what its lane has trimmed. | In the second its local tip equals its trim, and it holds 57 bytes beyond that tip. |
| 27020311, 27026748, 25101880 | A local wait of over 0.5 s in a split. | Not examined. The first two were run before S20 was fixed. |
| 25350901, 25251052 | With one replica, a range of another region's stream is on no node and is never repaired. | The first member had leapt over records 1 and 2. |
| 20100942, 20125526 | A read of a flood times out behind a link of 4 MB/s. | A read that is sent again after 20 ms gets its whole window again. Not seen since. |

An epoch can also be admitted just before a disk is replaced, and its lane adopt that only after the new disk was called whole. No seed has shown it.

## Checks that were replaced

- **Floods.** A flood that takes over 0.1 s to cross one hop now excuses its region from the timed promises. 14 MiB cannot cross 4 MB/s in a second.
- **What may be trimmed.** The rest of an entry's own admission now counts as following it: see [100](100-the-size-horizon-enters-admissions.md).
- **"The folders are empty".** A client may say so after the founding, but only if every node last told it that, and for at least a second.
- **Settled.** The regions are declared settled only at a moment when they are healthy. And the operator repeats `admin found` during recipes too.
