# 722: Clients move between threads by load

2027-01-10. Status: in use. Code: `net/balance.rs` and `net/client/moves.rs` in `node`.

**The problem.** A node's first 32 clients shared the thread that carries replication, and the next 512 shared one other, however busy they were. In `bulky`, with 240 clients, that thread was 82% busy while four had nothing to do.

| Option | Verdict |
|---|---|
| Deal clients evenly over all threads | Each thread in use costs its own wake-ups, at any load. |
| Give a new connection to the least busy thread | Fleets connect first and get busy later, so it seldom has anything to go by. Not built. |
| **Begin as before, shed above 60%, and return below 40%** | A light load is on the same threads as before. It pays one look at the thread's CPU time in 250 ms. |

A thread sheds after two such looks, and at most 256 clients in each, so it reacts in half a second or more. A shorter burst is over by then.
The thread that carries replication sheds only once [the engine has left it](353-a-busy-engine-has-its-own-thread.md), since that relieves it of more.

**One mechanism.** [Heavy readers](654-heavy-readers-move.md) had their responses passed on by their first thread. That would put a busy thread in the way of the clients that had just left it.
Now the engine keeps a table of the clients that have moved, and its round is the barrier between the two threads. Heavy readers move that way too, to the least busy thread.

**[737](737-lone-entries-are-not-held.md) has runs in turn, which show a gain.** These are earlier single runs, which also have [720](720-batching-behind-a-node-that-lags.md)'s first form and [721](721-a-receipt-stands-for-a-ping.md). The later ones were on another host, which withheld 0.4 to 0.7 cores.

| Scene | Append p99 in ms, before; after | Server cores | Busiest server thread |
|---|---|---|---|
| `bulky` | 26; 48 | 8.3; 10.3 | Clients at 82%; replication at 68% |
| `narrow` | 18; 28 | 12.8; 12.9 | |
