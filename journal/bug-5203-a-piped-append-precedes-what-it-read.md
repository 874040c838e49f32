# BUG-5203: a piped append preceded what it had read

2027-01-10. Severity: critical (an effect before its cause). Status: **fixed**.

**How it showed.** An independent test of plain use piped `sennit tail` into `sennit append`, with one link of the region delayed by 50 ms. A reader of both shards got copies before their originals.

**Cause.** BUG-4104 gave HTTP a barrier, and not the command line. `--context` could not help, since it is read once, before the lines come.

**Fix.** `sennit append` passes a barrier after each read of stdin, and before an entry that is an argument. Only an argument with `--context` skips it, since that context is as new as the entry.
The barrier stores nothing and needs no grant or room. So trims, erasures, quotas and full disks do not meet it, and it already follows growth and overrules for HTTP and Kafka.

**A try that lost.** Waiting for each read's barrier in turn made a pipe six times slower: 3.2 s for the 500,000 lines below, against 0.5 s. Up to 64 reads now wait at once, and share round trips.

**Cost.** One round trip within the region. These are medians of five alternating runs, with their ranges, on four cores of a busy machine, with three nodes and the `dev` profile.

| | Before | After |
|---|---|---|
| 500,000 lines of 100 bytes, piped | 0.75 s (0.53 to 1.19) | 0.74 s (0.64 to 0.88) |
| One line, until its stamp is printed | 3.7 ms (2.1 to 5.3) | 4.6 ms (3.2 to 9.5) |
| A whole command with one entry | 14.5 ms (13.9 to 20.9) | 18.6 ms (13.4 to 35.8) |

The command also gains BUG-5705: it is refused while the epoch lane and another are both down, unless it skips the barrier.

**Test.** `an_append_follows_what_its_region_had_acknowledged_when_the_line_came`, a planted bug, and `plain/a_piped_append_precedes_what_it_read.py`.
