# A topic's retention moves cutoffs, and holds back whole records on every lane

2027-01-01. Status: adopted. Code: `crates/protocol/src/keep/retention/cutoffs.rs`, `crates/protocol/src/region/epoch/catalogue.rs`.
To repeat: `cargo test -p sennit-sim --test trims -- --include-ignored --nocapture`.

## The problem

Clicks should last an hour and a ledger for ever, in one cluster and often on one lane.

## The design

The setting is part of a topic's definition in [the catalogue](105-the-catalogue-is-in-the-epoch-lane.md), with a revision. The greater pair wins, which is commutative. A change
must name the next revision, so a request that was long delayed cannot shorten a retention again.

The epoch lane's head counts each age that some topic has, as it does `retain_age`. It sends each lane the region's horizon and those of the lane's topics, all from one
committed state. A definition precedes its topic's entries in every region, so no horizon can pass an entry while unaware of its topic. Lanes turn the horizons into
[cutoffs](114-trimmed-entries-leave-tombstones.md). Whole records go only behind the lowest horizon. While no topic has a retention of its own, nothing of this runs.

## How far whole records can go

A reader needs the admission of each remote entry to place it, and takes admissions from any one of its lanes.

| Option | Why not |
|---|---|
| Copy kept entries forward, and trim the records | They would lose their admissions. |
| Hold back only the lanes that keep something | Readers would have to search their lanes for admissions. It saves nothing once a ledger has a shard on each lane. |
| Hold back all lanes, to the oldest entry that is kept | Each lane must find that entry, perhaps on another node. It helps only if every `forever` topic is trimmed often, and one idle application undoes it. |
| **Hold back all lanes, to the lowest horizon** | With a `forever` topic, headers, admissions and tombstones stay for good. |

## Consumer groups

If every group's log were `forever`, any cluster with a group would pay that price, and a standby region would keep every result, since nobody trims there.
So a group's log takes the retention of the topic that it reads. Its place then goes only once every entry that the place covers has gone too.
