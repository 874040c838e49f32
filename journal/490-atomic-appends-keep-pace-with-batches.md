# Atomic appends keep pace with batches

2027-01-08. Status: in use. Code: `machine/append/in_flight.rs` in `client`.

## The problem

[One region flat out](461-the-figures-of-0.5.md) took 2.2 million appends a second with an atomic p99 of 5 s. 0.4.0 took 3.3 million, with 130 ms. [BUG-2721](bug-2721-atomic-appends-starve-on-a-crowded-lane.md) has the cause of the waits.

## The options

Each row is one run of 4 s on a quiet 32-core machine, by `x.py` in e49c42b6. Times are p50/p99 in ms.

| An atomic append is sent | Flat out, millions | Append | Atomic | Four nodes offered 6 million | Atomic share there |
|---|--:|--:|--:|--:|--:|
| Within its own window, as before | 2.35 | 38/1,130 | 142/4,080 | 3.1 | 1.7% |
| Or once a later batch has gone, as in one queue | 2.35 | 45/1,480 | 135/1,560 | 2.18 | 3.0% |
| Within its window, plus eight times the batches in flight | 2.39 | 45/1,690 | 125/178 | | |

One queue makes every atomic append wait as long as the hot lane's backlog. It also lets a trickle of batches release any number of them. So we chose the last, with four and not eight.
Four is about the ratio of the two round trips, so neither kind gets more of a lane's work than the other.

With four, and other changes of that day, flat out took 2.5 to 2.8 million on two hosts. On the slower one, atomic appends took 118/872 ms and others 43/1,620. That is still short of 0.4.0, which was not run on those hosts.
The busiest network thread was 85% busy, and the busiest engine 63%. Eight would shorten the atomic tail, but its cost in an overload was not measured.

## Wrong guesses

- **That the window cost the throughput.** It did not. Nor did a head's windows: three times as large took 2.31 million, and a congestion signal four times as late took 2.42.
- **That it made `full-load` collapse.** That took 1.76 million before, and 1.65 with one queue. Servers and generator used 28 of the 32 cores.
