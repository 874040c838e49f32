//! Far more work than usual, in one seed of sixteen. A hundred appends crowd no head, fill no
//! reader's window, and leave no backlog that is worth bundling.

use std::time::Duration;

use fastrand::Rng;
use sennit_wire::Time;

use crate::dice::{Dice, ms};
use crate::faults::Fault;
use crate::{SessionId, World};

const CROWD_ENTRY_BYTES: usize = 1 << 20;

pub struct Surge {
    random: Rng,
    kind: Kind,
    sessions: Vec<SessionId>,
    pub next_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Small appends, each a record of its own, all through the splits.
    Trickle,
    /// Many clients press one lane at once, with large entries.
    Crowd,
}

impl Kind {
    /// It draws on nothing that the rest of the seed does.
    pub fn of(seed: u64) -> Option<Self> {
        (seed % 16 == 13).then_some(if seed / 16 % 4 == 3 { Self::Crowd } else { Self::Trickle })
    }

    pub fn faults(self) -> &'static [Fault] {
        if self == Self::Trickle { &[Fault::Split; 3] } else { &[] }
    }
}

impl Surge {
    pub fn new(world: &mut World, mut random: Rng, kind: Kind, length: Duration) -> Self {
        let region = random.pick(&world.regions());
        let (clients, delay) = match kind {
            Kind::Trickle => (2, Duration::ZERO),
            Kind::Crowd => (random.pick(&[6, 6, 24]), random.up_to(length)),
        };
        let sessions = (0..clients).map(|_| world.new_session(region)).collect();
        Self { random, kind, sessions, next_at: world.now() + delay }
    }

    pub fn act(&mut self, world: &mut World) {
        let is_awake = |session: &SessionId| world.is_awake(world.client_of(*session));
        let sessions: Vec<_> = self.sessions.iter().copied().filter(is_awake).collect();
        let last = world.cluster.shards - 1;
        match self.kind {
            Kind::Trickle => {
                let mut shards =
                    self.random.pick(&[[0, 0], [0, 0], [0, 0], [last, last], [0, last]]).to_vec();
                shards.dedup();
                self.random.choice(sessions).into_iter().for_each(|it| _ = world.append(it, &shards));
                self.next_at = world.now() + self.random.up_to(ms(8));
            }
            Kind::Crowd => {
                for session in sessions.repeat(2) {
                    world.append_sized(session, &[0], CROWD_ENTRY_BYTES);
                }
                self.next_at = Time::NEVER;
            }
        }
    }
}
