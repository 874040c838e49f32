# Whoever chooses what is deleted needs the grant to trim

2027-01-02. Status: adopted. Code: `crates/node/src/security/authorization.rs`, `crates/wire/src/topic.rs`, `crates/client/src/recipes/snapshot/mod.rs`.
Repeat with `cargo test -p sennit-sim --test trims --test snapshots`.

## The problem

Only requests that were called trims checked the grant. Testing from outside deleted a topic in two other ways. A token that could only append created it with `retain=1s`. And a tenant
saved a snapshot whose bookmark named another's topic, which the operator's routine `snapshot trim` then emptied.

## Retention

Creating a topic with an age now needs `--trim`. A group's own topic is exempt, since members create it and can already delete the group.

That is not enough, because two regions' choices are merged, and an age used to beat `default`.

| When `default` meets an age | Its cost |
|---|---|
| The age wins | It deletes what the default would keep. |
| `default` wins | A token that may only append cuts 30 days to the region's hour. |
| Compare with the region's setting | That differs by region and can change, so regions would not agree. |
| A new kind: whichever is longer at the time | It is exact, but is one more case in retention, in each interface and in the documents, for a race. |
| **`forever` wins** | The disk fills until someone sets the retention. The node logs a warning, and nothing is lost. |

## Snapshots

A trim cannot learn what the snapshot's author was granted. So its caller names the shards, and the bookmark only says how far.

The same trim now stops at the places of the topic's groups. Asking the caller to name the groups would have overtaken, in silence, any that it forgot. So it looks at every group that its token may read.
The cost is a read of each group's log, and that an abandoned group holds the trim until it is deleted. Trimming less than the floor keeps S2.
