# The simulator asks the disks what it may break, and judges servers by what they hold

2027-01-01. Status: in use. Code: `testing/sim/src/faults/model.rs`.
Repeat with `cargo run -p sennit-sim -- --seeds 3000`.

## Which damage is fair

Sennit promises to survive as long as, for every committed record, one replica that synced it keeps an undamaged disk
until repair is done. A simulator that stays far inside that rule tests little, and one that strays outside it reports
losses that are not bugs. "At most one faulty node at a time" is of the first kind: it never wipes two replicas of
three together with the controller.

So before each wipe, rollback or bit flip, the simulator opens a copy of every disk in the region, as after a power cut,
and sees which of them hold all that each lane has committed and admitted. It may then destroy everything but one such
disk for each lane. It does not ask the servers whether repair is done, because that is one of the things under test.

## Why a history is not enough

The first version relied on the clients' history for freshness. With bugs planted one at a time:

| Planted bug | Seeds until the history showed it | After the changes below |
|---|---|---|
| A read to the end does not wait for open slots | 568 | 3 |
| A head answers "where is the end?" without its barrier | none in 100 s of seeds | 349 |
| A late outcome closes another slot of the same attempt | none in 100 s of seeds | 14 |
| A new head skips a generation that may have committed | none in 100 s of seeds | 2 |
| A replica takes messages from an old generation | none in 100 s of seeds | 423 |

A client has to be in just the right place to see a stale answer. The simulator knows the true log, so it now judges
every answer as it leaves the server. The rest was reach: storms that last for a whole run, clients that are cut off
together with a deposed head, and work aimed at the moments when a server says that it is recovering.

The same goes for promises 8 and 9. In 4,000 seeds the history had no chance at all to judge a flow round a cut, since an
entry must be in flight at the right moment. A check that sees the links had 3,130 chances in 3,000 seeds.

## What did not work

Keeping the seeds that once failed. Any change to the code changes what a seed does, so they keep only the shape and the
mix of faults. They are still run, but the bugs that matter are also pinned as scripts.
