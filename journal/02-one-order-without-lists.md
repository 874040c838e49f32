# Epoch numbers are Lamport clocks, and stamps name their origin

2027-01-01. Status: in use. Code: `crates/protocol/src/region/epoch/mod.rs`.
Nothing was measured.

## The problem

In the first design each epoch record held an ordered list of the remote epochs that it admitted, because
central 17 may depend on far 9 or the other way round. Readers needed those lists, and so needed the epoch log or a
copy of it. Catching up after a ten-minute split meant lists of 60,000 epochs for each origin.

## What we built instead

When a region opens an epoch it numbers it above every epoch that it admits. A cause then always has a lower epoch
number than its effect in another region, so entries that are admitted together can simply be sorted by stamp. The
list becomes one number for each origin, the *links*, however large the backlog. The region's whole order is
`(admitting epoch, stamp)`.

Putting the origin in the stamp's lowest bits makes that a total order, and makes a stamp an entry's identity in
every region.

Each lane logs the links as entries of a pseudo-shard, and each record's header repeats the newest. So the index
that serves shards also serves admissions, and "which local epoch admitted this?" is a binary search over headers.

We thought that a read to the end then had no need of the epoch log: a remote entry is delivered on a shard only after
that shard's lane has adopted the admitting epoch. The simulator showed the hole, which is a remote *atomic* entry
delivered on one shard and missed on another. So such a read asks the epoch lane, as the first design did. But where
that design waited for the epoch log's failover, this one asks all the other lanes and goes on.

## What it costs

Epoch numbers jump, so they do not measure time. Every lane writes every admission, 100 times a second while remote
entries flow.
