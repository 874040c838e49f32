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

## What is left

- python/tests has its own small `Cluster`, since it must run on Python 3.10, which has no `tomllib`.
- testing/kafka and testing/stored have theirs. Both can become subclasses.
- There are three small encoders of Kafka's requests beside testing/kafka/wire.py, and four relays. The relays fail in different ways, which the scripts depend on.
