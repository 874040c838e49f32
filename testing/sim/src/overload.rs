//! Overload only slows: many clients offer three times the requests that the nodes' CPUs can take. One seed in 32 runs
//! this in a second world.
//!
//! Amid faults, retries and failovers are right. This world has no fault, so each of them is the overload's doing.

use std::time::Duration;

use fastrand::Rng;
use sennit::Conditions;
use sennit_wire::{Origin, Request, Response};

use crate::rng::ms;
use crate::{AppendId, CpuCost, Limits, SessionId, Shape, Transcript, World};

const EAST: Origin = Origin(0);
const CLIENTS: usize = 60;
/// Long enough for a queue that nothing checks to outlast the timeouts.
const OVERLOAD_MS: usize = 1500;
/// A request and its answer take 0.4 ms, so a node can take two in a millisecond, with their commits.
const SLOW_CPU: CpuCost = CpuCost { per_event: Duration::from_micros(200), ..CpuCost::SERVER };
const FULL_PER_NODE_MS: usize = 2;
/// Of every hundred appends, so many may be sent again.
const MAX_REPEATS_PERCENT: usize = 5;

pub fn is_in(seed: u64) -> bool {
    seed % 32 == 6
}

struct Fleet {
    world: World,
    sessions: Vec<SessionId>,
    random: Rng,
    lanes: u32,
    /// Of each eight appends, how many are atomic, and how many more are conditional.
    mix: (u8, u8),
}

impl Fleet {
    fn offer(&mut self, per_ms: usize, millis: usize) -> Vec<AppendId> {
        let mut appends = Vec::new();
        for _ in 0..millis {
            for session in self.random.choose_multiple(self.sessions.clone(), per_ms) {
                appends.push(self.append(session, appends.len()));
            }
            self.world.run_for(ms(1));
        }
        appends
    }

    fn append(&mut self, session: SessionId, number: usize) -> AppendId {
        let (lane, (atomic, conditional)) = (self.random.u32(..self.lanes), self.mix);
        match self.random.u8(..8) {
            draw if draw < atomic => self.world.append(session, &[lane, (lane + 1) % self.lanes]),
            draw if draw < atomic + conditional => {
                self.world.append_if(session, None, &[lane], Conditions::new().tag(number.to_string()))
            }
            _ => self.world.append(session, &[lane]),
        }
    }

    fn await_all(&mut self, appends: &[AppendId]) {
        appends.iter().for_each(|it| _ = self.world.await_append(*it).expect("overload fails no append"));
    }
}

/// Returns how many appends it offered.
pub fn run(seed: u64, choices: &mut String, delays: &mut Vec<String>) -> u64 {
    let mut random = Rng::with_seed(seed.rotate_left(20));
    let (nodes, mix) = (random.u16(3..=4), [(8, 0), (4, 2), (0, 8), (1, 1)][seed as usize / 32 % 4]);
    let limits = Limits { cpu: SLOW_CPU, ..Limits::default() };
    let shape = Shape { limits, ..Shape::of(&[nodes], nodes, nodes.into()) };
    choices.push_str(&format!("\nand then overloads {shape}, with {mix:?} in 8 atomic and conditional"));
    let mut world = World::new(shape, random.u64(..));
    world.await_health();
    let sessions = Vec::from_iter((0..CLIENTS).map(|_| world.new_session(EAST)));
    world.run_for(ms(300));
    let count_moves = || ["a lane was placed", "a lane was moved for balance"].map(Transcript::times_reached);
    let before = count_moves();
    let requests = world.count_messages(|it| matches!(it.request(), Some(Request::Append(_))));
    let retries = world.count_messages(|it| matches!(it.response(), Some(Response::Retry { .. })));

    let mut fleet = Fleet { world, sessions, random, lanes: nodes.into(), mix };
    let appends = fleet.offer(3 * FULL_PER_NODE_MS * usize::from(nodes), OVERLOAD_MS);
    fleet.await_all(&appends);
    let (sent, turned_away) = (requests.count(), retries.count());
    assert!(
        100 * turned_away.max(sent.saturating_sub(appends.len())) <= MAX_REPEATS_PERCENT * appends.len(),
        "a storm of retries: {} appends took {sent} requests, and {turned_away} were turned away",
        appends.len()
    );
    let [placed, balanced] = count_moves();
    assert!(placed - before[0] <= balanced - before[1], "overload caused a failover");

    let later = fleet.offer(1, 100);
    fleet.world.run_for(ms(100));
    assert!(
        later.iter().all(|it| fleet.world.result(*it).is_some()),
        "waits are still long after an overload"
    );
    fleet.world.finish_with_delays(delays);
    appends.len() as u64
}
