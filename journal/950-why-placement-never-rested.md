# Why placement never rested

2027-01-10. Status: a measurement. **Lanes rest on equal machines, and on machines that stay unequal. They move without end only when speeds shift, and then the weights do harm.**

On 27 shared machines, lanes moved 227 times in 460 s, and 19 nodes ended with a weight. [790](790-the-full-load-on-unequal-machines.md) saw 8 to 17 moves a minute in each region. The limit is none, since the load was steady.

## The method

`cargo run -p sennit-sim --example placement -- CASE 9 SEED SECONDS COST` simulates one region of nine nodes and nine lanes, with uneven shards and one reader of everything. Counting begins after 40 s.
`COST` is the µs of CPU for each KiB sent. At 350 a usual node is about 35% busy, and at 450 about 45%, by estimate. A weak node takes 1.5 to 2.5 times as long. In `lasting` one node is weak throughout.
In `shifting` each node is weak for a third of its spells, which last 20 to 120 s. An append fails after 30 s.

## Before any change

| Case, cost and seed | Moves a minute | Weights raised | Heavy at the end, of 9 | Append p50/p90/p99, ms |
|---|--:|--:|--:|--:|
| Even, 450, 1 | 0 | 0 | 0 | 35/65/105 |
| Lasting, 450, 1 | 0 | 0 | 1 | 40/95/270 |
| Shifting, 350, 1 | 6.8 | 12 | 6 | 35/90/330 |
| Shifting, 350, 2 | 13.6 | 28 | 9 | 80/7,680/25,760 |
| Shifting, 450, 1 | 7.8 | 16 | 7 | 70/2,265/13,115 |
| Shifting, 450, 2 | 13.6 | 28 | 9 | 150/10,755/25,450 |
| Shifting, 450, 3 | 5.0 | 7 | 7 | 65/280/9,455 |
| A burst of four times the load for 10 s, 450, 1 | 2.0 | 1 | 1 | 45/4,890/10,115 |

Shifting runs count 300 s, and the others 120. All but 4 of the 234 moves in the shifting runs were for balance, so ejection is not the cause here.

## Why the last were last

Each weight cost two to three moves, and was held for five minutes, though the spell was over in one. Whole seats move, so the takers had four or five where their share was 3.3. When one of those turned weak, it could not keep up at all.
By reading, it was then the last to be relieved: its load was unproven, so it gained weight eight times more slowly, and the nodes that had recovered were held.

A burst's draining is partly arithmetic. The 27 machines got 39 million more appends while near their limit, so 135 s is what 290,000 a second of spare room would need. We do not know how much of it the moves cost.

[951](951-placement-has-a-budget.md) has the designs.
