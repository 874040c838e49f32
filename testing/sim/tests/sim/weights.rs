//! Machines that are not equal get load by what they can carry, and every sound one gets its share of heads.

use std::collections::VecDeque;
use std::time::Duration;

use sennit::status::NodeStatus;
use sennit::{Start, Until};
use sennit_sim::{AppendId, CpuCost, Limits, Noise, ReaderId, SessionId, Shape, Transcript, World};
use sennit_wire::{Lane, NodeId, Origin, Time};

const EAST: Origin = Origin(0);
const FAR: Origin = Origin(1);
const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(10);
const PLACED: &str = "a lane was placed";
const WEIGHED: &str = "a late node gained weight";

/// Appends in east, to each shard in turn, and a reader in the last region.
struct Scene {
    world: World,
    lanes: u16,
    session: SessionId,
    reader: ReaderId,
    turn: u32,
    undelivered: VecDeque<(AppendId, Time)>,
    delivered: usize,
    /// This node stops for 80 ms in every 100.
    straggler: Option<NodeId>,
}

impl Scene {
    fn new(region_sizes: &[u16], lanes: u16, limits: Limits) -> Self {
        Transcript::begin(false);
        let mut world = World::healthy(Shape { limits, ..Shape::of(region_sizes, lanes, lanes.into()) });
        let last = *world.regions().last().unwrap();
        let [session, reading] = [EAST, last].map(|region| world.new_session(region));
        let reader = world.read(reading, &Vec::from_iter(0..lanes.into()), Start::Oldest, Until::Forever);
        let undelivered = VecDeque::new();
        Self { world, lanes, session, reader, turn: 0, undelivered, delivered: 0, straggler: None }
    }

    /// Appends so many entries of this size in each step. Returns the p99 of the time until the reader had one.
    fn load(&mut self, duration: Duration, entries: u32, entry_bytes: usize) -> Duration {
        let mut waits = Vec::new();
        for step in 0..duration.as_millis() / STEP.as_millis() {
            for _ in 0..entries {
                self.turn += 1;
                let shard = self.turn % u32::from(self.lanes);
                let append = self.world.append_sized(self.session, &[shard], entry_bytes);
                self.undelivered.push_back((append, self.world.now()));
            }
            if let Some(node) = self.straggler.filter(|_| step % 10 == 0) {
                self.world.pause(node, 8 * STEP);
            }
            self.world.run_for(STEP);
            let delivered = &self.world.reading(self.reader).delivered;
            for append in &delivered[self.delivered..] {
                let place = self.undelivered.iter().position(|it| it.0 == *append).unwrap();
                waits.push(self.world.now() - self.undelivered.remove(place).unwrap().1);
            }
            self.delivered = delivered.len();
        }
        waits.sort();
        waits.get(waits.len() * 99 / 100).copied().unwrap_or(Duration::MAX)
    }

    fn seats(&self, region: Origin, node: NodeId) -> Vec<usize> {
        let lanes = (0..=self.lanes).map(|lane| self.world.replicas(region, Lane(lane)));
        lanes.filter_map(|replicas| replicas.iter().position(|it| *it == node)).collect()
    }

    fn heads(&self, node: NodeId) -> usize {
        self.seats(EAST, node).into_iter().filter(|place| *place == 0).count()
    }
}

/// A full share takes just over half of a usual CPU, and each region has one node of half the speed.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_half_speed_node_gets_less_load_and_then_the_lanes_rest() {
    for lanes in [6, 18] {
        let cpu = CpuCost { per_kib: Duration::from_micros(170), ..CpuCost::SERVER };
        let [control, weak] = [false, true].map(|has_weak_node| {
            let noise = Noise { has_weak_node, ..Noise::default() };
            let mut scene = Scene::new(&[6, 6], lanes, Limits { cpu, noise, ..Limits::default() });
            let first = scene.load(10 * SECOND, 3, 20_000);
            scene.load(20 * SECOND, 3, 20_000);
            let placed = Transcript::times_reached(PLACED);
            let p99 = scene.load(25 * SECOND, 3, 20_000);
            let (moves, weighed) = (Transcript::times_reached(PLACED) - placed, Transcript::times_reached(WEIGHED));
            let seats = scene.seats(EAST, NodeId(1));
            println!("{lanes} lanes: {first:?}, then {p99:?}; {placed} placed, then {moves}; {weighed} raises; {seats:?}");
            assert_eq!(weighed > 0, has_weak_node, "{lanes} lanes");
            assert!(moves <= 2, "{moves} moves of {lanes} lanes");
            assert!(scene.world.status().healthy, "{}", scene.world.status());
            p99
        });
        assert!(weak <= control * 3 / 2, "{weak:?} beside {control:?}, with {lanes} lanes");
    }
}

/// A full share takes two thirds of a usual CPU. With one lane for each node, the others have no room for a whole head.
#[test]
#[ignore = "long; .ci/run runs it"]
fn with_two_lanes_for_each_node_they_rest_in_a_fuller_region_too() {
    let cpu = CpuCost { per_kib: Duration::from_micros(200), ..CpuCost::SERVER };
    let noise = Noise { has_weak_node: true, ..Noise::default() };
    let mut scene = Scene::new(&[6, 6], 12, Limits { cpu, noise, ..Limits::default() });
    let first = scene.load(10 * SECOND, 3, 20_000);
    scene.load(20 * SECOND, 3, 20_000);
    let placed = Transcript::times_reached(PLACED);
    let p99 = scene.load(25 * SECOND, 3, 20_000);
    let moves = Transcript::times_reached(PLACED) - placed;
    assert!(
        first > SECOND && p99 <= 30 * STEP && moves <= 2,
        "{first:?}, and then {p99:?} with {moves} moves"
    );
}

/// BUG-4540. It came back from being set aside as the emptiest node, so the move that seemed best gave it the hottest seat.
#[test]
fn a_node_that_has_been_late_is_given_no_more_load() {
    let mut scene = Scene::new(&[6], 6, Limits::default());
    let node = NodeId(5);
    let load_until = |scene: &mut Scene, seconds: u32, is_done: fn(&NodeStatus) -> bool| {
        (0..seconds).any(|_| {
            scene.load(SECOND, 6, 20_000);
            is_done(&scene.world.status().nodes[5])
        })
    };
    scene.world.delay_link(node, STEP);
    assert!(load_until(&mut scene, 10, |it| it.weight > 1.0));
    scene.world.delay_link(node, Duration::ZERO);
    scene.world.delay_syncs(node, 20 * STEP);
    assert!(load_until(&mut scene, 10, |it| it.set_aside && it.replicas == 0));
    scene.world.delay_syncs(node, Duration::ZERO);
    assert!(load_until(&mut scene, 30, |it| !it.set_aside));
    assert!(!load_until(&mut scene, 8, |it| it.replicas > 0), "{}", scene.world.status());
    scene.world.finish();
}

/// BUG-4540. With no load it passed its probes, and it had been set aside too soon to gain any weight.
#[test]
fn nor_is_one_that_was_set_aside_while_it_waited_for_a_core() {
    let mut scene = Scene::new(&[6], 6, Limits::default());
    let node = NodeId(5);
    scene.load(2 * SECOND, 6, 20_000);
    scene.world.delay_syncs(node, 20 * STEP);
    let is_set_aside = (0..40).any(|_| {
        scene.world.pause(node, 3 * STEP);
        scene.load(5 * STEP, 6, 20_000);
        Transcript::times_reached("a slow node was set aside") > 0
    });
    assert!(is_set_aside && Transcript::times_reached(WEIGHED) == 0);
    scene.world.delay_syncs(node, Duration::ZERO);
    scene.load(10 * SECOND, 6, 20_000);
    let status = scene.world.status();
    assert!(!status.nodes[5].set_aside && status.nodes[5].replicas == 0, "{status}");
    scene.world.finish();
}

/// BUG-4540. The lanes used to wait two seconds more, while the node's queues grew.
#[test]
fn a_node_is_relieved_as_soon_as_its_weight_rises() {
    let mut scene = Scene::new(&[6], 6, Limits::default());
    scene.load(8 * SECOND, 6, 20_000);
    let node = NodeId(5);
    scene.world.delay_link(node, STEP);
    let has_risen = (0..100).any(|_| {
        scene.load(10 * STEP, 6, 20_000);
        Transcript::times_reached(WEIGHED) > 0
    });
    let seats = scene.seats(EAST, node);
    scene.load(SECOND, 6, 20_000);
    assert!(has_risen && scene.seats(EAST, node) != seats, "{}", scene.world.status());
    scene.world.finish();
}

#[test]
fn a_weight_outlives_the_controllers_leader_and_not_its_own_process() {
    let mut scene = Scene::new(&[6], 12, Limits::default());
    let (leader, node) = (scene.world.leader(EAST).unwrap(), NodeId(5));
    let weight = |world: &World| world.status().nodes[5].weight;
    scene.world.delay_link(node, STEP);
    let has_risen = (0..10).any(|_| {
        scene.load(SECOND, 12, 200);
        weight(&scene.world) > 1.0
    });
    assert!(
        has_risen && scene.world.status().to_string().contains("has been late"),
        "{}",
        scene.world.status()
    );
    scene.world.delay_link(node, Duration::ZERO);
    scene.world.crash(leader);
    scene.load(5 * SECOND, 12, 200);
    assert!(weight(&scene.world) > 1.0);
    scene.world.crash(node);
    [leader, node].into_iter().for_each(|node| scene.world.start(node));
    scene.load(5 * SECOND, 12, 200);
    assert_eq!(weight(&scene.world), 1.0);
    scene.world.finish();
}

#[test]
fn a_node_that_keeps_stopping_holds_remote_entries_back_only_at_first() {
    for (lanes, region) in [(5, EAST), (12, FAR)] {
        let mut scene = Scene::new(&[5, 5], lanes, Limits::default());
        scene.load(2 * SECOND, 4, 200);
        let control = scene.load(3 * SECOND, 4, 200);
        let node = scene.world.nodes_of(region)[4];
        scene.straggler = Some(node);
        let first = scene.load(3 * SECOND, 4, 200);
        scene.load(17 * SECOND, 4, 200);
        let last = scene.load(5 * SECOND, 4, 200);
        let case = format!(
            "{control:?}, {first:?}, {last:?} with {lanes} lanes, in {:?}",
            scene.seats(region, node)
        );
        println!("{case}\n{}", scene.world.status());
        assert!(first > control * 5 / 4 && last <= control * 9 / 8, "{case}");
        scene.straggler = None;
        scene.world.finish();
    }
}

/// BUG-4410. After a burst on one lane, the others were too light for any move to seem worth making.
#[test]
fn a_node_that_is_added_in_a_lull_takes_its_share_of_heads() {
    for lanes in [4, 16, 48] {
        let mut scene = Scene::new(&[4], lanes, Limits::default());
        for _ in 0..200 {
            scene.world.append_sized(scene.session, &[0], 100_000);
            scene.world.run_for(STEP);
        }
        let added = scene.world.add_node(EAST).unwrap();
        scene.world.run_for(60 * SECOND);
        let (heads, placed) = (scene.heads(added), Transcript::times_reached(PLACED));
        assert!(heads >= usize::from(lanes + 1) / 5, "it leads {heads} of {lanes}");
        scene.world.run_for(20 * SECOND);
        assert_eq!(Transcript::times_reached(PLACED), placed, "{lanes} lanes have not come to rest");
        scene.world.finish();
    }
}

/// The seats' loads are means over a minute, so the balancer has that long to come to rest.
#[test]
#[ignore = "long; .ci/run runs it"]
fn so_does_one_that_returns_while_there_are_only_appends() {
    for (nodes, lanes) in [(3, 3), (4, 4), (7, 7), (4, 16)] {
        let mut scene = Scene::new(&[nodes], lanes, Limits::default());
        scene.world.crash(NodeId(1));
        let load = |world: &mut World, seconds: u32| {
            for turn in 0..seconds * 50 {
                world.append_sized(scene.session, &[turn % u32::from(lanes)], 40_000);
                world.run_for(2 * STEP);
            }
        };
        load(&mut scene.world, 5);
        scene.world.start(NodeId(1));
        load(&mut scene.world, 20);
        let share = usize::from((lanes + 1) / nodes);
        let (heads, placed_early) = (scene.heads(NodeId(1)), Transcript::times_reached(PLACED));
        assert!(heads >= share, "it leads {heads} of {lanes}");
        load(&mut scene.world, 40);
        let placed = Transcript::times_reached(PLACED);
        let moves = placed - placed_early;
        println!("{moves} moves of {lanes} lanes between 20 and 60 s");
        assert!(moves <= 2, "{moves} moves of {lanes} lanes between 20 and 60 s");
        load(&mut scene.world, 30);
        assert_eq!(Transcript::times_reached(PLACED), placed, "{lanes} lanes have not come to rest");
        let heads = scene.heads(NodeId(1));
        assert!(heads >= share, "at rest it leads {heads} of {lanes}");
    }
}

/// One node leads all the busy lanes, and the links of the other region need 8 s for their backlog.
#[test]
fn no_lane_moves_for_load_from_a_split_until_its_backlog_is_admitted() {
    let limits = Limits { node_bytes_per_s: Some(200_000_000), ..Limits::default() };
    let mut scene = Scene::new(&[3, 3], 8, limits);
    let load = |world: &mut World, seconds: u32| {
        for _ in 0..100 * seconds {
            [0, 3, 6].into_iter().for_each(|shard| _ = world.append_sized(scene.session, &[shard], 20_000));
            world.run_for(STEP);
        }
    };
    scene.world.run_for(SECOND);
    scene.world.isolate(FAR);
    scene.world.run_for(2 * SECOND);
    let placed = Transcript::times_reached(PLACED);
    load(&mut scene.world, 8);
    scene.world.nodes_of(FAR).into_iter().for_each(|node| scene.world.limit_card(node, 12_000_000));
    scene.world.mend_all();
    load(&mut scene.world, 4);
    assert!(!scene.world.status().lag.iter().all(|it| it.lag_ms < 1000), "{}", scene.world.status());
    assert_eq!(Transcript::times_reached(PLACED), placed);
    scene.world.nodes_of(FAR).into_iter().for_each(|node| scene.world.limit_card(node, 200_000_000));
    load(&mut scene.world, 8);
    assert!(Transcript::times_reached(PLACED) > placed, "the load was even");
}
