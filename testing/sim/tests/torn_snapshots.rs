//! A region whose disks are restored from snapshots that were taken a moment apart, as real ones are (C10).

use std::time::Duration;

use sennit_sim::{AppendId, SessionId, Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

/// Lane 0's disks are copied before a deposit and a transfer, and the others this long after the spend that follows.
/// Returns the session that made those, and the deposit.
fn tear(apart: Duration) -> (World, SessionId, AppendId) {
    let mut world = World::healthy(Shape::of(&[9], 3, 3));
    world.run_for(30 * SECOND);
    let session = world.new_session(EAST);
    let (earlier, of_lane_0) = (world.back_up_region(EAST), world.replicas(EAST, Lane(0)));
    let deposit = world.append_in_turn(session, 0, 1)[0];
    let transfer = world.append(session, &[0, 1]);
    world.await_append(transfer).unwrap();
    world.append_in_turn(session, 1, 1);
    world.run_for(apart);
    let snapshots = earlier.into_iter().zip(world.back_up_region(EAST));
    let snapshots =
        snapshots.map(|(earlier, later)| if of_lane_0.contains(&earlier.0) { earlier } else { later });
    world.roll_back(&Vec::from_iter(snapshots));
    world.run_for(10 * SECOND);
    (world, session, deposit)
}

fn overrule(world: &mut World) {
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Overrule(Lane(0)));
        (!world.status().healthy).then(|| world.status().to_string())
    });
}

#[test]
fn a_client_that_has_seen_a_lost_entry_is_told_though_its_newest_entry_survived() {
    for apart in [SECOND, Duration::ZERO] {
        let (mut world, session, deposit) = tear(apart);
        overrule(&mut world);
        let next = world.append(session, &[1]);
        let next = world.await_append(next);
        assert!(!world.replay(EAST, &[0]).contains(&deposit));
        assert!(next.is_err(), "the client went on, though its deposit is gone");
    }
}

#[test]
fn a_lane_whose_snapshots_are_older_than_the_others_waits_for_an_operator() {
    let (mut world, ..) = tear(3 * SECOND / 2);
    let status = world.status();
    assert!(
        !status.healthy && status.to_string().contains("no replica has every committed record"),
        "{status}"
    );
    overrule(&mut world);

    // What the nodes had heard of the lost records does not stop the lane again.
    let disks = world.back_up_region(EAST);
    world.roll_back(&disks);
    world.run_for(10 * SECOND);
    assert!(world.status().healthy, "{}", world.status());
}

/// Nodes hear of each other's commits twice a second, and save that as often.
#[test]
#[ignore = "open bug: BUG-350"]
fn open_bug_snapshots_that_are_milliseconds_apart_are_not_called_healthy() {
    let (world, ..) = tear(Duration::ZERO);
    assert!(!world.status().healthy, "the region has a spend without its deposit, and half of a transfer");
}
