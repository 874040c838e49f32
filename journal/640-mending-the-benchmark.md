# 640: Mending the benchmark

2027-01-10. Status: built. Code: `testing/lab/src/bench/load/{flow,sizing,contention}.rs` and `threads.rs`.

**The problem.** With thousands of small clients, the generator failed before the servers did, and nothing said so.

- It had one thread for each 750,000 appends a second. One thread can drive 500,000 batched entries a second, but only 35,000 to 40,000 lone requests.
- A step submitted at most 2,048 entries. Over hundreds of clients that is under one for each client and lane, so a late thread never filled larger batches.

## What changed

| Change | What it gains by itself |
|---|---|
| A paced step takes all that is due. | In a prototype on starved threads, 200 clients that offered 100,000 a second got 51,000 before, and all with steps 32 times as large. The servers' time for an entry fell from 16.1 to 7.3 µs. |
| Each region gets threads for its own peak: 0.8 µs an entry, 5 a request and 10 a packet, to be 40% busy. A scene's `threads` is now the least. | Not measured alone. The unit costs are from profiles of 0.6.0 under small clients. |
| The figures name the busiest thread of the servers and of the benchmark. | Nothing. It reads `/proc` once a second. |

The prototype ignored a scene's `threads`. Here it stays as a floor, so no scene has fewer threads than it had.

Together, on `crowd`, on 32 cores of a host that withheld one to four of them, in turn:

| | Append p99, ms | Server cores | Generator cores |
|---|---|---|---|
| ab601915 | 4,653; 299; 110 | 7.6; 7.2; 6.8 | 7.2; 6.6; 6.1 |
| Mended | 2,605; 141; 118 | 6.7; 7.2; 7.2 | 6.3; 6.5; 6.5 |

**The ranges overlap, so this shows no gain on `crowd`.** Both took all of its 115,000 a second. The busiest threads were an engine at 50 to 58%, and a generator at 62%, where the sizing aims for 40% at the peak. So the unit costs are too low for that host.

## The contenders' violations

Two overloaded runs, with waits of 40 s, had each counted one violation for each contender, and their text was lost. A failed read counted so, but so would a broken guard.

| Try | Runs | A contender's violation |
|---|--:|---|
| `medley` at 1.25 to 4.25 times its rate, on 5 to 16 cores | 6 | None. The wrong guess: its contenders are in a region that has a fifth of the load. |
| The same with five sevenths of the load in their region, on 2 to 14 cores, and p99 of 30 to 48 s | 13, and two that were killed | One: **retention had overtaken its read.** That was in one of the three runs with `retain_bytes` at 128 MiB. |

No run had a broken guard, though the overloaded contenders won only 3 to 10 times in a run. A failed read ends its contender, so it counts at most once for each, and a stall that lets retention pass one passes them all.
A broken guard counts once for each pair of winners, which has no reason to equal the number of contenders twice. So the cause is most likely the benchmark's: every other reader is excused when retention overtakes it.
The original count, of one for every contender, was not reproduced.

A contender that is overtaken now warns, starts again from the end, and goes on being judged. Any other failure is still a violation.

## Seen on the way

- Overload collapses the cluster. On 16 cores `medley` took 105,000 to 152,000 a second, of 300,000 to 566,000. In four of six runs, appends were still unanswered 30 s after the load.
- Two runs with 3,000 clients, at 300,000 and 450,000 a second, were killed, probably for memory. Four other runs shared that machine's 128 GiB. Which process grew was not seen.
