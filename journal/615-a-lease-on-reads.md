# 615: A lease on reads

2027-01-10. Status: in use. Code: [`server/known_trims.rs`](../crates/protocol/src/server/known_trims.rs).

## The problem

A node that was cut off served entries that had since been trimmed, and two old disks vouched for each other ([BUG-3304](bug-3304-an-old-disk-served-trimmed-entries.md)). No design can have both a lone survivor that serves unasked, and a cut-off node that does not.

## The options

| A replica serves while it hears | Result |
|---|---|
| Any other member | Two old disks vouch for each other. |
| Every member | Right, but one dead member stops reads until the lane has moved, and so does one late inventory. |
| Every member, or most of the region and an up-to-date member | The prototype. From reading, it has two faults. A controller needs only most of its own members, so in a region of 15 a member that is cut off with seven others is replaced, and serves on. And every read depends on inventories that are under 1.6 s old. |
| **Every member, or a controller and an up-to-date member** | In use. The controller is what can replace a member, so it is the right witness. |

An up-to-date member needs no inventory while it hears a controller, whose timeout grows when cores are short. `reads_go_on_though_no_inventory_arrives` drops them all.
A holder that is no member does need them, but readers were already sent to it only by its inventory. When the controller's leader dies, the members' last inventories cover the election.

A trim does not wait for the lease. The promises already give a trim time to reach each node.

## The test that the prototype failed

`history_stays_readable_while_a_region_waits_after_a_power_cut` restarts three nodes of four, and reads all four lanes with no controller. Each lane with a replica on the fourth has no up-to-date member, and cannot hear all of its members, so it gives nothing.
That is no accident. Put three old snapshots back after a trim, and leave the fourth node down: the three get exactly the same inputs. So the test demanded the wrong answer that `two_old_disks_give_no_trimmed_entry_while_the_third_is_down` forbids.

Two tests replace it, with the same region, history and fault. One makes all of its assertions on the lanes that have all their members. The other requires the remaining lanes to fail loudly, and the whole history to be read once the node is started or excluded.
Three tests in `stale_nodes.rs` expected a read once a second member of three had started. They now start both.

## The cost

After a power cut, a lane that lacks a member waits for reads as it does for appends. A lone survivor serves after `admin exclude`.

On starved cores no read stalled. Five nodes ran at nice 15 on one core beside three busy loops, and a client read 20 old entries again and again for 30 s, in one run each:

| Program | Reads | Errors | Slowest |
|---|--:|--:|--:|
| 0.6.0 | 437 | 0 | 0.11 s |
| With the lease, in the test profile | 284 | 0 | 0.23 s |

The two were not known to be built alike, so the difference is no measure of the lease.
