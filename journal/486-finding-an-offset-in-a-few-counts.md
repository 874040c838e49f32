# Finding an offset takes a few counts

2027-01-08. Status: in use. Code: `crates/client/src/offsets/search.rs`.

**The problem.** We timed twenty of a Kafka client's calls that no benchmark had, beside Apache Kafka. Most were level. But a seek took 75 ms, and a commit of 500 partitions took 4 s of the servers' CPU, which a consumer that is behind would ask for every 5 s.
Both turn an offset into a bookmark. That bisected a lane's records and then the ticks of one record, and each step's count read a whole chunk. The ticks' steps all read the same one.

| Step | What it saves |
|---|---|
| A count at the very beginning is zero, without a read | The oldest chunk, which may be in a bucket. It alone gives the last two rows below. |
| Records are guessed by interpolation, for eight steps | About 20 counts, in a steady log of a million records |
| The stamp is guessed from the record's entries, and one count checks it | The whole bisection of ticks |

The last two were not timed apart. A wrong guess only narrows the bisection, so no answer rests on one.

Milliseconds of the three servers' CPU for each call, from librdkafka, on four cores of a busy machine with tmpfs. Each is one run, and Kafka's code was partly uncompiled.

| Call | Before | After | Kafka 4.4 |
|---|--:|--:|--:|
| A fetch from a random offset, among a million records in batches of 1 MB | 75 | 26 | 3 |
| A commit there | 101 | 16 | 14 |
| A commit of 400 steady partitions, within 20 records of their ends | 462 | 184 | |
| The same, at random offsets | 3,032 | 894 | |
| A commit of 500 partitions that were written in one burst | 4,062 | 2,374 | 46 |
| Their earliest offsets | 267 | 23 | 67 |
| Replaying them, with 1,000 records each | 1,960 | 520 | 990 |

**What is left.** A wide commit still costs far more than Kafka's, which stores only numbers. The broker that served a record knows its bookmark, but another one usually gets the commit.
Once a shard has been trimmed, each search still reads its oldest chunk.
