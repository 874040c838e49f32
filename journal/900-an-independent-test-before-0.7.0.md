# 900: An independent test of the last fixes before 0.7.0

2027-01-10. Status: a review. Its author wrote none of the code that it judged, but did write the five fixes below. Nobody else has checked those.

It took an hour on five cores of a busy machine, so it judged no time. It began at b9f7600f.

| Bug | What happened | Found by |
|---|---|---|
| [4760](bug-4760-a-pause-was-taken-for-a-split.md) | With every link up, a pause made a region create a group anew, and do every order twice. | Reading, for BUG-3634's script |
| [4762](bug-4762-a-failed-lookup-left-a-commit-at-0.md) | A failed lookup brought BUG-4181's skip back. | Reading that fix |
| [4763](bug-4763-a-producer-that-may-not-read-timed-out.md) | A producer that may not read timed out on a stored batch. | Reading BUG-4570's fix |
| [4764](bug-4764-a-blocked-channel-went-unreported-beside-a-cut.md) | One direction of a link never got a detour. | BUG-3587's script, starved |
| [4765](bug-4765-a-relays-offer-was-taken-for-the-whole-backlog.md) | A region that copied through a third created a group anew. | BUG-3634's script, after the other fixes |

## The two scripts that had failed under overload

To starve a cluster, all of its threads were put on one core at a high `nice`, beside a busy loop. That was done after the set-up, which otherwise fails first.

**Starved, BUG-3634's script showed a real split.** At `nice` 14, 100 of 100 orders were invoiced twice. Within 2 s the relay had stalled: every link through it fell silent and stayed down, while far's direct control links stayed up.
The group was created 8 s later, as promise 14 allows. The script now calls that a failed set-up.

**A wrong guess** was that this and BUG-4760 settled it. With those mended, the script showed its bug again on busy cores, with no sign of a split, and that led to BUG-4765.
The run of [860](860-one-rig.md) left no logs, so which of the three it met is unknown.

**BUG-3587's script showed a real stall,** and no wrong answer.

| `nice` | Large packets dropped | No fault | A plain cut |
|---|---|---|---|
| 12, from the start | Passed | Passed | |
| 16 | Failed twice. It passed once with BUG-4764's fix. | Passed | Passed |
| 19 | Failed | Failed: two appends of twelve took over 4 s | |

## An erased entry after two overrules

`overruled_erasures.rs` puts two lanes back to disks with an open decision, lets the purge take its bytes, restarts them, and overrules them in each order. **The decision is sent empty, as [830](830-erasure.md) feared, and the participant writes it.** But no reader got it, from a bookmark, its stamp, `oldest` or `remains`, under five salts.
The participant's first record has a gap on that shard, which stops readers before the entry, and its cutoffs follow at the next tick.

A fix was written, in which a participant ignores such a decision until it has hidden the entry. No test could tell it from none, so it was left out. The script has one region and numbered shards, and lets the purge finish first.

## The fixes

| Fixes | How each was judged | Result |
|---|---|---|
| 4505, 4506, 4508, 4509, 4501 to 4504 | Their code was read. `testing/audit/overrules.py` ran under load with seeds 901 to 908: old, empty and whole disks, before and after splits, on founding, added and epoch lanes. | All eight passed, as did seeds 911 and 912 with the first four fixes. They have one region, so they cannot reach 4506's admissions, and do not aim at the others. |
| 4150, 4151 | Eleven nodes. A lane lost its disks, and was overruled while the lane with the other copies of 50 atomic entries was down. | Its reader was told, the other shard was whole, and the topic had a size. |
| 4180 to 4186 | `OffsetFetch` was read, and `test_numbering.py` ran. | BUG-4762 |
| 4570 | It was read, and tried with a token that may only append. | BUG-4763 |
| 4681 | It was read, and tried on idle brokers. | [A limit](bug-4681-a-broker-kept-a-topics-old-configs.md) |
| 4320, 4500, 4507, 4640, 4660 | Only their code was read, and for 4640 only most of it. | Nothing was found. |
| 4145, 4146, 4670, 4680 | **Not judged.** Only their accounts were read, and 4670's test. Nor was the code of 4184 and 4185. | |

The thirteen scripts that first showed this release's wrong answers ran on a release build of b9f7600f. Twelve passed. BUG-4120's gave no verdict, since its set-up waits for a node that now refuses to start.
`settings/a_lone_node_acknowledges_one_copy.py` judges that outcome instead, and passed, as did its control.

## The checks

| Check | Verdict |
|---|---|
| `check/marks.rs` | **It was too weak.** It searched only listed files, so neither the spare file nor a deleted one that a power cut brings back. It now searches both, and the scripts of erasure still pass. It still leaves out old versions of objects, as the promise does. |
| `check/status.rs` | It is stricter than before. A founding lane is never excused, and in checked worlds the split comes from the commits, and not from the node that reports. |
| `check/archives.rs` | The assertions that moved are unchanged. O18 takes the node's own cutoffs for the truth, so in `lifetimes` only the model's readers would show a cutoff that is too high. |
| `bucket_freeing.rs` | The test of trims has its two lost steps back, and also demands that the trimming region frees at once. It is as strict as it ever was. |
| BUG-4681's test | The 5 s are fair for a lookup in the background, and the later assertions are exact. But its probes begin the lookups, so it shows only that a broker that is being written to obeys. |
