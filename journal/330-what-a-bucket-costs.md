# A bucket's requests follow `upload_after`

2027-01-08. Status: adopted. Code: `crates/protocol/src/keep/archive/cost.rs`, `crates/storage/src/archive/standing.rs`.

## The problem

At Amazon's prices, a region of four nodes and 16 lanes spent $1,013 a month on requests under a light load, and $287 idle ([BUG-2120](bug-2120-a-buckets-requests-cost-too-much.md)).
One PUT or LIST a second costs $13.14 a month, and one GET $1.05. The aim was $100 and $10, with every check before a write, a deletion or an eviction kept.

## What changed

The savings are by arithmetic, each by itself from the old pace. Only the totals were measured.

| Change | Saves a month, idle | Under load |
|---|--:|--:|
| The scrub makes one request a second for the region, and reads 16 MiB at a time | $168 | $168 |
| Routine surveys, rewrites and reads of the oldest object are 40 times rarer | $85 | $60 |
| A marker that matches the last one found is read once, not twice | $10 | $30 |
| A follower that has seen the new object itself (O15) makes no survey for it | | $50 to $100 |
| A manifest waits for the lane's other streams, so there is one for each period | | up to $95 |
| A change of totals or retention alone waits for the next objects' manifest | | $95 |
| `upload_after` is 35 s, not 10 | | 70% of the uploads' cost |

| Measured, a month | Light load | Idle |
|---|--:|--:|
| The first try, at 30 s, on real nodes. Totals changed each manifest four times a period, and lanes were moving. | $322 | $6 |
| At 35 s, while followers still forgot an object on seeing the next | $95 | |
| Now, on real nodes with a counting mock and a `failure_timeout` of 5 s | $81 | $7 |
| Now, in the simulator. Idle includes $2.50 by arithmetic for the rarest polls, which those runs were too short to see. | $80.61 | $9.20 |
| Real nodes with the default `failure_timeout`, on a machine so overloaded that lanes were placed 617 times in three minutes | $401 | |

**10 s cannot be had for $100.** The PUTs alone, of 51 objects and 34 manifests in each period, come to $112. So a restore now loses up to 40 s by default, not 13.

Three things make up for the slower polls:

- Another history can write a manifest only after a knock that goes unanswered for 8 s. Heads still look for knocks every 5 s, and now survey at once if they find one or could not look.
- Heads list their objects again and again. A LIST names 1,000 objects, for a 160th of the price of reading them.
- A folder costs nothing, so it keeps the old pace.

What is slower for good is finding a small object that is present but damaged: 43,000 a day for a region, where it was 1.7 million for each node.

## Versioned buckets

A listing passes over every deleted name ([BUG-2121](bug-2121-a-versioned-bucket-slowed-with-age.md)), so it must start after them.

| Where to start | Verdict |
|---|---|
| The last manifest that this head wrote | A new head knows of none. Its first listing would one day time out, and then for ever. |
| A guess from the log's tip, going back until a name is found | It can pass over the manifest of a twin that raced with ours. |
| **What the lane had deleted two minutes ago, committed in its state** | Chosen. It holds only for that location and marker, and a listing that finds no manifest is made again in full. |

The folders of cutoffs, a search for a lost object's stand-in, and a restore still list in full.

## Not built

One object and one manifest for the whole region would cost a twentieth as much, and could keep 10 s. That is a rewrite of the archive.
