# The full load on separate, unequal machines

2027-01-10. Status: a measurement. **It held 2 million appends a second and not 3,** on machines where the bare control fell seconds behind.

## The questions

One machine has one kind of core and no network, so it cannot answer these. The fast path, compressed records, [weights](725-weights.md) and one lane for each node have never run on separate machines.

On a *slice* of three sites of nine servers and four generators, with the full load's bytes for each server:

1. How far is Sennit from the bare control?
2. Does one lane for each node balance as well as two?
3. Do weights come to rest?
4. What limits a catch-up, and do eight connections from the first byte still help?
5. Is CUBIC as good as BBR inside a site?

Then once on three sites of 27 servers, since a slice has a third of the peers and of the weak machines:

6. Do 3 million a second hold for five minutes?
7. How long do appends wait through a kill, a freeze and a loss of power at that load?
8. Is a hot spot of 800,000 a second taken whole?
9. How soon are 30 million entries readable after a heal?
10. How few servers hold the load?

A second slice asked whether the changes to weights helped, and a third whether a hot spot gains from using all of a long link's connections.

## The machines and the method

They were four-core VMs on shared hosts, in sites 150 ms apart, with tunnels on their own cores. **Under load, hosts withheld 0.4 to 1.0 cores from the average server, and up to 2.5.** In [470](470-the-full-load-on-separate-machines.md) the average was 0.2.
A third of the machines were starved at any time, and which ones changed within minutes. So compare runs only within a table, and trust no single pair.

The load is 470's: 200 random bytes, Zipf over 400 shards, 2% atomic, no TLS, and every region reads everything. A slice adds a hot shard, so that its hottest lane is as hot as the full load's. Lanes were always staggered. The builds also logged what the controller read.
Times are p50/p99 in ms, over all generators. No run that finished had a violation. "Part" marks one in which some readers were still behind when it was stopped, so it was checked only in part.

## The slices

These are at 1 million a second, in the order run. The first set of machines ran f419fed2. The second had the first changes of [791](791-a-weak-node-stays-relieved.md), unless marked old.

| Run | Append | Local delivery | Remote | Moves a minute |
|---|--:|--:|--:|--:|
| The control, by generator | 49–182/251–1,074 | | 121–286/377–5,092 | |
| 9 lanes | 45/1,237 | 252/6,226 | 1,081/7,209 | 32 |
| 18 lanes | 48/260 | 213/2,228 | 741/2,621 | 41 |
| 9 lanes, wide links | 36/750 | 214/4,817 | 819/5,931 | 48 |
| 9 lanes, BBR inside a site | 37/457 | 152/2,867 | 709/3,473 | 51 |
| 9 lanes, with a kill, a freeze and a loss of power | 31/185 | 121/815 | 485/2,900 | |
| The second control | 18–156/64–1,744 | | 110–394/622–6,359 | |
| 9 lanes | 35/297 | 160/3,506 | 647/3,834 | 46 |
| 18 lanes | 31/158 | 100/446 | 403/2,687 | 50 |
| 9 lanes, old | 29/774 | 133/1,507 | 590/3,342 | 48 |
| 9 lanes | 27/224 | 121/926 | 502/2,228 | 30 |
| 18 lanes | 33/153 | 117/500 | 434/1,212 | 36 |
| 9 lanes, old | 32/157 | 113/465 | 428/946 | 24 |

1. Sennit's appends were within the control's range, or nearly. The control cannot move load off a starved machine.
2. Two lanes for each node were better in most runs. 791 weighs that.
3. **Lanes did not come to rest,** with 8 to 17 moves a minute in each region. Nor did the machines.
4. 10.4 million were readable 7.0 s after a heal with 9 lanes, 7.7 s with 18, and 13.7 s with wide links. All three stored 1.5 to 1.9 GB/s from the second second, and then waited for one or two nodes. In the last, those were starved, and their windows for copies had shrunk, which was mended afterwards.
5. BBR's run was within the spread of CUBIC's, at the same CPU. Nothing changes.

Through the faults, the longest append took 1.0 s, an atomic one 1.2 s, and a dead client's entry 1.4 s.

### A hot spot, and wide links

The hot spot is 800,000 a second on four shards, beside 333,000. *Wide* links send over all eight connections in turn, with no report of congestion.

| Machines | Run | Hot appends' p99 | Remote p99 | Longest queue between regions in the median second, MB |
|---|---|--:|--:|--:|
| First | 9 lanes (took 96%) | 1,671 | 3,981 | |
| Second | 9 lanes | 385 | 4,555 | |
| | 18 lanes | 232 | 2,195 | |
| Third, with 18 lanes | Wide (part) | 3,686–4,588 | Over 15,000 | 31 |
| | As it is (part) | 520–745 | Over 12,000 | 19 |
| | Wide | 5,538 | 9,699 | 20 |
| | As it is | 1,360 | 6,291 | 36 |
| | Wide | 247 | 1,647 | 13 |
| | As it is (part) | 2,671–3,424 | Over 14,000 | 44 |

We expected wide links to help, since cold connections follow each move. **They showed no gain, so that commit is reverted.** The third machines also showed [BUG-4541](bug-4541-a-busy-reader-may-stay-behind.md).

## The full layout

It had 27 servers and ten generators a site, with 54 lanes. The code was 6a5a1032 with wide links, and all of 791 but its last rule. The least starved generators read the hottest shards, and the worst of eleven was left out. Servers were not chosen.

| Run | Append | Local delivery | Remote | Longest append, s |
|---|--:|--:|--:|--:|
| The control, 3 million, by generator | 60–240/1,412–4,185 | | 159–4,083/693–over 10,000 | 5.0 |
| 3 million, stopped after 70 s (part) | p99 up to 18,900 | | p99 up to 45,000 | |
| 2 million, for a minute | 52/330 | 237/848 | 848/1,909 | 1.3 |
| A hot spot beside 1 million (part) | Hot: 63–135/1,147–1,704 | | p99 1,786–16,000 | 3.1 |
| Faults at 2 million | 53/391 | 215/1,106 | 758/2,408 | 2.1 |
| 3 million on that cluster, stopped after 130 s (part) | p99 of 10 s: 157–5,079 | | p99 up to 41,000 | |
| 2 million, for five minutes | 46/367 | 202/2,212 | 688/4,293 | 8.4 |
| 2 million on 27 lanes, for 30 s | 33/261 | 133/696 | 506/1,712 | 1.4 |
| 2 million on 18 servers a site and 36 lanes, for 30 s | 51/598 | 240/1,704 | 1,163/4,948 | 3.5 |

6. **3 million did not hold, in two tries.** In the first, a third of one region was late at once, its leader fell silent, and hot streams never caught up. We stopped it, and ran the rest at 2 million.
   In the second, weights had settled, and the appends were taken. But the hottest shard's reader lost ground in every region, until retention overtook it after 70 to 110 s. At the end, most others had an append p99 of 170 to 290 ms, and a remote one of 1.4 to 2.9 s.
7. **The kill and the loss of power cost appends about a second, and the freeze 1.8 s.** Atomic appends took up to 2.2 s. One generator, which itself ran 250 ms late, saw 2.1 s, and a dead client's entry after 3.0 s. The others saw that within 1.6 s.
   The first two struck the head of a region's hottest shard, and the third an ordinary head, which returned with its disk. A client died each second in each region. Nothing acknowledged was lost.
8. **The hot spot was taken whole, with a p99 of 1.1 to 1.7 s.** Several hot shards' readers fell 10 to 16 s behind.
9. **31 million were readable 13.0 s after the heal,** and flowed after 0.7 s. Meanwhile append p99 was 103 ms, and local delivery's 249.
   The region stored 4.5 GB/s in the third second. From the fifth on it waited for the two hottest streams, each of 2.5 million entries over one pair of nodes. One was mostly waiting for the pacer, at about 55 MB/s.
10. **No count of these servers held 3 million. Eighteen a site took 2 million,** with no room to spare: each moved 78 MB/s in and 95 out, as 27 do at 3 million.

In the five minutes, Sennit used 64 cores and the machines 169. The median second had an append p99 of 317 ms, and a remote one of 1.6 s. Remote p99 was over 5 s in 37 of the seconds, and the longest append was not traced.
Lanes moved 243 times, and **44 of the 81 servers ended with a weight,** since a hold outlasts most spells of weakness. One lane for each node did no worse than two here, on 57 cores.

All of this cost 259 core-hours.

## What to try next

- Run it on quieter hosts. An earlier prototype of weights held 3 million there (725), so these runs cannot tell whether the code has become worse.
- A shorter hold, for hosts whose noise moves about.
- Trace BUG-4541, which was the first limit at 3 million.
- Let the pacer pass more while the live load is light, and spread one stream's backlog over its three members.
