# 970: Where the time goes before the speed work

2027-01-10. Status: measured. Code: 78080a16. The method and the limits are those of [870](870-where-the-time-goes.md).

**The host withheld 8 to 10 of 32 cores, so these runs show a starved machine.** The shares of the work are as in 870: about a third is Sennit's own code, and most of the rest is the kernel moving bytes.
Each is one run, with nine or more servers and the load on one VM, logs on tmpfs, and new seeds. Neither had a violation or a failover.

| | `full-load`: 3 million a second for 20 s | `catch-up-full`: 30.1 million behind |
|---|---|---|
| **It took** | 1.89 million a second on 10.9 server cores, or **5.8 µs an entry** | **8.85 s** |
| **The limit** | 1.5 µs, for the copies and checksums that each byte needs | 3.0 s for the fullest node's bytes, and about 4.7 s for a quiet machine of this size |
| **Phases:** half, 90%, last | Acknowledged after 7.4, 12.1 and 19.5 s. Read here 0.1 s later, and elsewhere 0.4 s later. | Nodes stored 1% at 1.0, 1.2 and 1.2 s, and 99% all at 8.8 s. Readers all ended at 8.85 s. |
| The long tail | None among nodes: an append spent 173 to 191 ms inside each. | None |
| Single requests, typical and slowest 1% | 7.4 and 15.8 s, nearly all of it before the SDK had room | Local appends 12 and 57 ms, and local reads 22 and 130 |
| **Computing** | 5.2 cores: own code 3.9, copies 0.5, checksums 0.5, the rest of the kernel 0.3† | The far region's threads: bulk 2.0 cores, data 1.4, clients 0.7 |
| **Sending and receiving** | 2.7 and 1.8 cores† | Within those, of which 2.5 were in the kernel |
| **On disk** | 2.4 cores† | 2.2 writing and 1.0 reading |
| **Waiting, and for what** | For a CPU: 14.7 cores' worth of server threads. Sleeping and waking took 1.1.† | Uncopied entries waited for their source 53 to 100% of the time, and otherwise for the disk. |
| **Why the last were last** | The host. The slowest seconds had 11 to 12 cores withheld. | Readers end together, since admission follows the slowest lane. |

† From a profile of four seconds, in which the servers took more than their mean.

## What was chosen

One machine with its logs in memory is limited by the cores that it gets, and no single function of Sennit's takes over 0.2 of them. So the work goes where users meet larger gaps: heals over real networks, the cost of kept history, placement that never rests, and fleets of small clients. Each has a table of its own.

```sh
testing/scenes/where.py full-load --duration 20 --seed 9701 --profile 22 26
testing/scenes/where.py catch-up-full --seed 9702
```
