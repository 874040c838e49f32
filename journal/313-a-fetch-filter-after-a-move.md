# A Kafka group that has moved can be spared what it consumed

2027-01-08. Status: in use. Code: `crates/kafka/src/group/filter.rs`.

**The problem.** Two regions order concurrent records differently. A group that moves resumes at the first offset that its bookmark does not cover, and so repeats what it had consumed beyond that.
In a trial gateway that was 1,139 of 6,000 records after a split.

| Option | Why not, or why |
|---|---|
| Guess the group from the connection or the token | A wrong guess would skip records in silence. |
| A `client.id` that contains `group_NAME` | Java's default ids contain the group's name, so one could match by chance. |
| **A `client.id` that is exactly `_group.NAME`** | It is the name of the group's grant, and nobody has it by accident. |

Nothing new is stored. Such a consumer's commit joins its bookmark with the last one, unless it goes back. A cursor leaves out what the last commit's bookmark covers, unless it opens before that commit.
The records' offsets stay, as gaps like those of Kafka's compaction.

Any broker may get the fetch, so each reads the group's shard for itself. It keeps that log, and catches up whenever such a cursor opens.
