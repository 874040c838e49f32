# 860: One family of rigs for the scripts on real processes

2027-01-10.

**The problem.** Each independent test had brought its own rig. testing/reproductions held 20 files with a `Cluster`, and 25 symbolic links to them or their like. Five were named `rig.py`, and three `kafka_rig.py`.
They had the same few methods under different names: `run` returned the output in some, and a finished process in others. A change of the product had to be followed in each.

## The options

| | Why, or why not |
|---|---|
| Delete the exact copies, and link the rest | It removes four files, and leaves every difference of meaning. |
| One class with every option | `sennit dev`, `sennit init` and hand-written files start too differently. Not built. |
| One base class, two ways to start, and a small subclass for each job | Chosen. `Cluster` has the commands, `DevCluster` and `NodeCluster` own the processes, and `script` has the one verdict. |

## How the scripts were moved

A program rewrote their imports and the renamed methods from their syntax trees. Where two rigs had differed in a limit, it wrote the old value into the script: `seconds=285`, `every=0.2`, `ready_s=60`.
Six scripts that patched their rig, or whose names clashed with its, were edited by hand.

These did change, and none is a script's check:

- A `dev` cluster gets 40 s to stop, where it had 15 to 40. A killed node gets 20 s to end, where some had no limit.
- Every script is stopped by `KeyboardInterrupt`. Kafka's had `TimeoutError`, which a scenario's `except OSError` could swallow.
- The last line reads the same everywhere, and each cluster of the script's own nodes prints their panics.

## What running them showed

212 of the list's cases ran on a debug build, on four cores that other work had overloaded (a load average of 60 to 340 on 32 cores). 201 ended as listed. Each of the other 11 was then run on its old rig.

Three kinds of script had been outdated by changes of the product, and are mended:

- Those with several regions that named none, which BUG-4105's fix refuses. The rig now names the first.
- BUG-384's hand-written `Read` lacked the new field `keys`.
- `refused_batch_is_stored_in_part` (two of the 11) sent zeros, which the store now compresses, so its disks never filled. It sends random bytes.

The other nine:

| Script | On the new rig | On the old | What is known |
|---|---|---|---|
| `shipping/a_relayed_backlog_creates_a_group_anew` | BUG-3634 showed once. The set-up failed once. It passed with `relay.go`. | The set-up failed | **Not traced.** If the overloaded Python relay dropped links, that was a real split, in which both regions may work. `relay.go` has no rate limit, so its pass proves little. |
| `shipping/a_gateway_stays_with_a_region_that_has_nothing` | The regions never linked. It passed with `relay.go`. | The same failure | The Python relay fell behind, links fell silent, and redials took it to 13,000 sockets. |
| `detours/a_link_that_drops_large_packets_begins_no_detour` | BUG-3587 showed once. The set-up failed once. | It showed once, and passed once at a lower load. | Not traced |
| `kafka_clients/offset_for_a_time_fails_while_records_expire` | 1 of 300 answers was `NOT_LEADER_FOR_PARTITION` | 5 of 300 | Not traced. The bug's own error was another. |
| `access/one_tokens_kafka_connections_hold_up_another` | An append failed under the flood. It passed in a run that would have printed the code. | Passed | Not traced |
| `restores/was_committed_affirms_lost_numbers_after_an_overrule` | Its read gets an error for the lost atomic entries | The same | The script expects to read past them. |
| `members/a_rival_with_uneven_places_hides_atomic_entries` | Far's member gets five entries, where the set-up expects none | The same | Not traced |
| `interfaces/a_stored_commit_is_called_refused` | Not every commit got 504 in its set-up | The same | Not traced |
| `upgrades/a_join_waits_for_another_regions_backlog` | Its open bug shows with the Python relay, and not with `relay.go` | The same | It needs the rate limit. |

## What is left

- python/tests has its own small `Cluster`, since it must run on Python 3.10, which has no `tomllib`.
- testing/kafka and testing/stored have theirs. Both can become subclasses.
- There are three small encoders of Kafka's requests beside testing/kafka/wire.py, and four relays. The relays fail in different ways, which the scripts depend on.
