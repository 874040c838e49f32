# The origin measures lag, from times in its lanes' state

2027-01-01. Status: adopted. Code: `crates/protocol/src/state/entry_times.rs`, `crates/client/src/status/lag.rs`.
Repeat with `cargo test -p sennit-sim --test status` and `cargo test -p sennit-protocol entry_times`.

## The problem

Lag was the time of the origin's newest record, less that of the copy's newest. On a quiet lane that is the gap between two
writes: a 3 s split showed 26,354 ms, and an entry that had been stuck for 30 s showed 1,063 ms. The metric came from the
lagging region, which in a split cannot know what it misses.

Lag is now the age of the oldest entry that the other region has not admitted. That needs the time of the first entry after
any given epoch.

## Options

The first three were rejected by argument, and not built.

| Option | Why not |
|---|---|
| Read the first missing record from the store | A bundle keeps only its last record's time, and splits are when bundles are made. Reports would also wait for a disk |
| Keep the times in memory | A restart or a new replica in a split forgets them |
| Keep them in the epoch lane alone | Entries would have no time while that lane is down, which is one cause of lag |
| **Keep them in every lane's state** | Checkpoints and transfers already carry it, and it is derived from headers, so no record grows |

One time for each epoch would be 8.6 million a day on a busy lane. So old epochs share a time, as in an exponential histogram:
a span lasts at most a twentieth of its age. The test holds a simulated day to under 700 spans. Nothing is pruned once it is
shipped, so the state is the same on every replica, and a region that is added later gets a true lag too.

## Who reports it

A report lists the spans that some region is not known to have admitted. `status` has the other region's reports too, so it
compares exactly. The metric has only what the origin has heard, by hail or through a relay's copy of that region's streams.
It is late by up to a hail and a round trip, and it counts an entry that arrived just before a cut until the heal.

Both ends of the subtraction are the origin's wall clocks. If one of those jumps, ages are wrong by the jump.

## The alerts

`crates/cli/tests/processes/alerts.rs` scrapes real nodes through each kind of trouble, and has `promtool` evaluate the
shipped rules against the samples. It fails unless every rule in the file was seen to fire, and none on a healthy cluster. The
samples are real and the clock is not: scrapes are said to be a minute apart, since one rule waits for an hour.
