//! Far more work than usual, in three seeds of sixteen. A hundred appends crowd no head, fill no
//! reader's window, leave no backlog that is worth bundling, and outlast no idempotency key.

use std::time::Duration;

use fastrand::Rng;
use sennit::AppendKey;
use sennit_protocol::Tuning;
use sennit_wire::Time;

use crate::dice::{Dice, ms};
use crate::faults::Fault;
use crate::{AppendId, SessionId, World};

const CROWD_ENTRY_BYTES: usize = 1 << 20;

pub struct Surge {
    random: Rng,
    kind: Kind,
    sessions: Vec<SessionId>,
    keyed: Vec<(AppendKey, AppendId)>,
    pub next_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Small appends, each a record of its own, all through the splits.
    Trickle,
    /// Many clients press one lane at once, with large entries.
    Crowd,
    /// Keyed appends, repeats of any age, and keys that are given to other entries.
    Keys {
        /// Whether the keys expire within the run. If not, some are plain names.
        expire: bool,
        /// Whether the lanes run out of room for them.
        fill: bool,
    },
}

impl Kind {
    /// It draws on nothing that the rest of the seed does.
    pub fn of(seed: u64) -> Option<Self> {
        match seed % 16 {
            13 => Some(if seed / 16 % 4 == 3 { Self::Crowd } else { Self::Trickle }),
            2 | 10 => Some(Self::Keys { expire: seed / 8 % 4 != 3, fill: seed / 8 % 5 == 4 }),
            _ => None,
        }
    }

    pub fn tune(self, tuning: &mut Tuning) {
        if let Self::Keys { expire: true, .. } = self {
            tuning.key_window = ms(2000);
        }
        if let Self::Keys { fill: true, .. } = self {
            tuning.max_keys = 40;
        }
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
            Kind::Keys { .. } => (3, Duration::ZERO),
            Kind::Crowd => (random.pick(&[6, 6, 24]), random.up_to(length)),
        };
        let sessions = (0..clients).map(|_| world.new_session(region)).collect();
        Self { random, kind, sessions, keyed: Vec::new(), next_at: world.now() + delay }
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
            Kind::Keys { expire, .. } => {
                if let Some(session) = self.random.choice(sessions) {
                    self.use_a_key(world, session, !expire);
                }
                self.next_at = world.now() + self.random.any_scale(ms(200));
            }
        }
    }

    fn use_a_key(&mut self, world: &mut World, session: SessionId, may_name: bool) {
        let width = self.random.pick(&[1, 1, 2, 3]);
        let shards = self.random.choose_multiple(0..world.cluster.shards, width);
        let reach = self.random.pick(&[1, 20, usize::MAX]).min(self.keyed.len());
        let earlier = self.random.choice(&self.keyed[self.keyed.len() - reach..]).copied();
        let key = match (self.random.u8(..8), earlier) {
            (0..3, Some((_, append))) => return world.repeat_keyed(session, append),
            (3, Some((key, _))) => key,
            (4 | 5, _) if may_name => AppendKey::from_name(format!("order-{}", self.keyed.len())),
            _ => world.new_key(session),
        };
        self.keyed.push((key, world.append_under(session, key, &shards)));
    }
}
