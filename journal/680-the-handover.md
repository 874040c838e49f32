# Lanes that split: the handover, and the client

2027-01-10. Status: built. Code: [`lane/head/handover.rs`](../crates/protocol/src/lane/head/handover.rs), [`machine/splits.rs`](../crates/client/src/machine/splits.rs), [`wire/layout.rs`](../crates/wire/src/layout.rs).
[670](670-lanes-that-split.md) has a lane's birth and the fence.

## The problem

From a fence on, a child takes half of its parent's shards. Whatever a client was promised of a shard must hold across that: its order, a retry, a guard, a writer's fence, a producer's numbers, an offset.
A cluster that never grows should not notice any of it.

## The layout

`Layout` is passed by value in hundreds of places. It stays `Copy` by pointing at an interned set of splits, of which a process meets about one for each split. Its encoding leaves them out.

**Wrong first design:** each split stored a list of parents, so that the busiest lane could be cut into any number of equal parts. It was written and tested. But two regions could then define one lane differently,
and nothing could mend that. With linear hashing the count is all there is to know.

## Appends

An append names how many added lanes its client routed it by. A lane that has more refuses it as `Resized`, and one that has fewer makes it wait. So a lane refuses a suffix of a client's batches, and the replay of raises ([410](410-raising-a-count.md)) does the rest.

| Option not taken | Why |
|---|---|
| Every append names a fence, as the study had it | Every raise would then pause every client, in clusters that never grow too. |
| Refuse only a batch with a shard that has left | The next batch could pass it, with a later entry of a shard that stays. |
| Have a participant check the layout | It need not. A reservation from beyond the fence takes its coordinator there too, which checks again as it decides. |

A keyed batch is cut as of each raise and split since its key was bound, in the order of their epochs. A part of an old cut is sent under the *present* count, only in case it is a repeat.
Under the old count, a lane that had yet to split could refuse one attempt's part and then take another's.

A key's lane is chosen by the layout at the key's date, so keys spread over the new lanes and none moves. Undated keys and writers' names stay on the founding lanes.

## The handover

The child pulls, so an overruled or restored child just asks again. The parent answers once the epoch before the fence is closed, since an open reservation may still write a tag.

| What | Why it moves |
|---|---|
| Tags | The study would have refused every guard from before the fence. But `StaleGuard` tells its caller to read past an entry, and a quiet shard has none. Groups would also have lost their commits at every split. |
| Producers | Otherwise a retry is stored twice. |
| Writers' fences | Otherwise an earlier opening could append to the child. An opener that a parent answers from beyond the fence asks the child too. |
| Counts of topics | Otherwise the first append to each topic would wait for the epoch lane. |

Two faults showed in the first tests:

- A producer's row has a field that is encoded by version, and a record's changes have no version label. 19 of 62 seeds stopped on it. The row now travels as a type of its own.
- A child that lost its head logged the same tags twice, which pushed others out. The guard was then called stale, which is safe but needless.

## Readers

A reader has a cursor in each stream that has held its shards. The child's begins at the fence, so it needs no record of the child's before that. The parent's is dropped once it has passed the fence, unless it has other shards.
A gap's mark obeys the same spans, or a count would include one that no reader meets. Admissions come from a founding lane, since a child lacks the old ones.

**X4 cannot rest on the order of messages.** The first plan was that a node sends its routes before any later page, and that the client trusts this. On TCP that holds.
But the client's contract, and the simulator, let any answer be late. A reader would then pass the fence on the parent's watermark, and skip the child's entries without a word.
So routes say up to which fence they are complete, and the client takes any answer from beyond that for lost. That is one check in one place. Every operation then only has to notice that the layout has changed.

A run's head knows only its own lane's totals. The client counts the ancestors once for each shard and origin, and keeps that while the shard's numbering lasts.

## Evidence

`processes::handover` grows three regions from 3 lanes to 12, under pipelined, atomic, guarded and keyed appends, an idempotent producer, a named writer and a group. The figure is the longest wait of the last kinds of append while lanes split, with no kills, in debug builds.

| Machine | Nodes in a region | Longest wait |
|---|--:|--:|
| 32 quiet cores, one run | 12 | 54 ms |
| Four shared cores, two runs | 5 | 820 and 226 ms |

With 12 nodes a region on those four cores, the added nodes never reached the other regions, before any split. That looked like starvation, and the test now sizes its cluster by the machine.

Ten bugs were planted, and nine caught at first. The tenth, an opener that does not fence the child, survived because its test's client heard of the split before its second round of requests. Another script now splits between the two.

At first the client held back a child's new entries with `NoRoom` until the parent had answered. Now the child's queue takes them, and is paused with its parent's. That is less code, and the caller sees nothing.

## What it still costs

- A read to the end, a count and a trim ask every lane that has held the shard: one more for each doubling in which it moved.
- A reader with several regions takes old admissions from the shard's founding lane.
- A parent keeps its rows for the shards that have left, until they age out.
