# 326: A name or key that is used again carries nothing over by mistake

2027-01-08. Status: in use. Code: `crates/kafka/src/partition.rs`, `crates/wire/src/token.rs`, `crates/client/src/recipes/batch.rs`.

Deleting topics and keyed batches each came with known wrong results. None was released. The options were reasoned about, and only those in bold, and the first designs, were built. No cost below was measured.

## A Kafka consumer kept its offset in a new topic

| Option | Why not, or what it costs |
|---|---|
| The connection remembers where a deletion caught it (the first design) | It misses a consumer that is paused or reconnects, and a commit that has no bookmark. |
| Kafka's topic ids | Only newer clients send them. |
| **Each topic of a name begins 2^43 above the last** | Kafka's offsets then differ from native ones. A shift of 48 would pass JavaScript's 2^53 at the 32nd deletion. |

## A grant covered 1,024 neighbouring ids

| Option | Why not, or what it costs |
|---|---|
| The client shows the name and the number | Journal 323 thought that this closed it. But a token's holder can show any number, so it grants what the next option does. |
| **Later ids are hashed whole, in a range of their own** | A node derives a granted name's 1,023 ids when it first meets a re-created topic, and keeps them in 8 KiB. Such a topic's shards are above 2^63, and take ten bytes as varints. |
| The node checks the catalogue | A refusal would depend on what a node has heard, so it would no longer be definite. |

A first topic's grant is exact again, as in 0.4. Each hash of a search tests one id of 51 bits, so a crafted name takes 2^51 again.
Accidents remain for re-created topics alone: one in 2^41 for each pair of such a topic and a granted name. That is one in two million for 100 and 10,000, and no region can refuse it.

## A batch's key was checked only on the batch's lanes

| Option | Why not, or what it costs |
|---|---|
| An empty part for every other lane | Each batch would take a key in every lane, and two racing batches could each win some. |
| **First bind the key to the whole batch's digest, in the key's own lane** | One more commit before any part is sent, one more key, and a SHA-256 of the batch in the client. That lane must be up. |
