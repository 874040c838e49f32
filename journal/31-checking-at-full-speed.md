# The benchmark checks every delivery by sequence numbers

2027-01-01. Status: in use. Code: `testing/lab/src/bench/check/mod.rs`.
Repeat with `sennit bench testing/workloads/one-region.toml`.

**The problem.** A figure counts only if every answer was right, but a full history of a minute at 3 million a
second is over 500 million events. And on several machines, a reader cannot know which appends failed.

**Options.**

- *A history for every run.* It checks the most, and is kept for `--history` and for chaos. It takes a lock and a
  line of JSON for each event, and memory that grows with the run.
- *A count and a sum of hashes on each side.* It is tiny and merges well. But one append with an unknown outcome
  makes the sums differ for a good reason, and every failover or dead client may cause some. And a mismatch says
  nothing of what was lost.
- *A number for each client and shard, in the payload.* A reader keeps one counter for each pair, and its gaps as
  ranges. A writer keeps its counts, and its failures as ranges. Afterwards, on any machine, each gap must be a
  failure, and each refusal a gap.

**Chosen:** the third. It is exact under unknown outcomes, it names the missing entry, and its size follows clients
times shards, not time: 16 clients and 400 shards take 51 kB.

**Two details.** The numbers would have made a sixth of each payload compressible, and flattered the links between
regions. So the label is masked with a random stream that its own hash starts, and the reader's checksum is to make
that stream again. And a reader on another machine needs to know when to stop, so each process ends by appending one
last entry to every shard. The log's own order then says that nothing of its is still to come, with no side channel.

**What it gives up.** Readers that split the shards cannot see a cycle between them, and nothing here tests
freshness, keys or fences. Those need the history.
