//! Readers that share one client, and so its subscriptions. They join, lag and leave at random.

use fastrand::Rng;
use sennit::{Start, Until};

use crate::rng::{RngExt, ms};
use crate::{ReaderId, SessionId, World};

const MAX_READERS: usize = 6;

pub struct Crowd {
    random: Rng,
    readers: Vec<ReaderId>,
}

impl Crowd {
    /// A third of the seeds have one.
    pub fn sometimes(mut random: Rng) -> Option<Self> {
        random.one_in(3).then_some(Self { random, readers: Vec::new() })
    }

    pub fn has(&self, reader: ReaderId) -> bool {
        self.readers.contains(&reader)
    }

    /// Once all have left, the next to join are of `session`.
    pub fn act(&mut self, world: &mut World, session: SessionId) {
        let live = world.live_readers();
        self.readers.retain(|reader| live.contains(reader));
        let chosen = self.random.choice(&self.readers).copied();
        let session = chosen.map_or(session, |reader| world.reading(reader).session);
        if !world.is_awake(world.client_of(session)) {
            return;
        }
        match (self.random.u8(..12), chosen) {
            (0, Some(reader)) => world.abandon(reader),
            (1 | 2, Some(reader)) => world.lag(reader, self.random.any_scale(ms(2000))),
            _ if self.readers.len() >= MAX_READERS => {}
            (3, Some(reader)) => {
                if let Some(bookmark) = world.saved_bookmark(reader) {
                    let until = self.random.pick(&[Until::End, Until::Forever]);
                    self.readers.push(world.resume_reading(session, &bookmark, until));
                }
            }
            (4..8, _) => {
                let width = self.random.pick(&[1, 1, 2, world.cluster.shards as usize]);
                let shards = self.random.choose_multiple(0..world.cluster.shards, width);
                let start = if self.random.bool() { Start::End } else { Start::Oldest };
                self.readers.push(world.read(session, &shards, start, Until::Forever));
            }
            _ => {}
        }
    }
}
