//! A correct log, far simpler than Sennit, driven at random to make histories that must pass.
//!
//! A region is one list of entries. It copies a prefix of another region's list, less what it has, which
//! keeps causality. Each region's clients are on a machine with its own clock.

use std::collections::VecDeque;

use fastrand::Rng;
use sennit_checker::*;

const REGIONS: usize = 3;
const SKEW_NS: u64 = 25;

/// How many entries of each origin.
type Counts = [usize; REGIONS];

#[derive(Clone, Copy)]
pub struct Shape {
    pub shards: u32,
    pub sessions: usize,
    pub may_trim: bool,
    pub loses_a_region: bool,
}

#[derive(Clone)]
struct Append {
    session: usize,
    shards: Shards,
    keyed: bool,
    writer: Option<Writer>,
    /// Its place among its origin's entries, once it is committed.
    position: Option<usize>,
}

#[derive(Clone, Default)]
struct Session {
    sent: VecDeque<usize>,
    committed: Vec<usize>,
    seen: Counts,
    client: u64,
}

#[derive(Clone)]
struct Reader {
    id: u64,
    session: usize,
    shards: Shards,
    /// For each of its shards, how far retention had got.
    trimmed: Vec<Counts>,
    bookmark: Counts,
    next: usize,
    end: Option<usize>,
    deliveries: u64,
}

#[derive(Clone, Default)]
struct Log {
    order: Vec<usize>,
    counts: Counts,
    /// How much of each other region's order it has copied.
    copied: Counts,
    incarnation: u64,
}

pub struct Model<'a> {
    shape: Shape,
    random: Rng,
    /// Takes the machine, the time on its clock, and the event.
    record: &'a mut dyn FnMut(usize, Time, Event),
    now: Time,
    names: u64,
    appends: Vec<Append>,
    sessions: Vec<Session>,
    readers: Vec<Reader>,
    logs: [Log; REGIONS],
}

impl Shape {
    pub fn header(&self) -> Header {
        let bounds = Bounds { dead_client_ms: Some(0), ..Bounds::default() };
        let (clock_uncertainty_ns, may_trim) = (SKEW_NS * (REGIONS as u64 - 1), self.may_trim);
        Header { clock_uncertainty_ns, may_trim, bounds, ..Header::new(["east", "central", "far"]) }
    }
}

impl<'a> Model<'a> {
    /// Takes some steps, settles, and has each region that is left read everything twice.
    pub fn run(shape: Shape, seed: u64, steps: usize, record: &'a mut dyn FnMut(usize, Time, Event)) {
        let sessions =
            (0..shape.sessions as u64).map(|client| Session { client, ..Session::default() }).collect();
        let (random, names, logs) = (Rng::with_seed(seed), shape.sessions as u64, Default::default());
        let mut model = Self {
            shape,
            random,
            record,
            now: 0,
            names,
            appends: Vec::new(),
            sessions,
            readers: Vec::new(),
            logs,
        };
        (0..steps).for_each(|_| model.step());
        model.settle();
    }

    fn step(&mut self) {
        let session = self.random.usize(..self.sessions.len());
        let reader = self.random.usize(..self.readers.len().max(1));
        match self.random.u32(..100) {
            0..20 => self.begin(session),
            20..42 => self.commit(session),
            42..62 => self.answer(session),
            62..70 => {
                let (source, reach) = (self.random.usize(..REGIONS), self.random.usize(..4));
                self.copy(source, session % REGIONS, reach);
            }
            70..73 if self.readers.len() < 8 => self.begin_read(session),
            73..75 => self.hand_over(session),
            75 => self.repeat(session),
            76 => self.open_writer(session % REGIONS),
            77 => self.kill(session),
            78..81 if !self.readers.is_empty() => self.resume(reader, session),
            _ if !self.readers.is_empty() => self.read(reader, 3),
            _ => {}
        }
    }

    fn emit(&mut self, session: usize, event: Event) {
        self.now += self.random.u64(..40);
        (self.record)(session % REGIONS, self.now + SKEW_NS * (session % REGIONS) as u64, event);
    }

    fn name(&mut self) -> u64 {
        self.names += 1;
        self.names
    }

    fn some_shards(&mut self, count: usize) -> Shards {
        let mut shards: Shards = (0..count).map(|_| self.random.u32(..self.shape.shards).into()).collect();
        shards.sort_unstable();
        shards.dedup();
        shards
    }

    fn begin(&mut self, session: usize) {
        let width = [1, 1, 1, 1, 2, 3][self.random.usize(..6)];
        let (shards, kind) = (self.some_shards(width), self.random.u32(..10));
        let incarnation = self.logs[session % REGIONS].incarnation.saturating_sub(self.random.u64(..2));
        let writer = (kind == 0).then_some(Writer { name: 1, incarnation });
        self.appends.push(Append { session, shards, keyed: kind == 1, writer, position: None });
        self.sessions[session].sent.push_back(self.appends.len() - 1);
        self.emit_begun(self.appends.len() - 1, session);
    }

    fn emit_begun(&mut self, id: usize, session: usize) {
        let Append { shards, keyed, writer, .. } = self.appends[id].clone();
        let (id, client, region) = (id as u64, self.sessions[session].client, (session % REGIONS) as Region);
        let event = Event::AppendBegun {
            id,
            session: session as u64,
            client,
            region,
            shards,
            digest: !id,
            keyed,
            writer,
        };
        self.emit(session, event);
    }

    fn commit(&mut self, session: usize) {
        // Only a plain single-shard append has to wait for its turn.
        let sent = &mut self.sessions[session].sent;
        let may_overtake =
            sent.back().is_some_and(|id| self.appends[*id].keyed || self.appends[*id].shards.len() > 1);
        let Some(id) = (if may_overtake && self.random.bool() { sent.pop_back() } else { sent.pop_front() })
        else {
            return;
        };
        let (append, log) = (&mut self.appends[id], &mut self.logs[session % REGIONS]);
        if append.writer.is_some_and(|writer| writer.incarnation < log.incarnation)
            || self.random.u32(..12) == 0
        {
            let outcome = if self.random.bool() { Outcome::Refused } else { Outcome::Unknown };
            return self
                .emit(session, Event::AppendEnded { id: id as u64, session: session as u64, outcome });
        }
        append.position = Some(log.counts[session % REGIONS]);
        log.counts[session % REGIONS] += 1;
        log.order.push(id);
        self.sessions[session].committed.push(id);
    }

    fn answer(&mut self, session: usize) {
        let committed = &mut self.sessions[session].committed;
        if committed.is_empty() {
            return;
        }
        let id = committed.swap_remove(self.random.usize(..committed.len()));
        let outcome =
            if self.random.u32(..10) == 0 { Outcome::Unknown } else { Outcome::Acknowledged(stamp(id)) };
        self.learn(session, id);
        self.emit(session, Event::AppendEnded { id: id as u64, session: session as u64, outcome });
    }

    /// The origin of an entry, and its place there.
    fn place(&self, id: usize) -> (usize, usize) {
        (self.appends[id].session % REGIONS, self.appends[id].position.unwrap())
    }

    fn learn(&mut self, session: usize, id: usize) {
        let (origin, position) = self.place(id);
        let seen = &mut self.sessions[session].seen[origin];
        *seen = (position + 1).max(*seen);
    }

    fn repeat(&mut self, session: usize) {
        let mut recent = self.logs[session % REGIONS].order.iter().copied().rev().take(20);
        if let Some(id) = recent.find(|id| self.appends[*id].keyed && self.place(*id).0 == session % REGIONS)
        {
            self.emit_begun(id, session);
            self.sessions[session].committed.push(id);
            self.misuse_key(id, session);
        }
    }

    /// Now and then another entry is sent under the key, and is turned away. This draws no random number.
    fn misuse_key(&mut self, first: usize, session: usize) {
        let outcome = match first % 4 {
            0 => Outcome::KeyReused,
            1 => Outcome::TooOld,
            _ => return,
        };
        let Append { shards, .. } = self.appends[first].clone();
        let (id, at) = (u64::MAX - self.now, self.now + SKEW_NS * (session % REGIONS) as u64);
        let (client, region) = (self.sessions[session].client, (session % REGIONS) as Region);
        let (session, keyed, writer) = (session as u64, true, None);
        for event in [
            Event::KeyShared { id, first: first as u64 },
            Event::AppendBegun { id, session, client, region, shards, digest: id, keyed, writer },
            Event::AppendEnded { id, session, outcome },
        ] {
            (self.record)(region.into(), at, event);
        }
        self.now += 1;
    }

    fn open_writer(&mut self, region: usize) {
        self.logs[region].incarnation += 1;
        let writer = Writer { name: 1, incarnation: self.logs[region].incarnation };
        self.emit(region, Event::WriterOpened { region: region as Region, writer });
        for id in self.appends.len().saturating_sub(10)..self.appends.len() {
            let append = &self.appends[id];
            if append.writer.is_some() && append.session % REGIONS == region {
                self.emit(region, Event::WriterTold { id: id as u64, committed: append.position.is_some() });
            }
        }
    }

    fn kill(&mut self, session: usize) {
        let (client, seen) = (self.name(), self.sessions[session].seen);
        let dead =
            std::mem::replace(&mut self.sessions[session], Session { client, seen, ..Session::default() });
        self.emit(session, Event::ClientDied { client: dead.client });
    }

    fn hand_over(&mut self, giver: usize) {
        let (taker, context, seen) =
            (self.random.usize(..self.sessions.len()), self.name(), self.sessions[giver].seen);
        if self.has_admitted(taker, seen) {
            self.emit(giver, Event::ContextExported { session: giver as u64, context });
            self.emit(taker, Event::ContextImported { session: taker as u64, context });
            self.sessions[taker]
                .seen
                .iter_mut()
                .zip(seen)
                .for_each(|(mine, theirs)| *mine = theirs.max(*mine));
        }
    }

    fn has_admitted(&self, session: usize, counts: Counts) -> bool {
        self.logs[session % REGIONS].counts.iter().zip(counts).all(|(has, needs)| *has >= needs)
    }

    /// Copies all but the last `lag` of the source's order.
    fn copy(&mut self, source: usize, region: usize, lag: usize) {
        while self.logs[region].copied[source] + lag < self.logs[source].order.len() {
            let id = self.logs[source].order[self.logs[region].copied[source]];
            let ((origin, position), log) = (self.place(id), &mut self.logs[region]);
            log.copied[source] += 1;
            if position == log.counts[origin] {
                log.counts[origin] += 1;
                log.order.push(id);
            }
        }
    }

    fn begin_read(&mut self, session: usize) {
        let width = self.random.usize(1..=self.shape.shards.min(20) as usize);
        let shards = self.some_shards(width);
        // Replays are kept to the early part of a long history, so that its size stays linear in its steps.
        let start = if self.random.bool() || self.appends.len() > 1000 { Start::End } else { Start::Oldest };
        let is_strict = start == Start::Oldest && self.shape.may_trim && self.random.bool();
        let start = if is_strict { Start::Beginning } else { start };
        let until = if self.random.bool() { Until::End } else { Until::Forever };
        self.open_read(session, shards, start, until);
    }

    fn open_read(&mut self, session: usize, shards: Shards, start: Start, until: Until) {
        let log = &self.logs[session % REGIONS];
        let (bookmark, next) =
            if start == Start::End { (log.counts, log.order.len()) } else { ([0; REGIONS], 0) };
        let limits = if self.shape.may_trim && start != Start::Beginning { log.counts } else { [0; REGIONS] };
        let trimmed = shards.iter().map(|_| limits.map(|limit| self.random.usize(..=limit))).collect();
        let end = (until == Until::End).then_some(log.order.len());
        let reader = Reader { id: self.name(), session, shards, trimmed, bookmark, next, end, deliveries: 0 };
        self.add_reader(reader, start, until);
    }

    fn add_reader(&mut self, reader: Reader, start: Start, until: Until) {
        let Reader { id, session, shards, .. } = reader.clone();
        let (client, region) = (self.sessions[session].client, (session % REGIONS) as Region);
        let event = Event::ReadBegun {
            reader: id,
            session: Some(session as u64),
            client,
            region,
            shards,
            start,
            until,
        };
        self.emit(session, event);
        if self.random.bool() {
            self.emit(session, Event::ReadOpened { reader: id });
        }
        self.readers.push(reader);
    }

    fn resume(&mut self, index: usize, session: usize) {
        let parent = self.readers[index].clone();
        if !self.has_admitted(session, parent.bookmark) {
            return;
        }
        if self.random.bool() || self.readers.len() >= 8 {
            self.end_read(index, Ending::Abandoned);
        }
        let start = Start::Bookmark { reader: parent.id, deliveries: parent.deliveries };
        let length = self.logs[session % REGIONS].order.len();
        let (until, end) =
            if self.random.bool() { (Until::End, Some(length)) } else { (Until::Forever, None) };
        let next = self.first_uncovered(session, parent.bookmark);
        let reader = Reader { id: self.name(), session, next, end, deliveries: 0, ..parent };
        self.add_reader(reader, start, until);
    }

    /// Scans back from the end, which is where bookmarks usually are.
    fn first_uncovered(&self, session: usize, bookmark: Counts) -> usize {
        let log = &self.logs[session % REGIONS];
        let (mut counts, mut next) = (log.counts, log.order.len());
        while counts.iter().zip(bookmark).any(|(count, covered)| *count > covered) {
            next -= 1;
            counts[self.place(log.order[next]).0] -= 1;
        }
        next
    }

    fn read(&mut self, index: usize, mut deliveries: usize) {
        while deliveries > 0 {
            let reader = &self.readers[index];
            if reader.end.is_some_and(|end| reader.next >= end) {
                return self.end_read(index, Ending::ReachedEnd);
            }
            let Some(&id) = self.logs[reader.session % REGIONS].order.get(reader.next) else { return };
            let ((origin, position), shards) = (self.place(id), self.appends[id].shards.clone());
            let is_kept = |shard| {
                reader.shards.binary_search(shard).is_ok_and(|at| position >= reader.trimmed[at][origin])
            };
            let is_wanted = position >= reader.bookmark[origin] && shards.iter().any(is_kept);
            let reader = &mut self.readers[index];
            reader.next += 1;
            if is_wanted {
                (reader.bookmark[origin], reader.deliveries) = (position + 1, reader.deliveries + 1);
                let (session, reader, origin) = (reader.session, reader.id, origin as Region);
                self.learn(session, id);
                let (id, stamp) = (id as u64, stamp(id));
                self.emit(session, Event::Delivered { reader, id, digest: !id, origin, shards, stamp });
                deliveries -= 1;
            }
        }
    }

    fn end_read(&mut self, index: usize, ending: Ending) {
        let reader = self.readers.swap_remove(index);
        self.emit(reader.session, Event::ReadEnded { reader: reader.id, ending });
    }

    fn settle(&mut self) {
        let survivors = usize::from(self.shape.loses_a_region)..REGIONS;
        if self.shape.loses_a_region {
            self.emit(0, Event::RegionDestroyed { region: 0 });
        }
        for source in survivors.clone() {
            survivors.clone().for_each(|region| self.copy(source, region, 0));
        }
        self.now += 1000;
        self.emit(0, Event::Settled);
        self.now += 1000;
        for session in survivors.clone().chain(survivors) {
            self.open_read(session, (0..self.shape.shards.into()).collect(), Start::Oldest, Until::End);
            self.read(self.readers.len() - 1, usize::MAX);
        }
    }
}

/// Scrambled, so that a checker that relied on the order of stamps would fail.
fn stamp(id: usize) -> Stamp {
    Stamp((id as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).into())
}
