# 648: An independent test of the fixes to overrules, leases, retention and appends

2027-01-10. Status: a record. The tester wrote none of the fixes. Kafka's port, offsets and groups' moves were tested apart.

Clusters were real processes on four cores of a machine whose load was 60 to 110, so every run was short of CPU and no time below is a measurement.
Most ran before the layout of [entry 646](646-one-interface-for-the-layout.md). The run of `chaos.toml`, one overrule, `retain_bytes` and the restore under retention ran after it.

## What broke

| Bug | How it was found |
|---|---|
| [4150](bug-4150-an-overrule-marked-only-known-topics.md): an overrule's fallback marked only the topics that its lane remembered | By reading, and then a script |
| [4151](bug-4151-a-gap-hid-a-topics-size.md): a gap hid a topic's size | An overrule under load |

## What held

| Fix | What was tried |
|---|---|
| All | The scripts that first showed BUG-4021, 4060, 4080 and 4100 to 4103 pass. That of 4120 can no longer start its node, which names the setting. |
| All | A second recorder and checker, with 95,025 appends through power cuts, old disks and paused clients, found nothing. Its state machines were given owners. |
| All | `chaos.toml` for two minutes with six contenders, `--history` and both fixes above: 61 failovers, and no violation |
| Gaps (4060) | An overrule under atomic appends, with a raise, a new topic and a deleted one among the lost records. Every shard that lacked a surviving entry failed its readers. A region that was cut off, a restart and a restore from the bucket had the same gaps. Live followers were told, the error's stamp led on, and a trim took the gap. |
| The lease (3304) | Each node was isolated through a trim and a deletion, and its HTTP port gave neither entries nor topics. A lone survivor served after both exclusions. |
| Its stalls | Reads, lookups and appends through kills, stops, pauses, isolations, a drain and two failures in a row, on five nodes. None failed. The longest waits were like 0.6.0's: 0.4 s, and 1 s for a reader of history. One such reader waited 2 s when the controller's leader was isolated, against 0.9 s. |
| Prefixes (3155) | Three regions with retentions of 2 and 4 s and trims, through splits, full disks and a retirement. 261 reads from `oldest` matched a follower's order, and none failed with holes. Retention caught up after each. With `retain_bytes`, 225 reads matched. After one restore of two regions under retention, `oldest` had no holes, and groups and a home went on. |
| The barrier (4104) | In the same faults, no append without a context failed. Its median was about 0.5 ms above that of one with a context. |
| One copy (4120) | A region of two or three acknowledged nothing with one node up, after `init` or `restore`. |
| Refusals (4100 to 4103) | About 45 calls by Python, HTTP and the command line, with new clients, writers, idempotency keys, batches, groups' results and a raise |
| Homes (4121) | Twelve races for a home, four of them across a split, each had one winner. 379 seats were each sold once through faults and the home's retirement. |
| Handlers (4122) | 864 orders each had one result, through 138 exceptions, cancellations and eight faults. |

**A wrong guess.** A node that holds nothing of a lane does not report its generation, so a former member might take two drained ones for witnesses. In a script it never served, since any node gives its map to one that has no controller.

## Rough edges, left as they are

- A client that may trim `_home.TOPIC` can make every new replica's updates fail as trimmed, until that topic is deleted. A topic whose name is over 243 bytes cannot have a home.
- On a lone survivor, each `admin exclude` waits 30 s and exits with 1, though it has taken effect.
- An entry can go to one topic by its own key, and to a second by another key alone. A read of the second by the entry's key may lack it. That is deliberate.

## The changed tests

| Change | Verdict |
|---|---|
| The simulator's `replay`, changes of policy and lifetimes' surveys read from `remains` | **Weaker:** a founding region's `oldest` could have failed unnoticed. They use `oldest` again, except in added and restored regions. 100 lifetimes and 100 seeds of faults passed so, before the two fixes above. |
| A contender that retention overtakes begins again | As strict as the other readers. It is excused only in a run that trims, and every win is still judged. |
| BUG-4140's survey | It allows only a later retention of the same topic, which the lookups allowed already. |
| `.ci/run` skips four tests of seeds | Its steps run the same families from seed 0, and more of each. |
| `disks_that_would_fill_within_one_period_take_every_append` | Right. 0.6.0's promises already allow that refusal when retention is shorter than the upload lag. The test takes no other, takes it only with that retention, and adds a restore that must work. |
| Reads after a power cut, `stale_nodes.rs`, torn snapshots, three bad sectors, and retention beside a region that admits nothing | Each demands what its fix now promises. The first gives up reads of lanes that lack a member, which is the lease's price. |
| Tests that gained a region, a declaration, a shard for a guard, or `min_replicas = 1` | Their assertions are unchanged. |
| PROMISES.md | The sentence on atomic entries after an overrule claimed more than was true. It now has BUG-4150's exception. The rest says what the code does. |

## Not checked

- An added region on real processes, and a real restore that has holes.
- Bucket faults beyond BUG-4080's script. That code was only read.
- The barrier's cost at high rates, and whether a command-line append with no `--context` can precede what was just read.
- The lease with old disks on real processes, beyond one in the recorded load.
- BUG-4150 on real processes, and in a cluster that was upgraded from 0.6.
