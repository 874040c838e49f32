# Three of the four old seeds failed because lanes moved

2027-01-02. Status: open. Code: `controller/balance.rs`, `shipping/mirror.rs`, and the node's `transport/outbox.rs`.
Repeat with `cargo test -p sennit-sim --test old_seeds -- --include-ignored`.

**The problem.** The [four open seeds](101-fresh-seeds-for-0.3.md#four-that-stayed-open) passed only because later changes had moved their schedules. All four still fail at e9d52bf. We took one
suspect out of that commit at a time, and then wrote a script of what was left.

| Seed | It passes at e9d52bf | Cause | On the present code |
|---|---|---|---|
| 43003378 | Without the balancer | It moved three lanes of the receiving region in the second after a heal. Each new gateway began its pull again. | Four moves delay the first entry to 1.1 s. With none it takes 0.5 s. |
| 50200210 | Only without moves off full disks after the heal | The same, but the lanes left nodes that had just filled | The same script |
| 50701420 | Without the balancer | It gives a lane to a node that has room. Merging that lane's history fills the node, which loses its lanes, and has room again. | An idle region moves lanes five times in every 30 s. |
| 50102030 | Its appends do, once answers overtake pages as in a real node (e91fce7) | A reader's small page still waits behind 1 MiB pages for the same client's other readers. | That reader waited 0.6 s, and now waits 0.4 s. |

The first and third need the balancer's successor, and moves that start the new member's feeds before they end the old one's. The second needed [a shorter way to the backlog](#moves-in-a-heal), which
makes the script of the first two pass. The third's script still fails, and is listed in [open.md](open.md). Before that fix, 1 of 2,400 fresh seeds with limited links found the first.

**The fourth is not the balancer's,** and [189](189-a-clients-reads-share-its-link-fairly.md) fixes it.

**A wrong guess** was that a backlog on several former members made heals slow by itself. Only its first epoch is needed for entries to flow, and that costs one more round trip.

## Moves in a heal

**Seed 50200210 is not the balancer's** (BUG-255). This is its trace at e9d52bf, for the lane that was last. A round trip takes 150 ms.

| After the heal | What happens |
|--:|---|
| 0.16 s | Both regions move the lane off full disks. The origin's backlog now begins on former members. |
| 0.61 s | The gateway has tried one node that had left the lane, and learns from another who holds the backlog. |
| 0.75 s | The gateway's disk fills, and it is replaced. |
| 0.77 s | The records reach it, and it drops them. |
| 0.95 s | The new gateway learns who holds the backlog, and pulls again. Its records would come at 1.1 s. |

Make before break would not help, since a full gateway can store nothing. So the second round trip had to go.

| Option | Outcome |
|---|---|
| The origin's member fetches the first epoch from the holder, and sends it | Tried: 0.52 s falls to 0.37 s with no moves, and 1.10 s to 0.96 s with four. Not kept. By our reckoning it adds up to 0.4 s where the first epoch is too large to fetch in 200 ms. |
| The member forwards the pull to the holder | Kept. The holder answers the gateway directly, and no record takes an extra hop. A pull now names its receiver. |

The member still answers `HeldBy`, with that holder first. The gateway turns to it as before, but keeps the feed's id, since a new one would have the holder send everything again.
If the forwarded pull is lost, the gateway's own opens the feed. Only a member forwards, and only a pull that came straight from another region, so none can go round in a circle.

**Our first script failed for another reason** (BUG-253). Its lane had moved back to the nodes that held the backlog. It lost 240 ms because the second member of the receiving lane asked the new gateway
a moment before that could serve. It then turned to the third member, which was pulling from it, and only a probe ended that. It now asks the gateway again, and that script takes 0.96 s, where it took 1.2 s.

## The thin link

`a_thin_link_is_not_filled_with_repeats` passed only by its seed: up to 7 of 16 others kept the link busy for over 24 s, with 16 s of entries. It was not the pacer.
A node that became a gateway took 4 MiB of credit for each lane, on the grounds that the stream had been flowing. With a backlog it used all of that at once, and the next restart wasted what was queued (BUG-251).
Now only a copy that is keeping up takes over a wide window. Deleting that rule altogether failed `moving_lanes_delays_remote_entries_by_one_round_trip`.

About one seed in twenty still takes 25 s. There the restarts have made one node the gateway of every lane, so its own restart wastes the region's whole first credit. Shrinking that credit once a backlog
shows changed nothing, since each new pull begins with it.
