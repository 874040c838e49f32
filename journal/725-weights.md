# A machine gets load by what it can carry

2027-01-10. Status: in use. Code: `control/placement/{weights,heal,balance}.rs`, and the mean round trip in `link/src/meter`.

## The problem

The balancer gave equal bytes to machines that were not equal. On 81 four-core VMs at 3 million appends a second, hosts withheld over a core from seven. Three of those were at one end of the slowest hop in 62% of the late samples, and a region fell 12 s behind.
Ejection seldom took them, since their load explained their slowness. A remote entry waits for such a node several times: to close its epoch, on three hops of copying, and to be admitted.

A prototype raised a node's weight by a quarter in each second that its round trip was over 1.5 times the median and 5 ms, and lowered it by 0.5% otherwise. It held the load, with a remote p99 of 0.93 s over 15 s.
But it placed lanes 156 times in 100 s, and over that time the p99 was 1.7 s. What is described here has not yet run on separate machines.

## The design

- **The signal** is the mean round trip of the append path's messages, and the floor of the node's fsyncs. Each message already had a stamp, which now echoes the mean too, so a heartbeat has one number and not one for each peer.
- **The excess is summed,** to 45 ms and over three seconds at least. By estimate, three high samples in a row would have come by chance three times in the simulator's test of steady load on noisy machines.
- **A weight holds for five minutes,** and twice as long after each relapse, up to 40. We did not forgive only under load, as was first planned: a cluster that stays light would never give a mended node its share.
- **A node that is late at a weight of 8 is set aside.** No weight moves an idle seat, and the epoch lane's are idle, though everything waits for them.
- **Each node is told its weight,** and says it in its heartbeats.
- **Heads are dealt out by count,** before any move for load ([BUG-4410](bug-4410-a-new-node-led-no-lane.md)). A move for load takes a head from a node at its share only if that node is overloaded.
- **The controller keeps still** for the first minute of a split, but for weights and heads. After the heal it moves nothing for balance, and ejects only a hung disk, until the backlog is admitted or for 20 s.

## Figures

These are from `testing/sim/tests/sim/weights.rs`: two regions of five nodes, where one node stops for 80 ms in every 100.

| Remote p99, ms | No straggler | With one, before | With one, after 20 s |
|---|--:|--:|--:|
| Five lanes, and it is in the origin | 130 | 190 | 130 |
| Twelve lanes, and it is in the readers' region | 140 | 310 (its first 3 s) | 140 |

With six lanes on six nodes, and a half-speed node in each of two regions, remote p99 is 2.2 s in the first ten seconds. From the thirtieth it is 170 ms, beside 150 with equal nodes, and no lane moves. With 18 lanes it is 180, beside 160.

## What went wrong on the way

**Weights spread through a full region.** With six lanes on six nodes, relieving the weak node gave another two heads, and more than it could carry. That one gained weight, and within 25 s five of the six had. Then the overloaded leader lost its seat, and all weights with it.
So a node that has a tenth more load than any punctual one gains weight eight times more slowly, by the least step, and not at all if another was late with as much.

That case has no cure by placement: a half-speed node with one head is as full as a usual one with two. It ended with a p99 of 1.1 s and 13 moves in 25 s, where 0.6.0 had 3.7 s and 18. **With one lane for each node, weights can move only what there is room for in whole seats.**

**A hold of 30 s was too short.** With a half-speed node in each of two regions of six, remote p99 fell from 3 s to 170 ms within 20 s. Then the weight fell, the node got its head back, and the p99 was 1 to 2 s for eight seconds. Each such trial costs that much, and an underused node costs little.

**Two large entries made a sound node heavy,** on links of 1 MB/s. Its load is now that of the same second, not a minute's mean, so a burst counts as load that no other node has proven. Excusing any node with a slow message under way passed too, but could hide a weak one.

**The weakest node hid itself.** Its rounds were so long that too few messages came to give a mean, and its bursts made its peers' ticks late, which raised everyone's slack to 200 ms. Its region stayed 2.6 s behind. A node with no mean is now judged by how late its ticks run, and the slack is twice the region's lag, where ejection allows six times.

**A straggler kept its last seat for ever.** As one follower of the epoch lane it had one peer, so it gave no reading. A node that is already heavy is now judged by one peer.

**An empty heavy node blocked every move,** by reading: it was always the least busy taker, and always refused. Takers are ranked by their load with the seat.

## Ejection stays

We expected weights to replace the rules for long round trips and slow links. Without those two rules, ten of the simulator's fault tests failed. A follower whose link fell to 50 KB/s held its lane up for 10.5 s, where one second is promised.
Weights need seconds of evidence in order to rest, and a mean of whole messages does not see a large one that has yet to arrive. So the two divide the work: ejection takes a node that is sick, within a second, and weights relieve one that is merely weak.
