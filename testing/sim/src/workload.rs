//! What the clients do, chosen at random. Each seed leaves out some kinds of work and favours others.

use std::time::Duration;

use fastrand::Rng;
use sennit::{Start, Until};
use sennit_wire::{Origin, Time};

use crate::crowd::Crowd;
use crate::rng::{RngExt, ms};
use crate::topics::TopicWork;
use crate::trims::TrimWork;
use crate::{AppendId, Notice, SavedBookmark, SessionId, World, WriterId};

const MAX_READERS: usize = 8;
const FLOOD_ENTRY_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Work {
    Append,
    Pipeline,
    Run,
    Atomic,
    Keyed,
    RepeatKey,
    OpenWriter,
    WriterAppends,
    Tail,
    Replay,
    KeepBookmark,
    ResumeBookmark,
    PassContext,
    FindDeps,
    Abandon,
    /// Enough large entries to fill a head's pipeline.
    Flood,
}

pub struct Workload {
    random: Rng,
    /// Some kinds are here several times.
    mix: Vec<Work>,
    /// Work comes in flurries, because a cluster is cheap to simulate while it rests.
    flurry: u32,
    rest: Duration,
    next_at: Time,
    /// How many more appends may be made the moment that a session learns something.
    replies_left: u32,
    /// How many more times work may be aimed at a moment of recovery.
    reactions_left: u32,

    sessions: Vec<SessionId>,
    keyed: Vec<(Origin, AppendId)>,
    writers: Vec<WriterId>,
    bookmarks: Vec<SavedBookmark>,
    crowd: Option<Crowd>,
    pub topics: Option<TopicWork>,
    pub trims: Option<TrimWork>,
}

impl Workload {
    pub fn new(world: &mut World, mut random: Rng, length: Duration) -> Self {
        use Work::*;
        let mut mix = vec![Append];
        let optional = [Pipeline, Atomic, Atomic, Keyed, RepeatKey, OpenWriter, WriterAppends, WriterAppends];
        for work in optional.into_iter().chain([
            Tail,
            Replay,
            KeepBookmark,
            ResumeBookmark,
            PassContext,
            FindDeps,
            Abandon,
            Run,
        ]) {
            mix.extend(std::iter::repeat_n(work, random.pick(&[0, 1, 1, 3])));
        }
        if random.one_in(60) {
            mix.push(Flood);
        }
        let mut workload = Self {
            mix,
            flurry: if random.one_in(40) { 100 } else { random.pick(&[2, 6, 6, 16]) },
            rest: length / random.pick(&[4, 8, 16]) / if world.regions().len() == 1 { 3 } else { 1 },
            next_at: world.now(),

            replies_left: 0,
            reactions_left: if world.regions().len() == 1 { 40 } else { 6 },
            sessions: Vec::new(),
            keyed: Vec::new(),
            writers: Vec::new(),
            bookmarks: Vec::new(),
            crowd: Crowd::sometimes(Rng::with_seed(!random.get_seed())),
            topics: None,
            trims: None,
            random,
        };
        for region in world.regions() {
            (0..workload.random.pick(&[1, 2, 2, 3])).for_each(|_| workload.add_clients(world, region));
            if !workload.random.one_in(3) {
                let (session, shards) =
                    (workload.sessions[workload.sessions.len() - 1], workload.some_shards(world));
                world.read(session, &shards, Start::Oldest, Until::Forever);
            }
        }
        workload
    }

    fn add_clients(&mut self, world: &mut World, region: Origin) {
        let client = world.new_client(region);
        self.sessions.extend((0..self.random.u8(1..=2)).map(|_| world.new_session_on(client)));
    }

    pub fn next_at(&self) -> Time {
        self.next_at
    }

    pub fn act(&mut self, world: &mut World) {
        self.sessions.retain(|session| world.is_alive(world.client_of(*session)));
        for region in world.regions() {
            if world.clients_of(region).is_empty() || self.sessions.is_empty() {
                self.add_clients(world, region);
            }
        }
        let (work, session) = (self.random.pick(&self.mix), self.random.pick(&self.sessions));
        self.work(world, work, session);
        self.replies_left += u32::from(self.random.one_in(4));
        let is_over = self.random.one_in(self.flurry);
        self.next_at = world.now()
            + if is_over { self.random.up_to(2 * self.rest) } else { self.random.any_scale(ms(8)) };
    }

    /// Gives a fault that is about to strike the region some work to interrupt.
    pub fn react_to_recovery(&mut self, world: &mut World, region: Origin) {
        let sessions = self.sessions_in(world, region);
        for _ in 0..self.random.u8(..4).min(4 * sessions.len() as u8) {
            let (work, session) = (self.random.pick(&self.mix), self.random.pick(&sessions));
            self.work(world, work, session);
        }
    }

    /// Those that are awake.
    fn sessions_in(&self, world: &World, region: Origin) -> Vec<SessionId> {
        let is_here = |session: &SessionId| {
            world.home_of(*session) == region && world.is_awake(world.client_of(*session))
        };
        self.sessions.iter().copied().filter(is_here).collect()
    }

    pub fn react(&mut self, world: &mut World, notice: &Notice) {
        match *notice {
            Notice::Learned(session) if self.replies_left > 0 && self.random.one_in(4) => {
                self.replies_left -= 1;
                let work = self.random.pick(&[
                    Work::Append,
                    Work::Append,
                    Work::Atomic,
                    Work::PassContext,
                    Work::Replay,
                ]);
                self.work(world, work, session);
            }
            Notice::Recovering { node, .. } if self.reactions_left > 0 && self.random.one_in(8) => {
                self.reactions_left -= 1;
                self.react_to_recovery(world, world.region_of(node));
            }
            Notice::WriterOpened(writer) => {
                self.writers.push(writer);
                self.write(world, writer);
            }
            _ => {}
        }
    }

    fn work(&mut self, world: &mut World, work: Work, session: SessionId) {
        let (client, region) = (world.client_of(session), world.home_of(session));
        if !world.is_awake(client) {
            return;
        }
        self.topics.iter_mut().for_each(|topics| topics.act(world, session));
        self.trims.iter_mut().for_each(|trims| trims.act(world, session));
        let mut readers = world.live_readers();
        if let Some(crowd) = &mut self.crowd {
            readers.retain(|reader| !crowd.has(*reader));
            crowd.act(world, session);
        }
        match work {
            Work::Append => drop(world.append(session, &self.shards(world, 1))),
            Work::Pipeline => {
                let shards = self.shards(world, 2);
                for _ in 0..self.random.u8(2..8) {
                    world.append(session, &[self.random.pick(&shards)]);
                }
            }
            Work::Run => {
                world.repeat_run(session);
                world.append_run(session, self.shards(world, 1)[0], self.random.usize(1..5));
            }
            Work::Atomic => {
                let count = self.random.pick(&[2, 2, 3, 5]);
                world.append(session, &self.shards(world, count));
            }
            Work::Keyed => {
                let count = self.random.pick(&[1, 2, 3]);
                let append = world.append_keyed(session, &self.shards(world, count));
                self.keyed.push((region, append));
            }
            Work::RepeatKey => {
                let recent = self
                    .keyed
                    .iter()
                    .rev()
                    .filter(|(home, _)| *home == region)
                    .take(self.random.pick(&[1, 8]));
                recent.last().into_iter().for_each(|(_, append)| world.repeat_keyed(session, *append));
            }
            Work::OpenWriter => drop(world.open_writer(client, self.random.u64(..2))),
            Work::WriterAppends => {
                // An older opening is a zombie, which does not know that it has been fenced.
                let mut recent = self.writers.iter().rev().take(self.random.pick(&[1, 2, 4]));
                recent.next_back().copied().into_iter().for_each(|writer| self.write(world, writer));
            }
            Work::Tail | Work::Replay | Work::ResumeBookmark if readers.len() >= MAX_READERS => {}
            Work::Tail => {
                let start = if self.random.bool() { early_start(readers.len()) } else { Start::End };
                world.read(session, &self.some_shards(world), start, Until::Forever);
            }
            Work::Replay => {
                let start = if self.random.one_in(6) { Start::End } else { early_start(readers.len()) };
                world.read(session, &self.some_shards(world), start, Until::End);
            }
            Work::KeepBookmark => {
                self.bookmarks.extend(readers.iter().filter_map(|reader| world.saved_bookmark(*reader)))
            }
            Work::ResumeBookmark => {
                let until = self.random.pick(&[Until::End, Until::End, Until::Forever]);
                let fresh = self.random.choice(&readers).and_then(|reader| world.saved_bookmark(*reader));
                let kept = self.random.choice(&self.bookmarks).cloned();
                if let Some(bookmark) = if self.random.bool() { fresh.or(kept) } else { kept.or(fresh) } {
                    world.resume_reading(session, &bookmark, until);
                }
            }
            Work::PassContext => world.pass_context(session, self.random.pick(&self.sessions)),
            Work::FindDeps => {
                let delivered = self
                    .random
                    .choice(readers)
                    .and_then(|reader| self.random.choice(&world.reading(reader).delivered).copied());
                delivered.into_iter().for_each(|append| world.find_deps(session, append));
                delivered.into_iter().for_each(|append| world.count_before(session, append));
            }
            Work::Flood => {
                self.mix.retain(|work| *work != Work::Flood);

                let (shards, count) = (self.shards(world, 1), self.random.pick(&[3, 14]));
                let append = |_| {
                    let session = self.random.choice(self.sessions_in(world, region)).unwrap_or(session);
                    world.append_sized(session, &shards, FLOOD_ENTRY_BYTES)
                };
                let appends = (0..count).map(append).collect();
                // One that fits in the second that a heal may take gets no excuse.
                let allowance = world.shape.limits.time_to_spread(count * FLOOD_ENTRY_BYTES as u64);
                if allowance > ms(1000) {
                    world.declare_flood(region, &shards, appends, allowance);
                }
            }
            Work::Abandon => {
                let own = readers.into_iter().find(|reader| world.reading(*reader).session == session);
                own.into_iter().for_each(|reader| world.abandon(reader));
            }
        }
    }

    fn write(&mut self, world: &mut World, writer: WriterId) {
        if world.is_awake(world.client_of(world.session_of(writer))) {
            for _ in 0..self.random.u8(1..5) {
                let count = self.random.pick(&[1, 1, 2]);
                world.append_as(writer, &self.shards(world, count));
            }
        }
    }

    /// Up to so many different shards.
    fn shards(&mut self, world: &World, count: usize) -> Vec<u32> {
        let mut shards: Vec<_> = (0..world.cluster.shards).collect();
        self.random.shuffle(&mut shards);
        shards.truncate(count);
        shards
    }

    fn some_shards(&mut self, world: &World) -> Vec<u32> {
        let count = self.random.pick(&[1, 2, 3, usize::MAX]);
        self.shards(world, count)
    }
}

/// Readers take turns to ask for all of the history and for what is left of it.
fn early_start(readers: usize) -> Start {
    if readers.is_multiple_of(2) { Start::Beginning } else { Start::Oldest }
}
