# BUG-2741: a busy node's memory grew for minutes

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** In `main` the largest node took 1.2 GiB in a short run, and 2.1 GiB after four minutes ([461](461-the-figures-of-0.5.md)).

**The cause.** Nothing leaked. Heap profiles show 350 to 410 MB in use, of which the cache has most. The allocator had the rest, for two reasons.

- mimalloc puts blocks of 84 to 512 KiB in pages of 4 MiB, one size to a page. The sizes of messages follow the load, and a few cached ones kept each page from every other size. A map of one node's heap had about a hundred such pages, nearly all partly used.
- The [warm reserve](14-the-tail-was-fresh-memory.md) was one block of 128 MiB, which cannot fit among others. With it the largest node took 1,108 MiB, and without it 870.

**The fix.** `.cargo/config.toml` builds mimalloc without those pages, and the reserve is in pieces of 1 MiB. mimalloc has no option for the first at run time, and its crate has no feature. So `cargo install --git`, which ignores that file, needs the flag that [Install](../docs/INSTALL.md) shows.

These ran side by side on too few cores, with entries of 2 KB and no reserve. Each has the range of six nodes, in MiB.

| The allocator | After 36 s | After 73 s |
|---|--:|--:|
| mimalloc 3 | 748 to 899 | 852 to 969 |
| With sizes rounded to powers of two | 765 to 801 | 798 to 877 |
| mimalloc 2 | 714 to 789 | 808 to 861 |
| **mimalloc 3 without large pages** | 636 to 672 | 652 to 696 |

In `main` the last took 9.67 cores against 9.61, and jemalloc took 10.4. Our wrong guesses were the table of receipts, and records that pinned other lanes' messages.

In runs of 15 s, the largest node fell from 946 and 986 MiB to 874 and 885 in `main`, and from 1,330 to 825 at twice its rate. In three minutes of `main` it took 1,283 MiB after 40 s, and then stayed under 1,345. Each region had one node at 930, and that difference was not traced. The run of ten minutes has not been repeated.

**The test.** `memory_that_records_of_one_size_have_left_is_used_for_those_of_the_next`. Its pattern spreads over 891 MiB with large pages, and 260 without.
