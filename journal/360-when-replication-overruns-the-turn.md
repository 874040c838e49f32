# When replication overruns the turn

2027-01-08. Status: adopted. Code: `flow/interval.rs` and `region/epoch/timing.rs` in `protocol`, and `stripe/striper.rs` in `link`.

## The problem

[The interval](270-one-interval-for-all-lanes.md) gives each report a slot, and the slots follow one another if a commit takes under 2 ms. If it takes longer, each hop waits for most of an interval ([BUG-2000](bug-2000-the-interval-slows-a-large-region.md)).
Polling every store's tips in the simulated model gave these median times for an epoch, in ms:

| | Open | All lanes leave it | Its reservations end | Followers hear | Crosses (75) | Relayed | Admitted | All lanes log that | Delivery p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 12 | 10 | 12 | 5 | 84 | 12 | 15 | 10 | 197 |
| With smaller stripes | 12 | 7 | 7 | 3 | 82 | 10 | 12 | 7 | 166 |
| And the chosen row below | 8 | 6 | 6 | 1 | 78 | 5 | 10 | 6 | 142 |

## The options

A stripe is now a millisecond of a congested connection, down to 4 KiB and not 16. That alone takes append p99 from 17.8 to 10.8 ms. The simulator's connections use the same function.
Each row has that. Sends and disk jobs are for a hundred appends at 30,000 a second, where commits are quick.

| When work may go | The model's remote p99, ms | Sends | Disk jobs |
|---|--:|--:|--:|
| In its slot | 166 | 60 | 13 |
| That, with epochs of 8 ms and not 12. All later rows have those. | | 65 | 13 |
| At both the start and the turn | 152 | 78 | 13 |
| Reports and epochs in any round | 155 | 89 | 13 |
| Reports in any round, and epochs and copies at the start and the turn | 146 | 93 | 13 |
| **Commits, followers' reports and epochs in any round, and the rest in any round from the turn on** | 142 | 97 | 22 |
| Everything in any round | 135 | 98 | 23 |

The last row puts copies in front of appends. Every quick row costs a light load half as many sends again, and it has no need of them: it delivers in 131 ms.
So a node takes the chosen row only while records have come or committed after the turn in 16 of its last 32 intervals. The counts of light loads are unchanged.

## Wrong guesses

- **That agreeing clocks would help the model.** They gave 199 ms. Its commits are too slow for the slots wherever those fall.
- **That reports at both the start and the turn would help where commits are quick.** They took 12% more sends, and saved nothing.
