//! Restarts of one node after another: to change a setting, and in a loop that never ends.

use std::time::Duration;

use sennit_protocol::Tuning;
use sennit_sim::{AppendId, SessionId, Shape, World};
use sennit_wire::{AdminCommand, NodeId, Origin};

const EAST: Origin = Origin(0);
const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn submit(world: &mut World, session: SessionId) -> [AppendId; 3] {
    [world.append(session, &[0]), world.append(session, &[0, 1]), world.append_keyed(session, &[1])]
}

/// Takes east from the first setting to the second and back, with appends under way at every stop and start.
fn roll_there_and_back(set: impl Fn(&mut Tuning, usize)) {
    let mut shape = Shape::of(&[5, 3], 2, 2);
    let mut tuning = shape.tuning.clone();
    set(&mut shape.tuning, 0);
    let mut world = World::healthy(shape);
    let (session, mut appends) = (world.new_session(EAST), Vec::new());
    for choice in [1, 0] {
        set(&mut tuning, choice);
        tuning.check().unwrap();
        world.set_tuning(tuning.clone());
        for node in world.nodes_of(EAST) {
            appends.extend(submit(&mut world, session));
            world.leave(node);
            world.run_until("the node to stop", |world| world.server(node).is_none());
            appends.extend(submit(&mut world, session));
            world.start(node);
            world.run_for(SECOND);
            world.outwait(|world| world.unfinished_operation().or(world.status().problems.pop()));
        }
    }
    assert!(appends.iter().all(|append| world.acknowledged_stamp(*append).is_some()));
    assert_eq!(world.replay(EAST, &[0, 1]).len(), appends.len());
    world.finish();
}

macro_rules! rolls {
    ($($name:ident: $($setting:ident = $values:expr),+;)*) => {$(
        /// BUG-1612.
        #[test]
        fn $name() {
            roll_there_and_back(|tuning, choice| { $(tuning.$setting = $values[choice];)+ });
        }
    )*};
}

rolls! {
    replicas_roll: replicas = [2, 5];
    a_single_replica_rolls: replicas = [1, 3], min_replicas = [1, 2];
    min_replicas_roll: min_replicas = [1, 3];
    failure_timeout_rolls: failure_timeout = [100 * MS, 60 * SECOND];
    exclude_after_rolls: exclude_after = [None, Some(SECOND)];
    intervals_roll: epoch = [MS, SECOND], round = [Duration::ZERO, 50 * MS];
    repair_rolls: repair_after = [Duration::ZERO, 300 * SECOND], max_ranges = [0, 48];
    memories_roll: remembered = [1, 1 << 16], remembered_tags = [1, 1 << 20], remembered_producers = [1, 1 << 18];
    keys_roll: key_window = [60 * SECOND, 3600 * SECOND], max_keys = [200, 12_000_000];
    thresholds_roll: relay_above_bytes_per_s = [0, u64::MAX], unsynced_copy_bytes = [1, 1 << 30];
}

/// BUG-3141.
#[test]
fn lanes_shrink_when_replicas_is_lowered_and_a_node_can_then_be_drained() {
    let shape = Shape::of(&[5], 2, 2);
    let tuning = shape.tuning.clone();
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let entries = world.append_in_turn(session, 0, 5);
    for replicas in [5, 3] {
        world.set_tuning(Tuning { replicas, ..tuning.clone() });
        // The leader's value is in force, and it restarts last.
        let mut nodes = world.nodes_of(EAST);
        nodes.sort_by_key(|node| world.server(*node).unwrap().report().controller.leader == Some(*node));
        for node in nodes {
            world.crash(node);
            world.start(node);
            world.run_for(SECOND);
            world.outwait(|world| world.status().problems.pop());
        }
        assert_eq!(
            Vec::from_iter(world.status().lanes.iter().map(|it| it.replicas.len() as u8)),
            [replicas; 2]
        );
    }
    for node in [3, 4] {
        world.order(EAST, AdminCommand::Drain(NodeId(node)));
        let name = world.status().nodes.swap_remove(node.into()).name;
        world.outwait(|world| (!world.status().is_drained(&name)).then(|| world.status().to_string()));
    }
    assert_eq!(world.replay(EAST, &[0]), entries);
}

/// BUG-1611. Between two crashes every lane is whole and serving.
#[test]
fn status_is_not_healthy_while_a_crash_loop_keeps_moving_lanes() {
    let mut world = World::healthy(Shape::of(&[3], 2, 2));
    let is_churn = |problem: &String| problem.contains("keep changing replicas");
    for crashes in 1..=15 {
        world.crash(NodeId(1));
        world.run_for(500 * MS);
        world.start(NodeId(1));
        world.run_for(500 * MS);
        world.outwait(|world| world.status().problems.into_iter().find(|problem| !is_churn(problem)));
        assert!(crashes > 3 || world.status().healthy, "{}", world.status());
    }
    assert!(!world.status().healthy && !world.status().may_be_moving_lanes(), "{}", world.status());
    world.run_for(15 * SECOND);
    assert!(world.status().healthy, "{}", world.status());
    world.finish();
}
