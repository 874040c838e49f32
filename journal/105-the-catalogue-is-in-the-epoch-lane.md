# The catalogue of topics is a log in the epoch lane, folded into its state

2027-01-01. Status: current. Code: `crates/protocol/src/region/epoch/catalogue.rs`, `crates/wire/src/topic.rs`,
`crates/client/src/machine/read/scope.rs`.
To repeat: `cargo test -p sennit-cli --test processes topics -- --include-ignored`, and any simulator seed that 4 divides.

Version 0.2 had one space of numbers for all teams, fixed for good. Topics must be created in a split too, so nothing can allot
their shards. A shard's id is therefore 52 bits of a hash of the name and 10 bits of number. Ids were varints already, so
numbered shards keep their bytes. What is left to store is each name and its count of shards.

## Where to keep the names

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| An ordinary shard, which clients replay | A replay of a cold shard reads the index of every segment, for each client that starts. Retention drops it, and saving it from that needs the server anyway. |
| The same, with trims carrying the dropped definitions | It still replays, and every trim would repeat the catalogue, ten times a second. |
| The controller's map, gossiped between regions | An entry could arrive before its topic. No topic could be created while a controller is being formed. |
| **A log in the epoch lane, folded into that lane's state** | It needs about 150 lines of server. |

The epoch lane's head already reads every remote epoch before it admits it. Selecting one more shard in that read gives causal
order for nothing, and a record is never trimmed before it is admitted. The state is checkpointed and sent to new replicas like any other.
A lookup is a read barrier and a read of memory. A region that joins after a trim would miss the old definitions, so each region
logs all of them again when the cluster grows.

At first, lanes did not check that a topic exists. [Now they do](192-lanes-know-which-topics-exist.md).

## Two counts for one name

The larger count wins, which is commutative. Our first plan stopped there, and was wrong: a follower that was opened with four
shards would never get the entries on the other region's fifth, and would not be told.

| Option | Cost |
|---|---|
| The reader polls the catalogue, and widens | It can deliver an effect before it learns of the cause's shard. |
| A marker on the topic's first shard tells readers to widen | A creation takes three steps, and retention trims the marker. |
| Always read all 1,024 possible shards | A one-shard topic's reader has a cursor on every lane, and asks each for floors. |
| **The same, only until the topic is settled** | Each region logs each topic once. |

A region that has logged a topic will refuse to create it with another count. So when all have logged it, the count is final.
That is also why a topic cannot be resized: its readers would need the marker, and its keys would move under their guards.

## What failed

- Taking the lane as the id modulo the count of lanes would put shard 0 of every topic on lane 0, with 16 lanes. It is the sum of
  the hash and the number instead.
- A read of "all of the lane's shards" took each record to its end, which would have shown topics to a token for numbered shards.
  A record now knows where its topics' runs begin.
- The head counted an epoch as read once it had seen its start, which is enough for admissions. Definitions come in mid-epoch.
- `status` called regions caught up while a topic had yet to arrive. The simulator found that on its first seed.

## A retired region

After a region is retired, topics settle once the others have agreed for three seconds on which of its entries they have. If a topic that it created turns up later, that can still raise the count.
