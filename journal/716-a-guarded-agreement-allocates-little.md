# A guarded agreement allocates little, and still costs more than half of what it did

2027-01-10. Status: adopted. Code: `crates/protocol/src/state/tags.rs`, `crates/wire/src/tagging.rs`.

## The problem

A guarded append on two lanes cost a region's engines 41 to 57 µs, and the aim was half. The plan was a queue of deadlines, a ring of attempts, tags inline, and one reservation for many attempts.
We profiled first, with three nodes: 20,000 a second on 16 lanes, and 40,000 on four lanes with the cores overloaded.

| Share of the engines' time | 16 lanes | 4 lanes, overloaded | What we did |
|---|--:|--:|---|
| The allocator | 13% | 16% | Tags and guards are inline, and an eviction allocates nothing. By our count of the code, 36 allocations became 4. |
| The tree of shards that share entries (A8) | 4% | 1% | A hash table |
| Encoding long numbers | Under 0.2% | 4% | They are spread within a word. |
| Guards, locks and evicted stamps | 3% | 6% | One entry for a tag's locks, and no lookup for a guard that is newer than every eviction |
| The coordinator's own code, with its tables | 3% | 5% | Nothing. A ring could save only part of it, and one stuck decision would make a ring grow without bound. |
| The scan of attempts at each tick | Under 0.2% | 1.3% | Nothing. A queue would cost about as much. |
| Opening and closing reservations | 0.6% | 1.2% | Nothing. Sharing one would change what readers are told, for under 1%. |

The rest is flat. It is sockets, copies, and the cost of each record on each replica, mostly in cache misses.

## Figures

µs of the three engines' threads for each append, sampled for 4 s, at 20,000 a second on two of 900 shards. The four cores were of a busy VM. Runs in turn differed by a quarter, and showed no gain for certain.
So old and new ran at the same moment, to share the noise. "New" also has [715](715-guards-lock-all-lanes-at-once.md)'s timing and [717](717-busy-rows-stay-open.md).

| | Old | New |
|---|--:|--:|
| Guarded, 4 lanes, two pairs | 51.3, 52.6 | 47.4, 50.2 |
| Guarded, 16 lanes | 56.5 | 52.5 |
| Atomic with no guard, 4 lanes | 43.5 | 41.8 |

**That is 4 to 8%, and the aim is missed.** We guessed that the allocator's share would go with the allocations. It fell by about half, so much of it was cache misses that other code now takes.
At 40,000 a second an append took 31 to 40 µs, so much of the cost follows the records and the clock, and not the appends. To halve it takes fewer commits for an agreement, and not cheaper bookkeeping.
