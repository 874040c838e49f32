# A head does not relay through followers that are as busy as it is

2027-01-10. Status: in use. It changes [89](89-replicas-share-the-sending.md). Code: `has_idler_follower` in `crates/protocol/src/lane/head/pipeline.rs`.

## The problem

Above 8 MiB a second a head sends each record to one follower, which passes it on. With one lane for each node, every lane is above that at full load.
In a prototype at 3 million appends a second, the extra hop cost 3 to 4 ms of append p99.

## The options

The plan was "no relay on fast links". **That was the wrong question.** With three replicas, a node that heads L and follows F sends 2L with no relays, and L + F/2 with them.
Under an even load F is 2L, so it sends the same, and each pair carries the same, whatever the links' speed. A relay gains only where the load is uneven.

| Option | |
|---|---|
| Raise the threshold, as the prototype did | A hot shard on a slow card loses up to half its rate. |
| Measure the link | A head receives no large messages in its own lane, and a meter counts a busy engine's delay as the link's. |
| Relay unless the node follows about twice what it heads | With loads of 1, 0.57 and 0, the second node stops relaying, and sends 1.64 where the busiest sent 1.29. |
| Have each ack carry its sender's load | It also covers lanes that the head is not in. It lengthens the most frequent message, and was not built. |
| **Relay only if some follower heads under two thirds as much** | The worst case is 1, 0.67 and 0.67, where the busiest node sends 2 in place of 1.67. |

The figures are counted, and not measured. A node sees the load of only the lanes that it is in. So in a region with more nodes than replicas it may take a follower for idle, and relays as before.
A hot shard is also relayed as before, even on links that could do without.

Each record's route is chosen by itself, as it already was at the threshold, so the commit rule is untouched.
`records_are_relayed_only_while_a_follower_heads_less_than_their_head` counts relayed records with three busy lanes, and with two.
