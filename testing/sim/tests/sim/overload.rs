//! More small requests than the nodes' CPUs can take. They must get cheaper or wait at their clients, and not be sent again.

use std::time::Duration;

use sennit::Conditions;
use sennit_sim::{AppendId, CpuCost, Limits, SessionId, Shape, World};
use sennit_wire::{Origin, Request, Response};

const EAST: Origin = Origin(0);
const LANES: u16 = 3;
const MILLISECOND: Duration = Duration::from_millis(1);

/// A request and its answer take 0.2 ms.
const SLOW_CPU: CpuCost = CpuCost { per_event: Duration::from_micros(100), ..CpuCost::SERVER };

/// So many requests in a millisecond just overload three such nodes.
const FULL_PER_MS: usize = 12;

type Append = fn(&mut World, SessionId, u32) -> AppendId;

fn plain(world: &mut World, session: SessionId, lane: u32) -> AppendId {
    world.append(session, &[lane])
}

fn atomic(world: &mut World, session: SessionId, lane: u32) -> AppendId {
    world.append(session, &[lane, (lane + 1) % u32::from(LANES)])
}

fn tagged(world: &mut World, session: SessionId, lane: u32) -> AppendId {
    let tag = format!("{:?} {session:?}", world.now());
    world.append_if(session, None, &[lane], Conditions::new().tag(tag))
}

struct Fleet {
    world: World,
    sessions: Vec<SessionId>,
    random: fastrand::Rng,
}

impl Fleet {
    fn new(shape: Shape) -> Self {
        let mut world = World::healthy(shape);
        let sessions = Vec::from_iter((0..100).map(|_| world.new_session(EAST)));
        world.run_for(300 * MILLISECOND);
        Self { world, sessions, random: fastrand::Rng::with_seed(1) }
    }

    fn offer(&mut self, append: Append, per_ms: usize, millis: usize) -> Vec<AppendId> {
        let mut appends = Vec::new();
        for _ in 0..millis {
            for session in self.random.choose_multiple(&self.sessions, per_ms) {
                appends.push(append(&mut self.world, *session, self.random.u32(..u32::from(LANES))));
            }
            self.world.run_for(MILLISECOND);
        }
        appends
    }

    fn acknowledged(&self, appends: &[AppendId]) -> usize {
        appends.iter().filter(|it| matches!(self.world.result(**it), Some(Ok(_)))).count()
    }
}

/// Offers so many appends in each millisecond for 2 s, and returns how many in each were acknowledged meanwhile.
fn goodput(append: Append, offered_per_ms: usize) -> f64 {
    let limits = Limits { cpu: SLOW_CPU, ..Limits::default() };
    let mut fleet = Fleet::new(Shape { limits, ..Shape::of(&[3], LANES, LANES.into()) });
    let routes = |world: &World| world.server(world.nodes_of(EAST)[0]).unwrap().report().routes.lanes;
    let before = routes(&fleet.world);
    let retries = fleet.world.count_messages(|it| matches!(it.response(), Some(Response::Retry { .. })));
    let requests = fleet.world.count_messages(|it| matches!(it.request(), Some(Request::Append(_))));

    let appends = fleet.offer(append, offered_per_ms, 2000);
    let per_ms = fleet.acknowledged(&appends) as f64 / 2000.0;
    println!("{per_ms} a millisecond, in {} requests, with {} retries", requests.count(), retries.count());

    appends.iter().for_each(|it| _ = fleet.world.await_append(*it).unwrap());
    assert_eq!(retries.count(), 0);
    assert!(requests.count() <= appends.len(), "{} requests", requests.count());
    assert_eq!(routes(&fleet.world), before, "a lane failed over");
    let later = fleet.offer(append, 2, 100);
    fleet.world.run_for(30 * MILLISECOND);
    assert_eq!(fleet.acknowledged(&later), later.len(), "waits are still long");
    fleet.world.finish();
    per_ms
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn lone_appends_share_requests_and_are_all_taken() {
    assert!(goodput(plain, 3 * FULL_PER_MS) > 0.85 * (3 * FULL_PER_MS) as f64);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn atomic_appends_wait_at_their_clients() {
    assert!(goodput(atomic, 3 * FULL_PER_MS) > 0.85 * goodput(atomic, FULL_PER_MS));
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn conditional_appends_wait_at_their_clients() {
    assert!(goodput(tagged, 3 * FULL_PER_MS) > 0.85 * goodput(tagged, FULL_PER_MS));
}

#[test]
fn slow_disks_are_no_lag() {
    let mut fleet = Fleet::new(Shape { disk_job: 40 * MILLISECOND, ..Shape::of(&[3], LANES, LANES.into()) });
    let receipts = fleet.world.count_messages(|it| matches!(it.response(), Some(Response::Receipt { .. })));
    let on_time =
        fleet.world.count_messages(|it| matches!(it.response(), Some(Response::Receipt { lag_ms: 0, .. })));
    fleet.offer(plain, 10, 300);
    assert!(receipts.count() > 1000);
    assert_eq!(on_time.count(), receipts.count());
    fleet.world.finish();
}
