//! What seeds once found, as scripts that a change of schedule cannot make pass. See journal/187 and 191.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use sennit::{AppendError, Start, Until};
use sennit_protocol::messages::ReplicationMessage;
use sennit_sim::{Fate, Limits, Party, Shape, Transcript, World};
use sennit_wire::{AdminCommand, Lane, Layout, NodeId, Origin, Refusal};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const LANE: Lane = Lane(0);
const SECOND: Duration = Duration::from_secs(1);
const MB: u64 = 1_000_000;

/// Moves the lane off these nodes. They are enlisted again before a drain would copy anything.
fn replace(world: &mut World, region: Origin, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| world.order(region, AdminCommand::Drain(*node)));
    world.run_until("new members", |world| !world.replicas(region, LANE).iter().any(|it| nodes.contains(it)));
    nodes.iter().for_each(|node| world.order(region, AdminCommand::Enlist(*node)));
}

/// How long after a heal central first gets any of a backlog that lies on east's former members. Central's gateway
/// is replaced at each of these times after the heal. East's lane has moved twice, back to where the backlog begins.
fn time_to_flow(moves_ms: &[u64]) -> Duration {
    time_to_flow_after(2, moves_ms)
}

fn time_to_flow_after(east_moves: usize, moves_ms: &[u64]) -> Duration {
    time_to_flow_with(east_moves, moves_ms, |_| {})
}

fn time_to_flow_with(east_moves: usize, moves_ms: &[u64], at_heal: impl FnOnce(&mut World)) -> Duration {
    let mut world = World::new(Shape::of(&[9, 6], 1, 1), 1);
    // The regions have yet to compare their histories when they first meet.
    world.isolate(EAST);
    world.run_for(2 * SECOND);
    let (writer, reading) = (world.new_session(EAST), world.new_session(CENTRAL));
    let reader = world.read(reading, &[0], Start::Beginning, Until::Forever);
    for _ in 0..east_moves {
        for _ in 0..50 {
            world.append(writer, &[0]);
            world.run_for(SECOND / 50);
        }
        let members = world.replicas(EAST, LANE);
        replace(&mut world, EAST, &members);
    }
    world.run_for(SECOND);
    world.mend_all();
    at_heal(&mut world);
    let (healed, has_flowed) = (world.now(), |it: &World| !it.reading(reader).delivered.is_empty());
    for at in moves_ms.iter().map(|ms| healed + Duration::from_millis(*ms)) {
        if !world.run_at_most(at - world.now(), has_flowed) {
            let gateway = world.replicas(CENTRAL, LANE)[Layout::gateway(CENTRAL, EAST, 3)];
            replace(&mut world, CENTRAL, &[gateway]);
        }
    }
    world.run_until("an entry", has_flowed);
    let took = world.now() - healed;
    world.finish();
    took
}

#[test]
fn a_backlog_on_former_members_flows_within_a_second_of_a_heal() {
    let took = time_to_flow(&[]);
    assert!(took <= SECOND, "{took:?}");
}

#[test]
fn a_backlog_flows_within_a_second_of_a_heal_while_lanes_move() {
    for first_ms in [100, 200, 300] {
        let took = time_to_flow(&[0, 1, 2, 3].map(|count| first_ms + 160 * count));
        assert!(took <= SECOND, "{took:?}, with moves from {first_ms} ms after the heal");
    }
}

/// BUG-253. The other members ask the new gateway before it can serve, and must not turn to each other.
#[test]
fn a_gateway_that_is_slow_to_join_delays_a_heal_by_under_two_round_trips() {
    let join_slowly = |world: &mut World| {
        world.filter(|it| match it.replication() {
            Some((_, ReplicationMessage::CatchUp { .. })) => Fate::Delay(Duration::from_millis(30)),
            _ => Fate::Deliver,
        })
    };
    for last_ms in [260, 360] {
        let took = time_to_flow_with(2, &[last_ms - 160, last_ms], join_slowly);
        assert!(took <= Duration::from_millis(last_ms + 300), "{took:?}, with a move at {last_ms} ms");
    }
}

/// Seeds 43003378 and 50200210. No present member has the start of the backlog.
#[test]
fn a_backlog_that_must_be_found_flows_within_a_second_of_a_heal_while_lanes_move() {
    for first_ms in [100, 200, 300] {
        let took = time_to_flow_after(1, &[0, 1, 2, 3].map(|count| first_ms + 160 * count));
        assert!(took <= SECOND, "{took:?}, with moves from {first_ms} ms after the heal");
    }
}

#[test]
fn a_backlog_on_former_members_crosses_once() {
    let mut world = World::healthy(Shape::of(&[6, 3], 1, 1));
    let (writer, reading) = (world.new_session(EAST), world.new_session(CENTRAL));
    world.isolate(EAST);
    world.run_for(2 * SECOND);
    (0..64).for_each(|_| _ = world.append_sized(writer, &[0], 16 << 10));
    world.run_for(SECOND);
    let members = world.replicas(EAST, LANE);
    replace(&mut world, EAST, &members);
    world.run_for(SECOND);
    for node in world.replicas(EAST, LANE) {
        let first =
            world.server(node).unwrap().store().first_held(sennit_wire::Stream { lane: LANE, origin: EAST });
        assert_ne!(first, Some(1), "a new member has the backlog");
    }

    let east = Vec::from_iter(world.nodes_of(EAST).into_iter().map(Party::Node));
    let sent_bytes = Rc::new(Cell::new(0));
    let total = sent_bytes.clone();
    // The records are still on their way when the gateway turns to the holder.
    world.filter(move |it| match it.shipment() {
        Some(shipment) if east.contains(&it.from) && !east.contains(&it.to) => {
            total.set(total.get() + shipment.records.iter().map(|it| it.bytes().len()).sum::<usize>());
            Fate::Delay(SECOND / 20)
        }
        _ => Fate::Deliver,
    });
    world.mend_all();
    let reader = world.read(reading, &[0], Start::Beginning, Until::Forever);
    world.run_until("the backlog", |it| it.reading(reader).delivered.len() == 64);
    world.run_for(SECOND);
    assert_eq!(sent_bytes.get() / (16 << 10), 64, "64 entries took {} bytes", sent_bytes.get());
    world.finish();
}

/// Seed 50701420, and BUG-370. The balancer gave lanes back to a node that the merge of their history filled.
#[test]
fn an_idle_region_with_nearly_full_disks_stops_moving_lanes() {
    Transcript::begin(false);
    let mut shape = Shape::of(&[4], 4, 4);
    (shape.tuning.max_ranges, shape.storage.segment_bytes) = (0, 64 << 10);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    // One node has room for the history of any one lane, and not for its share of them.
    world.fill_disk(NodeId(3), Some(750 << 10));
    for turn in 0..200 {
        world.append_sized(session, &[turn % 4], 4 << 10);
        world.run_for(SECOND / 100);
    }
    world.run_for(30 * SECOND);
    let moves = || Transcript::times_reached("a lane was moved for balance");
    let before = moves();
    world.run_for(30 * SECOND);
    assert_eq!(moves(), before);
}

/// The longest that a client's append, and its delivery to the same client, wait while that client reads another
/// region's flood of large entries.
fn waits_beside_a_flood(flood_readers: usize, seed: u64) -> [Duration; 2] {
    let limits =
        Limits { node_bytes_per_s: Some(10 * MB), connection_bytes_per_s: Some(4 * MB), ..Limits::default() };
    let mut world = World::new(Shape { limits, ..Shape::of(&[3, 3], 3, 6) }, seed);
    world.await_health();
    let (flooder, session) = (world.new_session(EAST), world.new_session(CENTRAL));
    let floods =
        Vec::from_iter((0..flood_readers).map(|_| world.read(session, &[0], Start::Oldest, Until::Forever)));
    let tail = world.read(session, &[3, 4, 5], Start::Oldest, Until::Forever);
    (0..8).for_each(|_| _ = world.append_sized(flooder, &[0], 1 << 20));
    let (mut longest, mut count) = ([Duration::ZERO; 2], 0);
    while floods.iter().any(|reader| world.reading(*reader).delivered.len() < 8) {
        let (began, append) = (world.now(), world.append(session, &[3 + count as u32 % 3]));
        count += 1;
        world.await_append(append).unwrap();
        longest[0] = longest[0].max(world.now() - began);
        world.run_until("its delivery", |it| it.reading(tail).delivered.len() == count);
        longest[1] = longest[1].max(world.now() - began);
        world.run_for(SECOND / 50);
    }
    world.finish();
    longest
}

/// Seed 50102030.
#[test]
fn a_clients_appends_do_not_wait_for_the_flood_that_it_is_reading() {
    let [append, _] = waits_beside_a_flood(3, 1);
    assert!(append < SECOND / 2, "{append:?}");
}

#[test]
fn a_clients_other_readers_do_not_wait_for_the_flood_that_it_is_reading() {
    let [_, delivery] = waits_beside_a_flood(3, 1);
    assert!(delivery < SECOND / 2, "{delivery:?}");
}

#[test]
fn a_clients_other_readers_wait_no_longer_when_more_of_its_readers_read_the_flood() {
    for (flood_readers, seed) in [2, 4, 10].into_iter().flat_map(|it| (1..=24).map(move |seed| (it, seed))) {
        let [_, delivery] = waits_beside_a_flood(flood_readers, seed);
        assert!(delivery < SECOND / 2, "{delivery:?} beside {flood_readers} readers, seed {seed}");
    }
}

/// BUG-301. The page takes a second to cross, and one node sends both it and the small entry.
#[test]
fn a_small_entry_overtakes_a_large_page_that_has_begun_to_leave() {
    let limits = Limits { node_bytes_per_s: Some(4 * MB), ..Limits::default() };
    let mut shape = Shape { limits, ..Shape::of(&[1], 1, 2) };
    shape.cluster.max_entry_bytes = 4 << 20;
    let mut world = World::healthy(shape);
    let [writer, session] = [(); 2].map(|()| world.new_session(EAST));
    // A world's first entry would compress.
    world.append_in_turn(writer, 1, 1);
    let large = world.append_sized(writer, &[0], 4 << 20);
    world.await_append(large).unwrap();
    // The writer has sent it again meanwhile, and that must be out of the way.
    world.run_for(5 * SECOND);
    let tail = world.read(session, &[1], Start::Oldest, Until::Forever);
    world.run_until("the first entry", |it| it.reading(tail).delivered.len() == 1);
    let replay = world.read(session, &[0], Start::Oldest, Until::Forever);
    world.run_for(SECOND / 5);
    assert!(world.sent_bytes(NodeId(0)) > 100_000);
    world.append(writer, &[1]);
    world.run_until("the small entry", |it| it.reading(tail).delivered.len() == 2);
    world.run_for(SECOND / 5);
    assert!(world.reading(replay).delivered.is_empty(), "the small entry waited for the whole page");
    world.run_until("the large entry", |it| it.reading(replay).delivered == [large]);
    world.finish();
}

/// Seeds 71003965, 80601661 and 80604677. Central could never admit an entry as large as its disks, and so no retention
/// could free them, or east's. With two regions, an entry may take a third of the 768 KiB beyond the reserve.
#[test]
fn an_entry_that_would_fill_an_empty_disk_is_refused_and_smaller_ones_go_on() {
    for (bytes, fits) in [(1 << 20, false), (760 << 10, false), (380 << 10, false), (240 << 10, true)] {
        let mut shape = Shape::of(&[3, 3], 1, 1);
        shape.storage.max_bytes = Some(1 << 20);
        let mut world = World::healthy(shape);
        let session = world.new_session(EAST);
        // A world's first entry would compress.
        world.append(session, &[0]);
        let append = world.append_sized(session, &[0], bytes);
        let outcome = world.await_append(append).map(|_| ());
        for region in [EAST, CENTRAL] {
            world.change_settings(region, false, |it| it.retain_bytes = Some(128 << 10)).unwrap();
        }
        world.await_health();
        assert_eq!(outcome, if fits { Ok(()) } else { Err(AppendError::from(Refusal::DiskFull)) });
        world.run_for(SECOND);
        let append = world.append(session, &[0]);
        world.await_append(append).unwrap();
        world.finish();
    }
}
