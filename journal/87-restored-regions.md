# A region detects that it has started on empty disks, or on old ones

2027-01-01. Status: in use. Code: `protocol/src/region/rollback.rs`, `epoch/provenance.rs`, `epoch/copy_spans.rs`, `controller/bootstrap.rs`
and `client/src/machine/history.rs`.
Repeat with `cargo test -p sennit-sim --test restored_regions`.

## The problem

Outside testing of 0.2 found two ways to lose a whole region's disks while `status` said healthy.

- A region that started with its disks unmounted formed a controller, and served as a new, empty log.
- A region that was restored from snapshots issued its epochs a second time. Far's "spend" linked to east's epoch 100, which had held the
  "deposit". East reached epoch 100 again without it, and delivered the spend.

## Empty disks: founding is a command

Kafka and TigerBeetle format each disk. We tell the running nodes instead, as CockroachDB does, for two reasons. A replaced node needs no
ceremony, since it learns from its peers that the region exists. And the command can first ask the other regions, and refuse if they know the
name. A flag on `sennit node` would have been simpler, but it would have ended up in a unit file.

At first any disk with a map counted as founded. But a map from before the first record describes an empty region, so one such disk
beside unmounted ones began an empty log. A disk now counts only if it has a record, or a map that knows of one. `admin found` returns
only once a record is committed, so it never has to be repeated after it has succeeded.

## Old disks: options

These were compared by argument. Only another region can know, and promise 8 forbids waiting for one.

1. **Hold appends after every cold start until the other regions answer.** It breaks promise 8 for every power cut in a split.
   We later added a wait that is bounded: see below.
2. **Ship nothing after a cold start until all regions have agreed.** One dead region would then stop the flow between the other two.
3. **Compare a link with our own epoch.** It catches the rollback only until the new history outgrows the old, which takes seconds.
4. **Jump epochs by the wall clock, or by a random amount,** so that no number is used twice. Links are bounds and not names, so a lost epoch
   still looks like a past one. We would also need a list of the gaps.
5. **Put a history's id in every record.** It is exact, but changes the header, the index and every checkpoint for an event that should
   never happen.
6. **Compare positions, one pair of regions at a time.** A record's generation names the controller that issued it, and a restored region always
   forms a new one, with random bits in its number. So `(generation, index)` already tells two histories apart.

We chose 6. Each pull carries the end of the puller's copy, which costs about ten bytes.

## Two holes in the first version of it

Comparing each lane by itself is not enough. If far's copies straddle the snapshot, one lane takes the new history while another holds the old,
and far admits a mixture. We tried rules for the receiver, such as admitting only when all lanes are in one incarnation. Each left the survivors
stuck for good if a region died just after an ordinary power cut. So the sender waits: a new controller opens the exchange with a region
only when **all** lanes have matched. That costs one heartbeat after a cold start.

Nor does it cover three regions. Central, cut off before the snapshot, rightly takes east's new history. Then far's spend arrives, and central has
an epoch 100. So the epoch lane now logs, with each admission, where its copy of each linked region's epoch lane ended. A region admits another's
epoch only if those positions are in its own copies. If the incarnation is the same, that is one comparison; otherwise it is one read. This also tells east
of its loss when it can reach far only through central.

## The way on

We considered letting the restored region fetch its lost records back. It would have to cut committed records from its logs, and to rebuild each lane's
state from copies that end at different epochs, with atomic appends half present. Retiring it and creating it anew is a path that already exists and is tested, and
the new region copies everything anyway. The entries that it acknowledged before it found out can be saved first.

## What is left

If nothing after the snapshot had been shipped, nobody can know. If only some lanes are rolled back while the controller keeps running, the region stops at the
next pull, but may have admitted an entry in that fraction of a second. docs/PROMISES.md says both.

A review found three more cases, with simulator scripts.

- **A reader that outlived the restore** went on from its index, and so got ten lost entries and then the new history less its first
  twelve. A read now carries the position of the last record that it was sent, and the lane compares that as it does a remote copy.
- **Sessions, contexts and bookmarks held only stamps.** A session that appended the deposit before the restore had its spend
  acknowledged and delivered after it, even with no split, because it retried before the first pull came.
- **A third region could mix the histories.** Central was cut off before the snapshot. It took east's new history on all lanes but one,
  lost that link, and took the old history of the last lane from far. Only the epoch lane's positions were compared, so it admitted both.

The next three sections close the last two.

## A short wait after a cold start

A process that the last controller did not know of answers appends with "retry" until every other living region is verified, or for 1.5 s.
In the simulator, entries flowed again 0.32 to 0.47 s after a heal that followed a cold start, and that includes the verification. So a restored
region that can reach the others acknowledges nothing. Nothing else rests on this wait.

## Anchors

Each origin's newest stamp now has an *anchor* beside it: a lane, and the position of a committed record at or after the entry. Receipts and pages
supply them. A region says that its history has diverged only if it holds another record there, or a later generation at a lower index. Neither
can happen unless committed records were lost, so a healthy client is never accused.

- An incarnation alone would not do. Every power cut begins one, and the fork is somewhere inside the last.
- A context's local anchor of the present incarnation needs no check. Any other costs one round trip within the region.
- The lost history may have had a later controller than the restored one. A replica cannot tell that from being out of date itself, and clients
  waited out their timeouts. So they also ask the lane's head for its end, which is fresh by promise 5. An end short of the anchor proves the loss.
- A remote anchor from an earlier incarnation takes a disk read, and the request needs no grant. So those reads are shared among tokens.
- A live client checks its own anchor when the incarnation changes, and holds its appends meanwhile. That left a race: an append that is sent on the
  snapshot's routes can arrive just as the node begins to lead. So each append names the incarnation that its client has checked.
- A page's anchor may lie well beyond the entry. If it is of a newer incarnation than a remote copy has reached, that copy cannot tell lag from
  divergence, and the client waits. docs/PROMISES.md states this.

## One history on all lanes

Admitting only while all lanes are in one incarnation has two faults. A backlog that spans a power cut would wait until the slowest lane got past it.
And if the origin dies just after a power cut, the lanes never agree. Allowing whatever another survivor has admitted cures the second, but lets the
mixture back in when the epoch lane has the old history.

So each copy notes the epoch that it had closed when it passed from one incarnation to the next. An epoch is admitted if there is an incarnation
that all lanes have records of, and by whose end all had closed it. A new controller gives every lane a generation, and bundles end with an incarnation,
so that there always comes to be one. The notes are kept in memory, and only heads report them. A head that lacks one falls back on what another
region has admitted, since stuck survivors would be worse than a mixture that needs a restore, two changes of links and a restart.

## What these cost

Three regions of three nodes on one 32-core VM, with logs in memory, took 300,000 plain appends a second. That is `testing/workloads/model.toml`
with those figures, and without its limits or atomic appends. The two commits ran alternately, three times each, for 12 s.

| | Server CPU-seconds for a million appends | Append p99, ms |
|---|---|---|
| Before the wait, anchors and boundaries (`cf6009d`) | 43.3, 44.0, 43.1 | 18.1, 8.2, 9.2 |
| After (`dfb2d70`) | 44.5, 44.6, 44.2 | 16.4, 8.7, 8.5 |

So they cost 2 to 3% of the CPU at this load, where rounds dominate. In a profile, the largest new part is each head listing its stretches in
every round, which could be done only when they change.

## A bug in the gate

A region dropped the records of one that it had yet to verify, but still took its answers as a sign of life. If one lane's
link between them stayed cut, it never finished verifying, and never tried a relay either. A simulator seed found it within the hour.
Such a source now counts as silent.
Its records are held until it is verified, since to drop them cost another seed a round trip of its heal.
