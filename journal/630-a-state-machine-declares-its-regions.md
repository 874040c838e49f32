# A state machine declares which regions make its updates

2027-01-10. Status: adopted. Code: `crates/client/src/recipes/state_machine/regions.rs` and `home.rs`. Repeat with `cargo test -p sennit-sim --test sim state_regions`.

## The problem

Two regions [sold one seat](bug-4121-two-regions-sold-one-seat.md), with the manual's first example. No default is both safe and available in a split, so the application must choose, and the SDK must refuse until it has.

## The three declarations

- **Owners** is a function of the state and the key, and not a flag. A flag would only repeat the manual's warning. The function runs before `decide`, so a region that does not own a key never declines from a stale state either.
- **Commuting** cannot be checked.
- **A home** is named in code, but `home=my_region` is an easy mistake, so the log must arbitrate.

In Rust the declaration is a method, and not a field of `StateOptions`. A new field would break every program that writes that struct out, even in one region.

## Where the home is recorded

None of the losers was built.

| Place | Why not |
|---|---|
| The state's own topic | Every other reader would get the records, and trims would take them. |
| The snapshots' index | It belongs to a name, so two names on one topic could have two homes. |
| The topic's configs | Kafka's `AlterConfigs` replaces them all. |
| **An ordinary topic, `_home.TOPIC`** | It costs the home's token one more grant. Servers need no change, and a restore brings it back with the same consistent point. |

## Who wins

A region claims, and then waits for a round trip to every other, as a consumer group does. So the first update fails in a split, and later ones wait for nobody.

| Rule | Why not |
|---|---|
| The lowest origin, or the lowest stamp | West may finish its round trip, and east's claim be appended afterwards, by a client that read before west's arrived. Both would win. |
| A region that sees a rival withdraws | A client that dies between its claim and its withdrawal blocks the others for good. |
| The lowest sum of a claim's cross-links | It is safe among regions that know of each other. But a new region's epochs are small, so it could beat a first region that had settled alone. |
| **The lowest origin among the claims that have no other as a cause** | |

A retired winner ends its term. The first design only passed over retired regions' claims, and would then have given the home to a region whose claim had lost long before.

## With the rest of the system

| | |
|---|---|
| A second region is added | A recorded home goes on. An undeclared replica is refused as soon as its client hears of the region. |
| Every other region is retired | An undeclared replica works again, once the region has admitted what there is of theirs. |
| The topic is deleted and made again | Records name the topic's id, so the new one has no home. |
| A raise, or a trim of the topic | The home is unaffected. |
| A full disk | A claim is refused. A recorded home needs only a read. |

## Limits

- A home cannot be handed over while replicas run. That would need a guard on every shard of the topic, and so an entry that its readers would see. Owners can, since a handover is an update of the key.
- An undeclared update that was decided before a second region was added can land after it. That matters only if its process is paused for the whole of the addition, and the new region is made the home meanwhile.
- If two claims are rivals, and neither region finishes before retention drops their cross-links, updates fail as trimmed until `_home.TOPIC` is deleted.
