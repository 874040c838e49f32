# One shipping window for each pair of nodes

2027-01-08. Status: adopted. Code: `ship/{inflow,outflow,sessions,senders}.rs`.

## The problem

Six controls acted on each feed: its credit, a timed grant, a share of the node's credit, a head start, a free first epoch and a loss detector. Feeds did not know that they shared a link,
so each took the whole link for its own (BUG-395), and the last lane's first epoch queued behind the others' windows. Each feed also sent its own messages, and each message of records made the receiver visit every feed.

## The design

All feeds between two nodes are a session. It has one window and one rate. A heap picks the feed with the oldest epoch, and one batch carries the records of all. That replaces the head start, the free first epoch and the shares.
History has a second session, since its records wait for an idle disk and would otherwise hold the window.

The receiver sizes the window, because it sees when records arrive and owns the memory. It takes the greater of two rates: what one grant delivered, and the session's share of the speed of the burst in which that came.

| Option | Why not |
|---|---|
| A fixed first window of 8 MiB | It queues 16 s on a link of 4 Mbit/s. |
| Grow by the queueing delay, as FAST TCP does | It needs the base delay. A delay that begins during a catch-up would close the window (BUG-511), and forgetting the base lets sessions take each other's queues for it. Not built. |
| Trust the whole burst | On cards of 3 MB/s that were half full, local delivery reached 445 to 825 ms. An eighth of it is used. |
| Restart feeds only when the link resets | A relay can lose a batch with no reset at either end, and about a hundred scripts drop records silently. So a gap restarts its feed, and `Sent` still finds a lost tail. |

On a link with no limit, a session's window goes from 24 KiB to 1 MB and then 33 MB, in two round trips. It used to double at most.

## Wrong guesses

- The window did not grow while half of it waited for the disk. But that was judged as a batch arrived, when all of it is waiting, so 64 MB took 4.7 s. Now 8 MiB may wait.
- A record's absence was taken for a loss as soon as `Sent` overtook it. A path that delays only large messages would then send everything twice, so there is one fixed wait of 60 ms.

The simulator gives each item a batch of its own while a script has a filter, so scripts still select by stream.
