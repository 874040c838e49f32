# Refusing a Kafka group its place

2027-01-10. Status: built. Code: `crates/kafka/src/group/policy.rs`, `crates/client/src/recipes/kafka_groups/losses.rs`.

## The problem

`OffsetFetch` gave two answers that were wrong in silence. After a move it gave an offset that repeated committed records (BUG-3080: 100 of 100). After an accepted loss it said "no commit" (BUG-4020).
A fetch names no group, so neither can be put right later. Both now get `POLICY_VIOLATION` for the partition. "Out of range" would make most clients skip to the end, and aiokafka resets on an error of the whole request (BUG-3703).

Five real clients were given it. librdkafka, Java's and franz-go named the error. With the tests' drivers, sarama got nothing for 35 s, and kafkajs ended with no record. None moved its group's commit.

## Repeats

| Option | Outcome |
|---|---|
| Refuse the move | Built for 0.6.0, and undone. The group worked nowhere, and its consumers saw no error. |
| Refuse the offset only in the group's home | The first prototype. A consumer that assigns itself partitions asks before its commit moves the group, so it still got the repeats. |
| **Refuse it in any region, if the request names partitions** | Chosen. A lag monitor that names partitions gets the error too. Tools that list a group name none. |

A refusal makes a takeover wait for a person, which many of Kafka's users would like less than repeats. So a name can be marked. The mark is a record of its own, and the last writer wins.
It is no field of the group, since a deployment sets it before the first consumer starts, and a group's expiry should not undo it. A client id could not carry it for Connect's sinks or for kafkajs without a change to each program.

A commit that was out of range has no bookmark, so the group resumes elsewhere at the lowest offset. That is refused too, whatever the client id, since no filter can know what to leave out.

## Lost commits

A group whose records were all lost cannot be told from a new one. So the doubt is the shard's.

| Option | Outcome |
|---|---|
| Answer with the oldest offset | It skips nothing, but invents a commit. That gave groups unwanted history in BUG-3622. |
| Doubt only the groups that have an intact record | A group that is only in the last snapshot is lost whole by one bad sector. |
| Doubt every shard of the damaged lane | A loss of any other topic's entry would stop new groups. BUG-3785's script demands that it does not. |
| **Doubt a shard unless its counts show that it lost no entry** | Chosen. If the counts are lost too, it is doubted. |

The first version counted at the reader's bookmark. A count reads on to the shard's next entry, so it met the loss, and BUG-3785's script had a new group refused for a loss of another topic. It now counts just before the last intact entry.

The coordinator writes a snapshot at once, which carries the doubt and trims the lost records. Otherwise each successor would find the loss again, after an operator had forgotten it.
The doubt has no time limit, and its error names the command that ends it. It is counted for each region, so that forgetting one loss in a split cannot cover another.

## With other features

| Feature | What happens |
|---|---|
| A forced move, or a creation in a split | Both regions may have worked, so repeats are accepted in the winner's region until the next move. |
| A raise | A new partition has no commit, so it is refused only while a loss is in doubt. |
| A trim or retention | A commit before a trim is out of range, as before. Erased entries may hide some repeats from the count. |
| A deletion of the group | It ends the doubt for that name, and leaves the mark. |
| A new region or a restore | Marks and doubts are records of the shard, and are in each snapshot. |

## What it leaves

- It left commits that an overrule or a restore undoes, and the repeats after a filtered consumer's commit. [649](649-breaking-the-fixes-of-offsets-and-groups.md) has their fixes.
- A group whose lost commit had gone back resumes at its last intact one, which is later.
