//! No trouble sets lanes moving without bound: not machines that keep changing speed, a burst, nor a disk that keeps relapsing.

use std::time::Duration;

use sennit_sim::{Limits, SessionId, Shape, Transcript, World};
use sennit_wire::{Lane, NodeId, Origin};

const EAST: Origin = Origin(0);
const NODES: u16 = 6;
const STEP: Duration = Duration::from_millis(20);
const BALANCED: &str = "a lane was moved for balance";

/// Six nodes with a lane each.
struct Scene {
    world: World,
    session: SessionId,
}

impl Scene {
    fn new(limits: Limits) -> Self {
        Transcript::begin(false);
        let mut shape = Shape { limits, ..Shape::of(&[NODES], NODES, NODES.into()) };
        shape.tuning.epoch = Duration::from_millis(100);
        let mut world = World::healthy(shape);
        let session = world.new_session(EAST);
        Self { world, session }
    }

    /// Appends an entry to each lane in each step, of the size that is given for it.
    fn load(&mut self, seconds: u32, entry_bytes: [usize; NODES as usize]) {
        for _ in 0..50 * seconds {
            for (shard, bytes) in (0..).zip(entry_bytes) {
                self.world.append_sized(self.session, &[shard], bytes);
            }
            self.world.run_for(STEP);
        }
    }

    fn seats(&self, node: NodeId) -> usize {
        (0..=NODES).filter(|lane| self.world.replicas(EAST, Lane(*lane)).contains(&node)).count()
    }

    fn heavy_nodes(&self) -> usize {
        self.world.status().nodes.iter().filter(|it| it.weight > 1.0).count()
    }
}

/// Each node in turn is late for 10 s. They used to end with a weight each, and lanes moved for every one.
#[test]
#[ignore = "long; .ci/run runs it"]
fn lanes_do_not_follow_machines_that_keep_changing_speed() {
    let mut scene = Scene::new(Limits::default());
    let round = |scene: &mut Scene| {
        for node in (0..NODES).map(NodeId) {
            scene.world.delay_link(node, STEP / 2);
            scene.load(10, [4000; 6]);
            scene.world.delay_link(node, Duration::ZERO);
            assert!(scene.heavy_nodes() <= 3, "{}", scene.world.status());
        }
        Transcript::times_reached("a lane was placed")
    };
    let [first, second] = [(); 2].map(|()| round(&mut scene));
    assert!(Transcript::times_reached("a late node gained weight") > 0);
    assert!(second - first <= 1, "{} moves in the second minute", second - first);
    assert_eq!(scene.heavy_nodes(), 0);
    assert!((0..NODES).all(|node| scene.seats(NodeId(node)) >= 2), "{}", scene.world.status());
    scene.world.finish();
}

/// Each new leader measures afresh, and finds other lanes busy.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_load_that_keeps_shifting_has_one_budget_under_all_leaders() {
    let mut scene = Scene::new(Limits::default());
    let turns = [0..5, 5..10].map(|turns| {
        for turn in turns {
            let is_busy = |lane: usize| [turn % 6, (turn + 2) % 6].contains(&lane);
            scene.load(8, std::array::from_fn(|lane| if is_busy(lane) { 20_000 } else { 200 }));
            let leader = scene.world.leader(EAST).unwrap();
            scene.world.pause(leader, Duration::from_secs(2));
        }
        Transcript::times_reached(BALANCED)
    });
    // The budget is three shares of six moves. Beyond it, each new leader only finds work for the last, which has none.
    assert!(turns[0] >= 12 && turns[1] <= 3 * 6 + 10, "{turns:?}");
    scene.world.finish();
}

/// The usual load takes a third of each link, and the burst more than all of three.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_burst_moves_no_lane_until_it_has_lasted_a_minute() {
    let mut scene = Scene::new(Limits { node_bytes_per_s: Some(2_400_000), ..Limits::default() });
    scene.load(15, [5000; 6]);
    let placed = Transcript::times_reached("a lane was placed");
    scene.load(10, [24_000, 5000, 24_000, 5000, 5000, 5000]);
    scene.load(15, [5000; 6]);
    assert_eq!((Transcript::times_reached("a lane was placed"), scene.heavy_nodes()), (placed, 0));
    scene.load(68, [14_000, 5000, 14_000, 5000, 5000, 5000]);
    assert!(Transcript::times_reached("a lane was placed") > placed, "a lasting rise was not balanced");
    scene.world.finish();
}

/// BUG-5404. With nothing to write, it passes every probe.
#[test]
fn a_throttled_disk_is_given_lanes_only_once_more() {
    let (mut scene, node) = (Scene::new(Limits::default()), NodeId(5));
    scene.load(2, [10_000; 6]);
    for _ in 0..25 {
        let has_lanes = scene.seats(node) > 0;
        scene.world.delay_syncs(node, if has_lanes { 10 * STEP } else { Duration::ZERO });
        scene.load(1, [10_000; 6]);
    }
    assert_eq!(Transcript::times_reached("a node that was set aside was taken back"), 2);
    let status = scene.world.status();
    assert!(!status.nodes[5].set_aside && scene.seats(node) == 0, "{status}");
    scene.world.finish();
}
