//! On noisy machines, lanes stay where they are unless something is wrong, and move at once when it is.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{CpuCost, Limits, Noise, Party, SessionId, Shape, Transcript, World};
use sennit_wire::{NodeId, Origin, Time};

const EAST: Origin = Origin(0);
const LANES: u16 = 8;
const MB: u64 = 1_000_000;
const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(10);

/// A noisy region, and clients whose shards follow Zipf's law.
struct Scene {
    world: World,
    sessions: [SessionId; 4],
    random: fastrand::Rng,
    /// Every node keeps waiting for a core, for up to this long.
    starvation: Duration,
    /// When each next waits.
    runs_until: BTreeMap<NodeId, Time>,
}

impl Scene {
    fn new(region_sizes: &[u16], limits: Limits, seed: u64) -> Self {
        Transcript::begin(false);
        let limits = Limits { noise: Noise::of(seed), ..limits };
        let mut world = World::new(Shape { limits, ..Shape::of(region_sizes, LANES, LANES.into()) }, seed);
        world.await_health();
        let sessions = [(); 4].map(|()| world.new_session(EAST));
        let (starvation, runs_until) = Default::default();
        Self { world, sessions, random: fastrand::Rng::with_seed(seed), starvation, runs_until }
    }

    /// The threads for its disk and its sockets wait too, each for a time of its own. Most waits are short.
    fn starve(&mut self, node: NodeId) {
        if self.runs_until.get(&node).is_none_or(|until| self.world.now() >= *until) {
            let [engine, disk, link] = [(); 3].map(|()| self.starvation.mul_f64(self.random.f64().powi(2)));
            self.world.pause(node, engine);
            self.world.slow_disk(node, 2 * disk);
            self.world.delay_link(node, link / 2);
            self.runs_until.insert(node, self.world.now() + engine + STEP / 10);
        }
    }

    fn load(&mut self, duration: Duration, appends_per_s: u32, entry_bytes: usize) {
        let mut owed = 0.0;
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            owed += f64::from(appends_per_s) * STEP.as_secs_f64();
            while owed >= 1.0 {
                owed -= 1.0;
                let shard = f64::from(LANES + 1).powf(self.random.f64()) as u32 - 1;
                self.world.append_sized(self.sessions[self.random.usize(..4)], &[shard], entry_bytes);
            }
            if !self.starvation.is_zero() {
                self.world.nodes_of(EAST).into_iter().for_each(|node| self.starve(node));
            }
            self.world.run_for(STEP);
        }
    }

    fn placements(&self) -> Vec<Vec<NodeId>> {
        self.world.shape().cluster.layout().all_lanes().map(|lane| self.world.replicas(EAST, lane)).collect()
    }

    #[track_caller]
    fn finish_with_no_ejection(self, case: &str) {
        let marks = ["a slow node was set aside", "a member was blamed for holding up its lane"];
        assert_eq!(marks.map(Transcript::times_reached), [0, 0], "a node was ejected: {case}");
        self.world.finish();
    }
}

fn servers() -> Limits {
    Limits { cpu: CpuCost::SERVER, node_bytes_per_s: Some(100 * MB), ..Limits::default() }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn under_steady_load_no_lane_moves_after_the_first_minute() {
    for seed in 1..=3 {
        let mut scene = Scene::new(&[4 + seed as u16], servers(), seed);
        scene.world.read(scene.sessions[0], &Vec::from_iter(0..LANES.into()), Start::Oldest, Until::Forever);
        scene.load(60 * SECOND, 100, 10_000);
        let placed = Transcript::times_reached("a lane was placed");
        scene.load(60 * SECOND, 100, 10_000);
        assert_eq!(Transcript::times_reached("a lane was placed"), placed, "seed {seed}");
        scene.finish_with_no_ejection(&format!("seed {seed}"));
    }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn overload_ejects_no_node() {
    assert_overload_ejects_no_node(Limits { node_bytes_per_s: Some(4 * MB), ..servers() });
    assert_overload_ejects_no_node(Limits { disk_bytes_per_s: Some(4 * MB), ..servers() });
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn an_overload_of_the_cpu_ejects_no_node() {
    let cpu = CpuCost { per_kib: Duration::from_micros(300), ..CpuCost::SERVER };
    assert_overload_ejects_no_node(Limits { cpu, ..servers() });
}

/// BUG-3584.
#[test]
fn the_last_of_all_disks_to_speed_up_is_not_set_aside() {
    let mut scene = Scene::new(&[4], servers(), 1);
    scene.load(SECOND, 100, 200);
    scene.world.nodes_of(EAST).into_iter().for_each(|node| scene.world.delay_syncs(node, SECOND / 10));
    scene.load(2 * SECOND, 100, 200);
    (0..3).for_each(|node| scene.world.delay_syncs(NodeId(node), Duration::ZERO));
    scene.load(SECOND * 2 / 5, 100, 200);
    scene.world.delay_syncs(NodeId(3), Duration::ZERO);
    scene.load(SECOND, 100, 200);
    scene.finish_with_no_ejection("the last disk");
}

#[test]
fn a_region_whose_nodes_all_wait_for_a_core_moves_no_lane() {
    for (longest_ms, seed) in
        [50, 150, 400, 800].into_iter().flat_map(|it| (1..=6).map(move |seed| (it, seed)))
    {
        let (mut scene, case) = (starved(longest_ms, seed), format!("waits of {longest_ms} ms, seed {seed}"));
        scene.load(15 * SECOND, 50, 200);
        assert_eq!(Transcript::times_reached("a lane was placed"), 0, "{case}");
        for node in scene.world.nodes_of(EAST) {
            scene.world.slow_disk(node, Duration::ZERO);
            scene.world.delay_link(node, Duration::ZERO);
        }
        scene.world.run_for(3 * SECOND);
        scene.finish_with_no_ejection(&case);
    }
}

#[test]
fn such_a_region_still_replaces_a_node_that_has_failed() {
    let cut_off = |world: &mut World, node| {
        world.nodes_of(EAST).into_iter().for_each(|other| world.cut(Party::Node(node), Party::Node(other)));
    };
    let faults = [
        ("a hung disk", (|world, node| world.delay_syncs(node, 60 * SECOND)) as fn(&mut World, NodeId)),
        ("a cut", cut_off),
    ];
    for ((what, fault), seed) in faults.into_iter().flat_map(|it| (1..=4).map(move |seed| (it, seed))) {
        for (longest_ms, limit) in [(25, SECOND), (150, 5 * SECOND)] {
            let (mut scene, node) = (starved(longest_ms, seed), NodeId(seed as u16 - 1));
            fault(&mut scene.world, node);
            scene.load(limit, 50, 200);
            assert!(
                !scene.placements().concat().contains(&node),
                "{what}, waits of {longest_ms} ms, seed {seed}"
            );
        }
    }
}

#[test]
fn one_pause_of_every_node_does_not_delay_the_next_failover() {
    let mut scene = Scene::new(&[5], servers(), 1);
    scene.world.nodes_of(EAST).into_iter().for_each(|node| scene.world.pause(node, 2 * SECOND));
    scene.load(5 * SECOND / 2, 50, 200);
    assert!(scene.placements().concat().contains(&NodeId(3)));
    scene.world.pause(NodeId(3), 5 * SECOND);
    scene.load(SECOND, 50, 200);
    assert!(!scene.placements().concat().contains(&NodeId(3)));
}

/// A settled region, whose waits for a core have grown to this in three seconds.
fn starved(longest_ms: u64, seed: u64) -> Scene {
    let mut scene = Scene::new(&[4 + seed as u16 % 3], servers(), seed);
    scene.load(8 * SECOND, 50, 200);
    Transcript::begin(false);
    for halvings in (0..6).rev() {
        scene.starvation = Duration::from_millis(longest_ms >> halvings);
        scene.load(SECOND / 2, 50, 200);
    }
    scene
}

fn assert_overload_ejects_no_node(limits: Limits) {
    for seed in 1..=3 {
        let mut scene = Scene::new(&[3 + seed as u16], limits, seed);
        scene.load(SECOND, 100, 4000);
        scene.load(3 * SECOND, 3000, 4000);
        scene.load(6 * SECOND, 20, 4000);
        scene.finish_with_no_ejection(&format!("{limits:?}, seed {seed}"));
    }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn many_readers_eject_no_node() {
    for seed in 1..=3 {
        let mut scene =
            Scene::new(&[3 + seed as u16], Limits { node_bytes_per_s: Some(20 * MB), ..servers() }, seed);
        scene.load(2 * SECOND, 200, 1000);
        for _ in 0..200 {
            let session = scene.world.new_session(EAST);
            scene.world.read(session, &[0], Start::Oldest, Until::Forever);
        }
        scene.load(3 * SECOND, 200, 1000);
        scene.finish_with_no_ejection(&format!("seed {seed}"));
    }
}

#[test]
fn large_entries_eject_no_node() {
    for (seed, mb) in [(1, 10), (2, 20), (3, 100)] {
        let mut scene = Scene::new(&[5], Limits { node_bytes_per_s: Some(mb * MB), ..servers() }, seed);
        for _ in 0..8 {
            scene.load(2 * STEP, 100, 1 << 20);
            scene.load(SECOND / 2, 100, 200);
        }
        scene.finish_with_no_ejection(&format!("seed {seed}"));
    }
}

#[test]
fn a_node_that_returns_gets_lanes_and_none_is_ejected() {
    for seed in 1..=3 {
        let mut scene = Scene::new(&[4, 3], Limits { disk_bytes_per_s: Some(50 * MB), ..servers() }, seed);
        let node = NodeId(seed as u16 - 1);
        scene.load(2 * SECOND, 100, 10_000);
        scene.world.crash(node);
        scene.load(3 * SECOND, 100, 10_000);
        scene.world.start(node);
        scene.load(7 * SECOND, 100, 10_000);
        assert!(scene.placements().concat().contains(&node), "seed {seed}");
        scene.finish_with_no_ejection(&format!("seed {seed}"));
    }
}

#[test]
fn a_hung_disk_or_a_very_slow_node_is_out_of_the_append_path_within_a_second() {
    let faults = [
        ("a hung disk", (|world, node| world.delay_syncs(node, 5 * SECOND)) as fn(&mut World, NodeId)),
        ("a slow disk", |world, node| world.delay_syncs(node, SECOND / 20)),
        ("a late link", |world, node| world.delay_link(node, SECOND / 20)),
        ("a thin link", |world, node| world.limit_card(node, MB / 2)),
    ];
    for ((what, fault), seed) in faults.into_iter().flat_map(|it| (1..=4).map(move |seed| (it, seed))) {
        let (mut scene, node) = (Scene::new(&[5], servers(), seed), NodeId(seed as u16 - 1));
        scene.load(SECOND, 200, 10_000);
        assert!(scene.placements().concat().contains(&node));
        fault(&mut scene.world, node);
        scene.load(SECOND, 200, 10_000);
        assert!(!scene.placements().concat().contains(&node), "{what}, seed {seed}");
    }
}
