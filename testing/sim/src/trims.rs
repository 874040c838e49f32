//! Explicit trims, and topics with a retention of their own. Some seeds do this beside their other work.

use std::time::Duration;

use fastrand::Rng;
use sennit::{ReadError, Retain, Start, Until};
use sennit_checker as history;
use sennit_wire::{Epoch, ShardSet, Stamp};

use crate::check::{cutoffs, kept};
use crate::rng::{RngExt, ms};
use crate::topics::NAMES;
use crate::{ReaderId, SessionId, Shape, World};

/// Retention may be overtaking a slow reader, and needs time to finish.
const TRIES: u32 = 8;
const RETRY_AFTER: Duration = ms(1100);

/// These were in `regressions.txt` before there were trims, and must go on doing what they did.
const EARLIER_REGRESSIONS: [u64; 2] = [10937, 535828];

pub struct TrimWork {
    random: Rng,
    /// One act in so many is a trim, if any is.
    trims_one_in: Option<u32>,
    changes_retention: bool,
}

impl TrimWork {
    pub fn is_in(seed: u64) -> bool {
        [4, 7].contains(&(seed % 13)) && !EARLIER_REGRESSIONS.contains(&seed)
    }

    /// Half of these seeds have retention for the cluster too, and all compact soon.
    pub fn prepare(seed: u64, shape: &mut Shape) -> Self {
        let mut random = Rng::with_seed(seed.rotate_left(16));
        match random.u8(..6) {
            0 if !shape.may_trim() => shape.storage.retain_bytes = Some(128 << 10),
            1 if !shape.may_trim() => shape.storage.retain_age = Some(ms(random.pick(&[400, 2000]))),
            _ => {}
        }
        shape.storage.compact_after = Some(ms(100));
        // A disk that fills with what is kept forever rightly refuses appends, and so would never be healthy.
        (shape.trims_shards, shape.storage.max_bytes) = (true, None);
        let (trims_one_in, changes_retention) = (random.pick(&[None, Some(3), Some(12)]), random.bool());
        Self { random, trims_one_in, changes_retention }
    }

    /// What each of the [`NAMES`] is created with.
    pub fn retentions(&mut self) -> [Retain; NAMES.len()] {
        NAMES.map(|_| self.some_retention())
    }

    fn some_retention(&mut self) -> Retain {
        self.random.pick(&[Retain::Default, Retain::Forever, Retain::For(ms(1000)), Retain::For(ms(3000))])
    }

    pub fn act(&mut self, world: &mut World, session: SessionId) {
        if self.trims_one_in.is_some_and(|odds| self.random.one_in(odds)) {
            self.trim(world, session);
        } else if self.changes_retention && self.random.one_in(16) {
            world.set_retention(world.client_of(session), self.random.pick(&NAMES), self.some_retention());
        }
    }

    /// Trims some of the shards of a recent reader of any region, up to its bookmark.
    fn trim(&mut self, world: &mut World, session: SessionId) {
        let recent = (0..world.reader_count()).rev().take(self.random.pick(&[4, 64]));
        let Some(reading) = self.random.choice(recent).map(|id| world.reading(ReaderId(id))) else { return };
        let Some(mut bookmark) = reading.bookmark.clone() else { return };
        let count = self.random.pick(&[1, 1, 2, usize::MAX]).min(reading.sets.len());
        let mut sets = self.random.choose_multiple(reading.sets.iter().copied(), count);
        sets.retain(|set| bookmark.split(set.known_shards()).is_ok());
        let is_beyond_end = self.random.one_in(16);
        if is_beyond_end {
            bookmark.began[world.home_of(session)] = Stamp::end_of(Epoch(1 << 40));
        }
        if !sets.is_empty() {
            world.trim(session, sets, bookmark);
        }
    }

    /// Once the regions have settled: every trim holds on every node, and all else can be read.
    pub fn conclude(&self, world: &mut World) {
        world.outwait(|world| cutoffs::obstacle(world));
        for region in world.regions() {
            let session = world.new_session(region);
            NAMES.iter().for_each(|name| world.find_topic(world.client_of(session), name, false));
            world.outwait(|world| world.unfinished_operation());
            let topics: Vec<_> =
                world.topics_of(world.client_of(session)).iter().map(ShardSet::from).collect();
            for topic in &topics {
                // If it is told "trimmed", that is judged as it happens.
                _ = read(world, session, vec![*topic], (Start::Beginning, history::Start::Beginning));
            }
            let all: Vec<_> =
                topics.into_iter().chain((0..world.cluster.shards).map(ShardSet::from)).collect();
            let has_read = (0..TRIES).any(|tries| {
                world.run_for(RETRY_AFTER * tries.min(1));
                read(world, session, all.clone(), (Start::Oldest, history::Start::Oldest)).is_ok()
            });
            assert!(has_read, "what is left cannot be read: in region {region}");
        }
        cutoffs::judge_disks(world);
    }
}

fn read(
    world: &mut World,
    session: SessionId,
    sets: Vec<ShardSet>,
    (start, told): (Start, history::Start),
) -> Result<(), ReadError> {
    let reader = world.read_sets(session, sets, (start, Some(told)), Until::End);
    world.outwait(|world| world.unfinished_operation());
    world.reading(reader).ending.clone().expect("every operation is finished")?;
    kept::judge_read(world, reader);
    cutoffs::judge_read(world, reader);
    Ok(())
}
