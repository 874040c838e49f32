# 985: The leads of wrong answers

2027-01-10. Status: a review.

Reviews of 0.7.0 left suspected wrong answers that had no script. This says what became of each.

| The lead | What it is |
|---|---|
| In seed 1731700874, a resumed reader of a key lacks entries | A stall, and no wrong answer. In 0.7.0's trace a client hears of a growth, and a power cut makes the region forget it. The client then refuses all routes with fewer lanes, and asks a former head for ever. That is BUG-6202. |
| A numbered key that is used again appends part of a batch | BUG-6122 |
| A suspended node serves trimmed entries | BUG-6123 |
| `Resized` from `append_batch`, and `resume` on a closed reader | BUG-5909 and 5903 |
| A time that ends in `Z+2`, and a bucket's deletion that is not synced | Both were already fixed. |
| A client's cached count of a remote shard outlives an overrule | From reading, it does no harm. It counts another region's entries through an admitted epoch, which this region's overrule does not change. If that region loses them, it stops. |
| Just after a node's isolation, a read there of a recreated topic failed as `deleted` | Not tried. It is an error, and no answer. |
| After a restore, a Kafka group once got an offset of the old numbering | Not tried here |

## Two that no fix can end

**A commit by hand covers an entry on which the code raised.** These two programs make the same calls of the SDK: one catches an exception, writes the entry to a file of dead letters, and commits; the other catches it and forgets it.
The first is right, so no rule in the SDK can refuse the second. A commit up to a named entry would not help, since both would name the last. `process` is the form that knows of the exception, and commits nothing after one.

**A caller gives up early, and its hang-up is lost.** The node receives the same bytes at the same times as from a caller that is still waiting, and neither HTTP nor Kafka's protocol dates a request. A lower threshold only moves the edge (BUG-3053).
The outcome is unknown to that caller, as promise 6 says. The threshold for a paused node is 3 s, so promise 7's 2 s hold only while the node itself runs.
