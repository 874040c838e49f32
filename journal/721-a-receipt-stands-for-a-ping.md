# 721: A receipt stands for a ping

2027-01-10. Status: in use. Code: [`client/src/machine/pings.rs`](../crates/client/src/machine/pings.rs).

**The problem.** A client pinged every node each second. With 6,000 clients and 10,000 appends a second, that was 38% of the packets.

**The rule.** A node is pinged a second after the last request that it is known to have heard. To skip a tick of one shared timer would be simpler, but would leave gaps of up to 2 s, and a node gives up on a client after 1.5 (promise 7).

| A ping also | So |
|---|---|
| Brings a recent stamp | A receipt counts only if its stamp is the newest that the client has seen. A repeat's may be of any age. |
| Is what a node times the next ping against, to tell a pause from a cut link | One goes every 5 s in any case, which bounds the drift of the two clocks. |
| Must be answered after a node has said `Unheard` | No receipt puts that one off. |
| Shows a gateway that it is not cut off | A receipt shows that too. |

**The gain.** A client that appends to a node three times a second pings it once in 5 s, so it sends 20% fewer packets. That is a count from a script, and no time was measured.
An idle client pings as before, and so does one that only reads.
