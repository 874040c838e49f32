# One interface for the layout

2027-01-10. Status: built, with no change of behaviour. Code: [`wire/src/layout.rs`](../crates/wire/src/layout.rs).

## The problem

A cluster is to gain lanes by *splitting* them: a child takes some of a parent's shards from a fence on, and old entries stay in the parent. The epoch lane keeps its number, so children come after it.
Callers assumed otherwise in three ways. They counted (`0..lanes`, `lanes + 1`), they took the epoch lane for the last (`lane > epoch_lane`, `replicas.last()`), and they asked `lane_of(shard)` with no notion of time.

## The design

The count is private, and `lane_of` was taken away until every caller had said what it means. It keeps its name, which the manual shows, for the lane that takes appends now.

| The caller means | It asks |
|---|---|
| Every lane, or those with shards | `all_lanes`, `data_lanes`, `lane_count`, `data_lane_count` |
| Does this number name one? | `has_lane`, `is_data_lane` |
| The lane that takes appends now | `lane_of(shard)` |
| The lane of one entry | `lane_at(shard, stamp)`. The stamp gives both the origin and the epoch. |
| Every lane that has held a shard | `lanes_of`, `streams_of`, `lanes_of_topic`, `has_held`, `shards_of` |
| What was fixed at the founding | `founding_lane`, `founding_lanes`, `has_same_founding`, `home` |

Lanes' numbers have no gaps, so a `Vec` over all lanes stays right. Tables of only the data lanes became `PerLane` or a map.

| Option not taken | Why |
|---|---|
| `lane_at(shard, origin, epoch)` everywhere | Most callers have no epoch: an append has no stamp yet. They would have passed one that meant nothing. |
| Streams with their spans of epochs | No caller could use a span yet. Readers and minima will (below). |
| `holds(region, stream)` | It would be a constant. Its callers are listed below. |

**Wrong guess:** that making the count private would find every assumption. It missed those that never name it: six uses of `.last()` on the replicas or the map, `split_last_mut` on the manifests, and tables that were collected from the data lanes and then indexed by lane.
No test can show that none is left, until a layout has a lane after the epoch lane.

**Evidence.** The simulator printed the same steps, faults and marks before and after, for 52 seeds of its four families, some with a stagger. That is 7.7 million steps.

## What a split must still change

Paths omit `crates/` and `src/`. This list is from reading.

### The layout's own value

`Layout` is `Copy`, and its derived encoding is in `Hello` and in manifests. Added lanes and splits must stay out of `Hello` and `Identity`, which have no version label.

| Who holds a layout | What is needed |
|---|---|
| The server, in `ctx.setup` | Added lanes can come from the cluster file at start. Splits arrive later, so `lane_of`, `lane_at` and `lanes_of` need a value that changes. |
| The store, in the `Identity` that it is opened with | The caller must pass the added lanes. `storage/recovery.rs` discards the state of a lane that `has_lane` denies, now with a warning. **A node that starts with an older cluster file must be refused before that.** |
| A backup | `keep/archive/restore.rs` reads every lane that any manifest names, and keeps the widest layout. Manifests must name added lanes, and `node/restore/mod.rs` must copy them to the new cluster file. |
| The client's `View` | It must learn from `Routes`. Until then `has_lane` calls a child's stamp forged (`machine/follow.rs`, `verify.rs`, `read/deps.rs`), or drops its signed position (`follow.rs`, `append/conditions.rs`). Wait for a node's word, as for an unknown origin. |
| Copies of that: `BufferBudget`, `NamedWriter`, `Topology` | They go stale. So do the `PerLane` tables of `append/budget.rs`, `append/mod.rs`, `numberer.rs` and `named.rs`, **which panic if indexed by a lane that they lack.** |
| Whoever calls `cluster.layout()`, and so knows only the file | `client/offsets/`, `recipes/batch.rs`, `recipes/salvage.rs`, `status/`, `retirement.rs`, `topology.rs`; `cli/topic.rs`, `admin.rs`; `node/net/client.rs`, for the size of a request and for grants; `ClusterMap::routes` |

### The lane that takes appends now

Each of these is right at one moment, and must survive a fence between two calls.

| Place | What is needed |
|---|---|
| `protocol/lane/head/append.rs` | An append to a shard that has left is `Malformed`. It must be a refusal that the client replays. |
| `lane/atomic/coordinator.rs`, `wire/tagging.rs` | Lanes are computed at the start, at each proposal and at the decision, while `write_atomic` goes by the stamp. An attempt must use one layout, and abort if its stamp is beyond a fence. |
| `Layout::coordinator` | Retries must agree on it. `NamedWriter::lane_for` asks it about a past append, so it must ask each layout in turn. |
| `client/machine/append/submit.rs`, `run.rs`, `placing.rs` | Replay into the child, in order. |
| `append/budget.rs` | It computes an atomic append's lanes again to release them, and must release what it charged. |
| `client/recipes/batch.rs` | A part's key contains its lane, so a retry must cut by each layout in turn. |
| `client/machine/numbering.rs` | A shard's numbering is its present lane's. A child must inherit it, and an overrule of the parent must raise the child's too (`ClusterMap::renumber`). |
| `client/topology.rs`, `cli/topic.rs` | Only the newest layout. |

### The lane of one entry

`record_builder.rs`, `lost_keys.rs`, the coordinator's receipts and a restore's `is_counted` pass the entry's stamp. They need only a layout that knows every split up to it.

### Every lane that has held a shard

These already loop over lanes, but have only ever had one.

| Place | What is needed |
|---|---|
| `client/machine/read/count.rs` | `conclude` overwrites an origin's count. **It must add the streams up,** and keep `last_dropped` for each. |
| `protocol/serve/totals/mod.rs`, `RecordBuilder`'s `RunPlace` | A run's offset counts only this lane's entries. |
| `client/offsets/search.rs` | It takes landmarks from the founding lane, starting at `last_dropped`, which must be of that stream. |
| `read/scope.rs`, `read/merge.rs` | A reader lists a shard under each lane, when it opens. It must gain a child's cursor before it passes the fence, drop the parent's after, and take admissions from a lane that has them all. |
| `Layout::stream_of`, in `read/merge.rs`, `read/seek.rs`, `read/cutoffs.rs` and `trim.rs` | It assumes that shards which share a lane do so for every origin. A split must keep that under a stagger, or these must group by stream. So must `check_shards` in `keep/retention/cutoffs.rs`. |
| `repair/gap.rs`, `lane/head/lost_copies.rs`, `state/shared_entries.rs` | They mark every shard that the lane has held. A mark beyond the fence would be in the wrong lane, so they need spans. |
| `keep/retention/cutoffs.rs`, `deleted.rs`, `node/security/authorization.rs`, `client/recipes/salvage.rs`, `append/named.rs` | Nothing that I can see. |
| `client/status/region.rs` | `shards_of` would list a shard under both lanes. It should show the present one. |

### Every lane

A minimum or an "all" over lanes must count a child as closed before its birth, and must not wait for one that is listed but unborn.

| Kind | Places |
|---|---|
| Minima | `region/epoch/advancer.rs`, `copy_spans.rs`, `keep/retention/mod.rs`, the cut in `keep/archive/restore.rs`, `client/retirement.rs`, `machine/regions.rs`, `status/lag.rs` |
| Waits for all, in a node | `context/range_map.rs`, `keep/archive/archivist.rs`, `marker.rs`, `keep/retention/grace.rs`, `region/deletions.rs`, `region/settings.rs`, `lane/log/trims.rs`, `lane/head/lost_keys.rs`, `lost_copies.rs`, `Mirrors::is_whole` |
| Waits for all, in a client | `machine/barrier.rs`, `read/frontier.rs`, the fence in `append/named.rs`, `status/region.rs` |
| Placing | `control/placement/planner.rs` places lanes only when the map has none, and `balance.rs` then places all. `control/mod.rs` and `context/mod.rs` ask every lane whether the region is new. |
| Shares that shrink with the count | `storage/store/mod.rs`, `append/budget.rs`, `ship/inflow.rs`, `archivist.rs`, `spot_check.rs`, `serve/reads/subscription.rs`. These should need nothing. |

### What stays as founded

`home` and `key_capacity` use the founding lanes. That stays right, but a child then takes no share of keys or of writers' names. To spread them, `home` must go by the key's date.

### Words and tools

`sennit admin overrule`, OPERATIONS.md and the glossary describe fixed lanes, with the epoch lane last. The benchmark's tables (`testing/lab/src/bench`) are sized by `founding_lanes`.
The simulator's faults, and many tests, choose lanes from `cluster.lanes`, so they would never hit a child.

## What lanes that stay in one region must change

These take every remote origin to have a stream in every lane, and so must ask whether a region holds it.

| Kind | Places |
|---|---|
| Copying | `ship/mirrors.rs` (`LaneMirrors::new`, `is_whole`), the offers and pulls in `ship/senders.rs`, the shares in `ship/inflow.rs`, the gateways in `lane/head/pipeline.rs` |
| Admitting | `region/epoch/advancer.rs`, `copy_spans.rs`, `order_marks.rs`, `context/regions.rs`, `remote_copies.rs`, `region/rollback.rs` |
| Keeping | `context/range_map.rs`, `keep/history/`, `keep/retention/`, `keep/archive/` (`Backup::streams` too), `serve/totals/`, the sources in `repair/backfill.rs` and `refill.rs` |
| Reading | Callers of `streams_of` and `stream_of`, `client/status/lag.rs`, `retirement.rs`, `machine/regions.rs` |
| Choosing a lane | `home` and `coordinator` can choose a lane that has none of the entry's shards, and a decision logs the payload there. |
