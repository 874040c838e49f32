# Clients find where a read starts, with ordinary reads

2027-01-01. Status: current. Code: `crates/client/src/machine/read/seek.rs`, `crates/wire/src/bookmark.rs`,
`testing/sim/src/check/starts.rs`. To repeat: any simulator seed that 4 divides.

A reader's place is one stamp for each origin. Each new start only has to work that out, so the server has nothing new.

| Start | How | Cost |
|---|---|---|
| A stamp | The entry's links give the other origins' places. | One read |
| A time | Each stream is bisected by its records' times, and then read until nothing lower can come. | About 30 round trips, for all streams at once |
| The last N | Any local record is a place in the region's order. Step back through one lane's, 2 to 16 times as far each time by how many are still wanted, and count with a real reader. | Reading about twice the stretch that holds them |

## Choices

- **A stamp means a causal cut, and not a place in the local order.** For a local stamp they are the same. For a remote one, the local
  place would take a search of the admissions, and two regions would give different entries. The price is that a concurrent entry can come first.
- **The server does not seek by time.** Its seeks assume that what they test only rises, and wall clocks go back. Forcing them to
  rise would let one clock that was a year fast spoil a lane's times for a year.
- **Both searches begin at the end,** with every lane raised to it. Otherwise a quiet lane could later stamp an entry below the start.
- **The last N never take "what is left".** Origins are trimmed unevenly, so that could leave out an entry in the middle without
  saying so. A step that meets a trim is halved, and the read fails if the entries are really gone.
- **A step that finds 256 KiB more than is wanted is given up, and halved.** At first it was read to its end. Steps grow while shards are quiet, so the last 20 entries of
  a shard that had once been busy fetched all 32 MB of it, where they now fetch 2.6. The console was blank after any large import. A step of one record is still
  read whole, so a backlog that another region delivered at once can be too.

## Joined bookmarks

Our first guess was to start at the lowest place, and drop what the other parts had had. But a quiet shard's bookmark is old, and
valid however much is trimmed around it. From there, a busy shard would be told "trimmed" of entries that it had read. So each part has
its own cursors. The bookmark's plain fields hold the lowest place, so code that ignores the parts repeats entries and never skips one.

An atomic entry that only some parts had got could be dropped or delivered. Workers apply an entry to their own shards, so dropping
it would lose the other shards' half.
