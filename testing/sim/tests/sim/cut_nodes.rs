//! Promise 8: entries flow between two regions though some of their nodes cannot reach the other side.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit::{Start, Until};
use sennit_protocol::messages::ShippingMessage;
use sennit_sim::{AppendId, Death, Party, ReaderId, Shape, World};
use sennit_wire::{Lane, NodeId, Origin, Time};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A reader, and how stale it is about the entries that are listed in `sent`.
struct Tail {
    reader: ReaderId,
    seen: usize,
    sent: BTreeMap<AppendId, Time>,
}

impl Tail {
    fn new(world: &mut World, region: Origin, shards: &[u32]) -> Self {
        let session = world.new_session(region);
        Self {
            reader: world.read(session, shards, Start::Oldest, Until::Forever),
            seen: 0,
            sent: BTreeMap::new(),
        }
    }

    /// The age of the oldest entry that it has yet to get.
    fn lag(&mut self, world: &World) -> Duration {
        let delivered = &world.reading(self.reader).delivered;
        delivered[self.seen..].iter().for_each(|append| _ = self.sent.remove(append));
        self.seen = delivered.len();
        self.sent.values().next().map_or(Duration::ZERO, |sent| world.now() - *sent)
    }
}

/// The most that any region is ever behind, in 24 s of light load.
fn longest_lag(world: &mut World) -> Duration {
    let regions = world.regions();
    let sessions = Vec::from_iter(regions.iter().map(|region| world.new_session(*region)));
    let mut tails = Vec::from_iter(regions.iter().map(|region| Tail::new(world, *region, &[0, 1])));
    let mut longest = Duration::ZERO;
    for turn in 0..240 {
        for session in &sessions {
            let append = world.append(*session, &[turn % 2]);
            tails.iter_mut().for_each(|tail| _ = tail.sent.insert(append, world.now()));
        }
        world.run_for(ms(100));
        longest = tails.iter_mut().map(|tail| tail.lag(world)).fold(longest, Duration::max);
    }
    longest
}

/// The node can no longer call the other regions. It still reaches its own.
fn cut_from_abroad(world: &mut World, node: NodeId) {
    for other in world.all_nodes() {
        if world.region_of(other) != world.region_of(node) {
            world.cut(Party::Node(node), Party::Node(other));
        }
    }
}

/// BUG-363. Only a lane's gateway could pull, and nothing replaced it.
#[test]
fn entries_flow_though_one_node_cannot_reach_the_other_regions() {
    for nodes in [&[3, 3][..], &[4, 4, 4]] {
        for place in 0..3 {
            let mut world = World::healthy(Shape::of(nodes, 2, 2));
            let node = world.nodes_of(CENTRAL)[place];
            cut_from_abroad(&mut world, node);
            let lag = longest_lag(&mut world);
            let status = world.status();
            assert!(lag < ms(2000), "{nodes:?}, n{node}: {lag:?} behind\n{status}");
            let named = format!("{} cannot reach east", status.nodes[usize::from(node.0)].name);
            assert!(status.warnings.iter().any(|it| it.starts_with(&named)), "{status}");
        }
    }
}

/// BUG-2507. The only way leads through both a neighbour and a third region.
#[test]
fn entries_go_round_a_split_though_one_node_cannot_reach_the_third_region() {
    for place in 0..3 {
        let mut world = World::healthy(Shape::of(&[3, 3, 3], 2, 2));
        for east in world.nodes_of(EAST).into_iter().map(Party::Node) {
            for central in world.nodes_of(CENTRAL).into_iter().map(Party::Node) {
                world.cut(east, central);
                world.cut(central, east);
            }
        }
        let node = world.nodes_of(CENTRAL)[place];
        cut_from_abroad(&mut world, node);
        let lag = longest_lag(&mut world);
        assert!(lag < ms(2000), "n{node}: {lag:?} behind");
    }
}

/// BUG-363. Such a node never learns where the other region's lanes are, and the regions must be compared without it.
#[test]
fn entries_flow_though_one_node_has_not_reached_the_other_region_since_a_power_cut() {
    for place in 0..3 {
        let mut world = World::healthy(Shape::of(&[3, 3], 2, 2));
        let nodes = world.nodes_of(CENTRAL);
        nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
        cut_from_abroad(&mut world, nodes[place]);
        for other in world.nodes_of(EAST) {
            world.cut(Party::Node(other), Party::Node(nodes[place]));
        }
        nodes.iter().for_each(|node| world.start(*node));
        world.run_for(ms(5000));
        let lag = longest_lag(&mut world);
        assert!(lag < ms(2000), "n{}: {lag:?} behind\n{}", nodes[place], world.status());
    }
}

/// BUG-363. One member of each lane is enough. Once the others are back, each record crosses only once again.
#[test]
fn entries_flow_though_two_nodes_of_three_cannot_reach_the_other_region() {
    for spared in 0..3 {
        let mut world = World::healthy(Shape::of(&[3, 3], 2, 2));
        let (east, mut central) = (world.nodes_of(EAST), world.nodes_of(CENTRAL));
        let crossing = world.count_messages(move |it| {
            let is_in_east = |party| east.iter().any(|node| Party::Node(*node) == party);
            it.shipment().is_some() && is_in_east(it.from) && !is_in_east(it.to)
        });
        central.remove(spared);
        central.iter().for_each(|node| cut_from_abroad(&mut world, *node));
        let lag = longest_lag(&mut world);
        assert!(lag < ms(2500), "{central:?}: {lag:?} behind\n{}", world.status());

        world.mend_all();
        let session = world.new_session(EAST);
        world.append_in_turn(session, 0, 500);
        world.run_for(ms(12_000));
        crossing.take();
        world.append_in_turn(session, 0, 1);
        world.run_for(ms(1000));
        let after_the_cut = crossing.take();
        assert!((1..=9).contains(&after_the_cut), "{after_the_cut} messages of records crossed");
    }
}

#[test]
fn entries_flow_though_a_lanes_only_replica_cannot_reach_the_other_region() {
    let mut shape = Shape::of(&[3, 3], 2, 2);
    (shape.tuning.replicas, shape.tuning.min_replicas) = (1, 1);
    let mut world = World::healthy(shape);
    let node = world.replicas(CENTRAL, Lane(0))[0];
    cut_from_abroad(&mut world, node);
    let lag = longest_lag(&mut world);
    assert!(lag < ms(5000), "{lag:?} behind\n{}", world.status());
}

/// BUG-363. Every member of a lane is cut off in both directions, with a backlog that only they hold. Lanes then stay put.
#[test]
fn entries_flow_though_none_of_a_lanes_members_can_reach_the_other_region() {
    for (replicas, lane) in [(1, Lane(0)), (1, Lane(2)), (3, Lane(0)), (3, Lane(2))] {
        let mut shape = Shape::of(&[5, 5], 2, 2);
        (shape.tuning.replicas, shape.tuning.min_replicas) = (replicas, replicas.min(2));
        let mut world = World::healthy(shape);
        for node in world.replicas(CENTRAL, lane) {
            cut_from_abroad(&mut world, node);
            world
                .nodes_of(EAST)
                .into_iter()
                .for_each(|other| world.cut(Party::Node(other), Party::Node(node)));
        }
        let session = world.new_session(CENTRAL);
        world.append_in_turn(session, 0, 100);
        let lag = longest_lag(&mut world);
        println!("{replicas} of lane {lane}: {lag:?} behind");
        assert!(lag < ms(5000), "{replicas} of lane {lane}: {lag:?} behind\n{}", world.status());
        let placed = world.replicas(CENTRAL, lane);
        assert!(longest_lag(&mut world) < ms(2500));
        assert_eq!(world.replicas(CENTRAL, lane), placed);
        world.mend_all();
        world.await_health();
    }
}

/// Each of the two still reaches the other's region, so neither lane moves.
#[test]
fn entries_flow_though_the_link_between_a_lanes_only_replicas_is_cut() {
    let mut shape = Shape::of(&[3, 3], 2, 2);
    (shape.tuning.replicas, shape.tuning.min_replicas) = (1, 1);
    let mut world = World::healthy(shape);
    let [east, central] = [EAST, CENTRAL].map(|region| Party::Node(world.replicas(region, Lane(0))[0]));
    world.cut(central, east);
    let lag = longest_lag(&mut world);
    assert!(lag < ms(5000), "remote entries fell {lag:?} behind\n{}", world.status());
}

/// Each node's links go and come back at its own moment. Lanes move only if all their members are over a second late.
#[test]
fn an_ordinary_split_and_heal_moves_no_lane() {
    for (size, stagger_ms) in [(3, 2000), (6, 0), (6, 200), (6, 1500)] {
        let mut world = World::healthy(Shape::of(&[size, size], 4, 4));
        world.allow_unfired_faults();
        world.run_for(ms(20_000));
        let placed = |world: &World| {
            Vec::from_iter(
                [EAST, CENTRAL]
                    .map(|region| (0..5).map(move |lane| world.replicas(region, Lane(lane))))
                    .into_iter()
                    .flatten(),
            )
        };
        let (before, session) = (placed(&world), world.new_session(CENTRAL));
        let nodes = world.nodes_of(CENTRAL);
        let (mut moves, mut last, mut fewest, mut slowest) = (0, before.clone(), 9, ms(0));
        for healed in (0..nodes.len()).rev().chain(1..=nodes.len()) {
            world.mend_all();
            for node in &nodes[healed..] {
                cut_from_abroad(&mut world, *node);
                world
                    .nodes_of(EAST)
                    .into_iter()
                    .for_each(|it| world.cut(Party::Node(it), Party::Node(*node)));
            }
            let end =
                world.now() + ms(if healed == 0 || healed == nodes.len() { 10_000 } else { stagger_ms });
            while world.now() < end {
                let began = world.now();
                (0..4).for_each(|shard| _ = world.append_in_turn(session, shard, 1));
                slowest = slowest.max(world.now() - began);
                world.run_for(ms(50));
                let now = placed(&world);
                moves += now.iter().zip(&last).filter(|(a, b)| a != b).count();
                fewest = now.iter().map(Vec::len).fold(fewest, usize::min);
                last = now;
            }
        }
        let case =
            format!("{size} nodes, {stagger_ms} ms: {moves} moves, fewest {fewest}, slowest {slowest:?}");
        assert!(moves == 0 || (size, stagger_ms) == (6, 1500), "{case}");
        assert!(fewest == 3 && slowest < ms(1000), "{case}");
        world.await_health();
    }
}

/// East's spare node joins the lanes in a split, after a backlog was written. Then only its links come back, so central
/// reaches a member of every lane, and no node that holds the backlog. Returns how long that takes to be read.
fn time_through_a_new_member(shape: Shape, entries: usize) -> Duration {
    let mut world = World::healthy(shape);
    world.allow_unfired_faults();
    let (session, reader) = (world.new_session(EAST), Tail::new(&mut world, CENTRAL, &[0]).reader);
    let members = world.replicas(EAST, Lane(0));
    let spare = world.nodes_of(EAST).into_iter().find(|node| !members.contains(node)).unwrap();
    world.isolate(CENTRAL);
    world.append_in_turn(session, 0, entries);
    world.kill(members[1], Death::Crash);
    world.run_until("the spare node to join", |it| it.replicas(EAST, Lane(0)).contains(&spare));
    world.append(session, &[0]);
    world.run_for(ms(2000));
    world.mend_all();
    for node in members {
        cut_from_abroad(&mut world, node);
        world.nodes_of(CENTRAL).into_iter().for_each(|it| world.cut(Party::Node(it), Party::Node(node)));
    }
    let healed = world.now();
    world.run_at_most(ms(20_000), |it| it.reading(reader).delivered.len() > entries);
    world.now() - healed
}

/// BUG-1440. The new member sent central to the holders again and again.
#[test]
fn a_backlog_flows_through_a_new_member_if_its_holders_are_out_of_reach() {
    for entries in [5, 100, 3000] {
        let shape = Shape::of(&[4, 3], 1, 1);
        let took = time_through_a_new_member(shape, entries);
        println!("{entries} entries took {took:?}");
        assert!(took < ms(if entries > 100 { 5000 } else { 2000 }), "{entries} entries took {took:?}");
    }
}

/// BUG-1552. The member went on asking the frozen holder, and kept central from the one that would have answered.
#[test]
fn a_backlog_does_not_wait_long_for_a_new_member_whose_own_source_is_frozen() {
    let times = (0..40).map(|seed| {
        let mut world = World::new(Shape::of(&[4, 3], 1, 1), seed);
        world.await_health();
        world.allow_unfired_faults();
        let (session, reader) = (world.new_session(EAST), Tail::new(&mut world, CENTRAL, &[0]).reader);
        let members = world.replicas(EAST, Lane(0));
        let spare = world.nodes_of(EAST).into_iter().find(|node| !members.contains(node)).unwrap();
        world.isolate(CENTRAL);
        world.append_in_turn(session, 0, 100);
        world.kill(members[1], Death::Crash);
        world.run_until("the spare node to join", |it| it.replicas(EAST, Lane(0)).contains(&spare));
        world.append(session, &[0]);
        world.run_for(ms(2000));
        world.mend_all();
        for node in &members {
            cut_from_abroad(&mut world, *node);
            for other in world.nodes_of(CENTRAL) {
                world.cut(Party::Node(other), Party::Node(*node));
            }
        }
        world.run_for(ms(600 + seed * 20));
        world.mend_all();
        world.pause(members[seed as usize % 2 * 2], ms(30_000));
        let healed = world.now();
        world.run_at_most(ms(20_000), |it| it.reading(reader).delivered.len() > 100);
        world.now() - healed
    });
    let longest = times.max().unwrap();
    println!("it took up to {longest:?}");
    assert!(longest < ms(3000), "it took up to {longest:?}");
}

/// BUG-685. Central can call only the new member, which lacks the first few records.
#[test]
fn records_from_just_before_a_move_flow_though_only_the_new_member_is_in_reach() {
    for delay_ms in [0, 2, 5, 10, 20] {
        let mut shape = Shape::of(&[4, 3], 1, 1);
        (shape.storage.cache_bytes, shape.tuning.epoch) = (0, ms(200));
        let mut world = World::healthy(shape);
        world.allow_unfired_faults();
        let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
        let spare = world.nodes_of(EAST).into_iter().find(|node| !members.contains(node)).unwrap();
        let tail = Tail::new(&mut world, CENTRAL, &[0]);
        // The regions go on hearing each other, and no record crosses.
        let east = Vec::from_iter(world.nodes_of(EAST).into_iter().map(Party::Node));
        world.drop_messages(move |it| {
            matches!(it.shipping(), Some(ShippingMessage::Pull(_)) | Some(ShippingMessage::Records { .. }))
                && east.contains(&it.from) != east.contains(&it.to)
        });
        world.append_in_turn(session, 0, 3);
        world.kill(members[1], Death::Crash);
        world.run_until("the spare node to join", |it| it.replicas(EAST, Lane(0)).contains(&spare));
        world.append(session, &[0]);
        world.run_for(ms(1500));
        world.delay_syncs(spare, ms(delay_ms));
        let central = Vec::from_iter(world.nodes_of(CENTRAL).into_iter().map(Party::Node));
        let holders = Vec::from_iter(members.into_iter().map(Party::Node));
        world.clear_filter();
        for holder in holders {
            central.iter().for_each(|node| world.cut(*node, holder));
        }
        let began = world.now();
        world.run_until("the entry to be read", |it| it.reading(tail.reader).delivered.len() == 4);
        let took = world.now() - began;
        assert!(took < ms(2000), "it took {took:?}, with a disk that is {delay_ms} ms late");
    }
}

/// BUG-685. It went back to nodes that it could not reach, and so heard late of lanes that had moved.
#[test]
fn a_node_goes_on_pinging_the_one_node_of_a_region_that_answers() {
    let counts = [0, 1, 2, 3, 4, 5, 6, 7].map(|place| {
        let mut world = World::healthy(Shape::of(&[3, 8], 1, 1));
        world.allow_unfired_faults();
        let (node, mut central) = (Party::Node(world.nodes_of(EAST)[0]), world.nodes_of(CENTRAL));
        let reached = Party::Node(central.remove(place));
        central.into_iter().for_each(|other| world.cut(node, Party::Node(other)));
        let pongs = world.count_messages(move |it| {
            matches!(it.shipping(), Some(ShippingMessage::Pong { .. })) && (it.from, it.to) == (reached, node)
        });
        world.run_until("an answer", |_| pongs.count() > 0);
        pongs.take();
        world.run_for(ms(6000));
        pongs.take()
    });
    assert!(counts.iter().all(|it| *it >= 29), "30 pings were due, and each node answered {counts:?}");
}
