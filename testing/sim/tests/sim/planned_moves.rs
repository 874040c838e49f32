//! A move that no fault forces is hardly seen from another region (BUG-2041).

use std::collections::BTreeMap;
use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{AppendId, ReaderId, SessionId, Shape, Transcript, World};
use sennit_wire::{AdminCommand, NodeId, Origin, Time};

const EAST: Origin = Origin(0);
const LANES: u16 = 6;
const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(5);
const ALLOWED: Duration = Duration::from_millis(50);

/// Each region has a writer and a tail.
struct Scene {
    world: World,
    regions: Vec<Clients>,
    began: BTreeMap<AppendId, (Origin, Time)>,
    random: fastrand::Rng,
}

struct Clients {
    region: Origin,
    session: SessionId,
    tail: ReaderId,
    seen: usize,
}

impl Scene {
    fn new(region_sizes: &[u16], seed: u64) -> Self {
        let mut world = World::new(Shape::of(region_sizes, LANES, LANES.into()), seed);
        world.await_health();
        let clients = |region| {
            let session = world.new_session(region);
            let tail = world.read(session, &Vec::from_iter(0..LANES.into()), Start::Oldest, Until::Forever);
            Clients { region, session, tail, seen: 0 }
        };
        let regions = (0..region_sizes.len() as u8).map(Origin).map(clients).collect();
        Self { world, regions, began: BTreeMap::new(), random: fastrand::Rng::with_seed(seed) }
    }

    /// Returns the longest that an entry took to reach another region's tail.
    fn load(&mut self, duration: Duration) -> Duration {
        let (end, mut slowest) = (self.world.now() + duration, Duration::ZERO);
        while self.world.now() < end {
            for Clients { region, session, tail, seen } in &mut self.regions {
                let append = self.world.append_sized(*session, &[self.random.u32(..u32::from(LANES))], 1000);
                self.began.insert(append, (*region, self.world.now()));
                let delivered = &self.world.reading(*tail).delivered;
                let remote = delivered[*seen..].iter().map(|it| self.began[it]).filter(|it| it.0 != *region);
                slowest = remote.map(|(_, at)| self.world.now() - at).fold(slowest, Duration::max);
                *seen = delivered.len();
            }
            self.world.run_for(STEP);
        }
        assert!(self.regions.iter().all(|it| it.seen + 500 > self.began.len()), "a tail has stopped");
        slowest
    }
}

/// `moves` returns the slowest remote entry while it ran.
fn assert_is_hardly_seen(shapes: &[&[u16]], moves: impl Fn(&mut Scene, NodeId) -> Duration) {
    let mut delays = Vec::new();
    for (region_sizes, seed) in shapes.iter().flat_map(|it| (1..=3).map(move |seed| (it, seed))) {
        let mut scene = Scene::new(region_sizes, seed);
        scene.load(2 * SECOND);
        let usual = scene.load(2 * SECOND);
        Transcript::begin(false);
        delays.push(moves(&mut scene, NodeId(seed as u16 - 1)).saturating_sub(usual));
        assert!(Transcript::times_reached("a lane was placed") > 0);
        scene.world.finish();
    }
    println!("remote entries were delayed by {delays:?}");
    assert!(delays.iter().all(|it| *it <= ALLOWED), "remote entries were delayed by {delays:?}");
}

#[test]
fn a_drain_delays_remote_entries_by_50_ms_at_most() {
    assert_is_hardly_seen(&[&[4, 3], &[5, 3, 3]], |scene, node| {
        scene.world.order(EAST, AdminCommand::Drain(node));
        scene.load(3 * SECOND)
    });
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn so_do_moves_for_balance() {
    assert_is_hardly_seen(&[&[3, 3], &[4, 3, 3]], |scene, _| {
        scene.world.add_node(EAST);
        scene.load(8 * SECOND)
    });
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn so_does_a_rolling_restart() {
    assert_is_hardly_seen(&[&[3, 3], &[4, 3, 3]], |scene, _| {
        let mut slowest = Duration::ZERO;
        for node in scene.world.nodes_of(EAST) {
            scene.world.leave(node);
            slowest = slowest.max(scene.load(2 * SECOND));
            assert!(scene.world.server(node).is_none(), "it has yet to stop");
            scene.world.start(node);
            slowest = slowest.max(scene.load(2 * SECOND));
        }
        slowest
    });
}
