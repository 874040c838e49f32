# 665: An independent test of the fast path, and of the new tests

2027-01-10. Status: a record. The tester wrote none of the changes.

Clusters were real processes of the test profile, on ext4, on four cores of a machine whose load was 30 to 80. No time below is a measurement.

## Do the new tests fail?

Fifteen planted bugs, of BUG-3080, 3155, 3304, 3782, 4000, 4020, 4022, 4060, 4080 and 4120, were each caught by the test that its heading names.
They went into one build of `18c79418`, each behind its own value of an environment variable, so that none could hide another. Without them the tests pass.

Seventeen new cases of `testing/kafka` fail on 0.6.0, on numberings, primary copies, reserved headers, lost commits, times, producers' epochs and deletions.
BUG-3080's fails there only because 0.6.0 has no `group repeats`, so its planted bug is the real evidence. The case that `compact,delete` allows a deletion passes, as it should.

## The speed work

| Build | What it had |
|---|---|
| A | `20897475`, merged with the unlanded changes to sockets, pages and the log |
| B | `e117a838`, which still had the relay's condition |
| C | `95a4b408`. Only the SDK's prefetching of pages landed later, and A had that. |

**One fault was found, in the tests, before its change landed.** The log's gathered write used `rustix::io::pwritev`, a raw system call that `LD_PRELOAD` cannot see.
The audit's power cuts would have rebuilt each folder without its large records. The log now calls libc, and `writes.c` records that.

Everything below held. Unless a row says otherwise, entries went up to about 1 MB, and most bytes were in those of 64 KiB or more.

| Builds | What was tried |
|---|---|
| A, B, C | Twelve runs of `sennit bench --history`, with 13 million events and no violation. One was `chaos.toml` for 90 s, and one more had small entries. The rest had large ones, and most had three lanes and slow, stuck and paused readers. Between them they had tears, corruption, old and full disks, TLS, `retain_bytes`, capped links, a relay at a low rate, and a heal onto a slow disk. Heavy readers did change threads. No node passed 345 MiB. |
| A, C | 69 power cuts of whole clusters of one or four nodes, with and without retention. Each kept a random part of the unsynced sectors and names. Some of the 6,357 gathered writes were cut short. Nothing was lost or changed, and no node reported damage. |
| A | Real ext4 filesystems were filled to within 600 KB seven times, on one to three nodes, with kills. Appends got `disk_full`, no node exited, and all 1,315 acknowledged entries survived a restart. |
| A, B | 0.6.0's folders and buckets were upgraded under load and appended to, with `O_DIRECT`. Then came kills, a wiped node, a region without its indexes, and on B a restore. Every entry was whole. |
| A, C | Four followers on TLS had tokens for alternate shards, runs of shards, all but one, and one. They were stopped and resumed, while other readers were frozen or killed. Each got just its shards' entries, in order. A fifth lost its connections when its token was revoked. |

**A false alarm.** Three runs that shared their cores with another cluster had waits of 14 to 31 s, and their generators were late too.
The relay's run was then repeated alone, with one seed. Its longest wait was 2.4 s on B, and 1.9 s on `18c79418`, before the speed work. Its slowest append took 0.5 s against 0.9 s.
The other two, `chaos.toml` and the run with small entries, were not repeated.

Three runs failed in their set-up, by the tester's own mistakes, and were mended and run again. A power-cut run did too, probably on a port that another cluster held.

## Not checked

- Rates above 25,000 a second, release builds, time limits, and real long paths, on which a socket goes back to BBR
- Whether readers changed threads in the benchmark's TLS runs. They did in the run with tokens.
- Idempotency keys and guards through power cuts, and Kafka's clients or Python with large entries
- The planted bugs of BUG-4040, 4100 to 4105, 4121, 4122 and the speed work, and the older ones that were rewritten
- On 0.6.0: the new test of a Streams view, that of a lax topic's raise, and all but one client's cases of primary copies
