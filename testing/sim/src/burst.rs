//! Far more work than usual, in five seeds of sixteen. A hundred appends crowd no head, fill no
//! reader's window, leave no backlog that is worth bundling, outlast no idempotency key, and seldom
//! race for a tag.

use std::time::Duration;

use fastrand::Rng;
use sennit::{AppendKey, Conditions, Start, Until};
use sennit_protocol::Tuning;
use sennit_wire::Time;

use crate::faults::Fault;
use crate::rng::{RngExt, ms};
use crate::{AppendId, ReaderId, SessionId, World};

const CROWD_ENTRY_BYTES: usize = 1 << 20;

pub struct Burst {
    random: Rng,
    kind: Kind,
    sessions: Vec<SessionId>,
    keyed: Vec<(AppendKey, AppendId)>,
    /// Where the guards get their bookmarks.
    readers: Vec<ReaderId>,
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
    /// Conditional appends that race for a few tags, on bookmarks of any age.
    Tags {
        /// How many the lanes remember.
        remembered: u32,
    },
}

impl Kind {
    /// It draws on nothing that the rest of the seed does.
    pub fn of(seed: u64) -> Option<Self> {
        match seed % 16 {
            13 => Some(if seed / 16 % 4 == 3 { Self::Crowd } else { Self::Trickle }),
            2 | 10 => Some(Self::Keys { expire: seed / 8 % 4 != 3, fill: seed / 8 % 5 == 4 }),
            7 | 12 => Some(Self::Tags { remembered: [1 << 16, 2, 8][(seed / 16 % 3) as usize] }),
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
        if let Self::Tags { remembered } = self {
            tuning.remembered_tags = remembered;
        }
    }

    pub fn faults(self) -> &'static [Fault] {
        if self == Self::Trickle { &[Fault::Split; 3] } else { &[] }
    }
}

impl Burst {
    pub fn new(world: &mut World, mut random: Rng, kind: Kind, length: Duration) -> Self {
        let region = random.pick(&world.regions());
        let (clients, delay) = match kind {
            Kind::Trickle => (2, Duration::ZERO),
            Kind::Keys { .. } | Kind::Tags { .. } => (3, Duration::ZERO),
            Kind::Crowd => (random.pick(&[6, 6, 24]), random.up_to(length)),
        };
        let sessions = (0..clients).map(|_| world.new_session(region)).collect();
        Self { random, kind, sessions, keyed: Vec::new(), readers: Vec::new(), next_at: world.now() + delay }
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
            Kind::Tags { .. } => {
                if let Some(session) = self.random.choice(sessions) {
                    self.use_tags(world, session);
                }
                self.next_at = world.now() + self.random.any_scale(ms(100));
            }
        }
    }

    fn use_tags(&mut self, world: &mut World, session: SessionId) {
        let all: Vec<_> = (0..world.cluster.shards.min(4)).collect();
        let live = world.live_readers();
        if !self.readers.last().is_some_and(|reader| live.contains(reader)) && self.readers.len() < 8 {
            let start = if self.random.bool() { Start::Oldest } else { Start::End };
            self.readers.push(world.read(session, &all, start, Until::Forever));
        }
        if let Some((_, append)) = self.random.choice(&self.keyed).filter(|_| self.random.one_in(12)) {
            return world.repeat_keyed(session, *append);
        }
        let width = self.random.pick(&[1, 1, 2, 2, 3]);
        let shards = self.random.choose_multiple(all, width);
        let reader =
            if self.random.one_in(8) { self.random.choice(&self.readers) } else { self.readers.last() };
        let bookmark = reader.and_then(|reader| world.reading(*reader).bookmark.clone());
        let (name, shard) = (self.random.pick(&["a", "a", "b", "c"]), self.random.pick(&shards));
        let none = Conditions::new();
        let conditions = match (self.random.u8(..6), bookmark) {
            (0 | 1, Some(bookmark)) => none.tag(name).unless_changed(&bookmark),
            (2, Some(bookmark)) => none.guard(name).unless_changed(&bookmark),
            (3, Some(bookmark)) => none.tag_on(shard, "b").guard(name).unless_changed(&bookmark),
            (4, _) => none.tag_on(shard, name),
            _ => none.tag(name),
        };
        let key = self.random.one_in(5).then(|| world.new_key(session));
        let append = world.append_if(session, key, &shards, conditions);
        self.keyed.extend(key.map(|key| (key, append)));
    }

    fn use_a_key(&mut self, world: &mut World, session: SessionId, may_name: bool) {
        let width = self.random.pick(&[1, 1, 2, 3]);
        let shards = self.random.choose_multiple(0..world.cluster.shards, width);
        let reach = self.random.pick(&[1, 20, usize::MAX]).min(self.keyed.len());
        let earlier = self.random.choice(&self.keyed[self.keyed.len() - reach..]).copied();
        let key = match (self.random.u8(..8), earlier) {
            (0..3, Some((_, append))) => return world.repeat_keyed(session, append),
            (3, Some((key, _))) => key,
            (4 | 5, _) if may_name => AppendKey::undated(format!("order-{}", self.keyed.len())),
            _ => world.new_key(session),
        };
        self.keyed.push((key, world.append_under(session, key, &shards)));
    }
}
