# A lane commits its trim, and disks only follow it

2027-01-01. Status: current, with [a finer size horizon](100-the-size-horizon-enters-admissions.md). Code: `crates/protocol/src/keep/retention/mod.rs`, `crates/storage/src/store/retention.rs`.
To repeat: `cargo test -p sennit-cli --test processes retention`, and `cargo run --release -p sennit-sim -- --seeds 10000`.

## The problem

In 0.2 each node deleted its oldest segment when its disk was over the limit, and trimmed every stream up to the newest
record in that segment. A rebuilt node's oldest segment holds the newest entries, so its first deletion trimmed nearly
everything. A replica with a gap then adopted whatever trim a peer answered with. On three nodes with `retain_bytes = "128MiB"`
and one shard of 1,000-byte entries, wiping the nodes in turn and appending 20,000 more gave:

| | Entries before | Entries after | A read from the start |
|---|---|---|---|
| 0.2 | 122,317 | 20,000 | succeeds with what is left |
| Now | 135,000 | 138,493 | fails, and says why |

## The decision

The trim of each stream is part of the lane's replicated state, and changes only by a committed record. It says which record
was the last to go, and each shard's newest dropped entry, so that a reader is told exactly when it has lost something.
Former members ask the head for it. The epoch lane's head chooses one *horizon* in the region's order, and each lane trims
up to it. A remote entry counts from its admission, or a backlog would expire as it arrived.

**What `retain_bytes` counts.** We considered three meanings.

| Meaning | One hot shard | When a node fails or is drained |
|---|---|---|
| An equal share for each lane | keeps a sixteenth | no change |
| What the fullest node holds, as in 0.2 | keeps it all | the others hold more, so history is lost: a quarter, on four nodes |
| The region's log, each record once | keeps it all | no change |

Only the last keeps promise 10 "whichever machines were replaced", and it still bounds every node. Its cost is that a region
with more nodes than replicas keeps less than 0.2 did under the same setting.

**How age is counted.** A record's wall clock is one head's opinion, and a clock that jumps a year ahead would delete
everything. Taking the median of the members' clocks needs a quorum of clocks before a head's first record. Instead the epoch
lane commits 16 samples of the order in each `retain_age`, and ages them by its monotonic clock. Time when the lane had no
head is not counted, so every error keeps entries longer.

**What other regions need.** 0.2 dropped records without entries whether or not they had been copied, and the region that
lacked them adopted the whole trim. Now a trim ends at or before the record that closes the newest epoch that every region
has admitted. Regions used to admit only epochs with entries, so an idle region could never have trimmed its own stream; now
they also admit empty ones, twice a second and only along with their own entries. A trim says how many regions it waited
for. Only a region that joined later is told "trimmed" by a source, and it commits that as its own trim.

**Trims from 0.2** differ from disk to disk. The head collects them, and commits the furthest that drops nothing that any
member still has. A disk that had trimmed more refills the difference.

## Wrong guesses

The simulator's check of promise 10 found each of these.

- Each lane aged its own entries. A reader of what is left has one place for each origin, so one lane's trim made it skip
  another lane's younger entries (19 seeds of 2,500). The horizon is now the region's, and a reader skips only to the newest entry
  that its own shards lost.
- A trim could take any record without entries, and so took the record of the trim before it, for ever.
- The size horizon was an epoch, and a trim ended only where an extent did. A burst of 6 MiB into a quota of 1 MiB was one extent,
  so nothing could go and the disk stayed full (2 seeds of 2,500). The horizon is now a stamp, and extents stop at 1/256 of `retain_bytes`.
- Only the head worked out trims. A rebuilt head with a full disk could neither fill its gap nor trim past it (1 seed of 20,000).
  A head with a gap now asks its followers too.

## What is left

If no region can fill a gap, the head trims across it, and every shard of the lane counts as having lost entries there. Heads measure
sizes from the history that they hold, so once history is kept apart from the replicas, the range map must carry them.
What a destroyed region sent in part, and nobody admitted, is never trimmed.
