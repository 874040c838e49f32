//! Random operations and faults from a seed, checked against a list of what was really committed.
//!
//! `SENNIT_STORAGE_SEEDS=100000` runs more seeds.

mod bundles;
mod checks;
mod truth;

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use sennit_storage::*;
use sennit_wire::*;

use self::truth::Truth;
use crate::rig::{IDENTITY, LOCAL, REMOTE, states, through};

const STEPS: usize = 600;

/// Something that must be found after a crash, if its mark had become durable.
#[derive(Clone, Copy, Debug)]
enum Promise {
    Record(Stream, Position),
    Tip(Stream, Index),
    Trim(Stream, Index),
    Note(u64),
    Released(Stream, Index),
}

struct World {
    random: Rng,
    disk: MemoryDisk,
    options: Options,
    store: Store,
    wall_ms: u64,
    shipped: EpochVector,
    truths: Vec<Truth>,
    notes: u64,
    promises: Vec<(Lsn, Promise)>,
    jobs: Vec<Job>,
    dones: Vec<Done>,
    /// Reads in flight, and whether they have had a gap ahead of them at any time since they began.
    reads: BTreeMap<Ticket, (Query, bool)>,
    has_bundles: bool,
    is_trimmed: bool,
    may_release: bool,
    /// Whether jobs are run often enough for compactions to finish between crashes.
    is_eager: bool,
    may_damage: bool,
    damaged: bool,
    scratch: Scratch,
}

#[test]
fn random_operations_and_faults_never_give_a_wrong_answer_or_lose_what_was_durable() {
    for_many_seeds(|seed| drop(run(seed)));
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn nor_do_they_among_bundles() {
    for_many_seeds(run_with_bundles);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn nor_do_they_while_space_is_short() {
    for_many_seeds(|seed| {
        let mut world = World::new(seed, true);
        // The store is always inside this reserve.
        (world.options.reserve_bytes, world.options.retain_bytes) = (1 << 40, Some(300 << 10));
        world.is_trimmed = true;
        world.crash();
        (0..STEPS).for_each(|_| world.step_with_bundles());
        world.heal();
    });
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn nor_do_they_while_ranges_are_released() {
    for_many_seeds(|seed| {
        let mut world = World::new(seed, true);
        world.may_release = true;
        (0..STEPS).for_each(|_| world.step_with_bundles());
        world.heal();
    });
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn nor_do_they_while_everything_is_compacted() {
    for_many_seeds(|seed| {
        let mut world = World::new(seed, true);
        world.options.compact_after = Some(Duration::from_millis(seed % 4 * 150));
        (world.may_release, world.is_eager) = (seed % 3 == 0, true);
        world.truths.iter_mut().for_each(|truth| truth.closes_epochs = seed % 5 < 3);
        world.crash();
        (0..2 * STEPS).for_each(|_| world.step_with_bundles());
        world.heal();
    });
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn nor_do_they_among_padded_records() {
    for_many_seeds(|seed| {
        let mut world = World::new(seed, true);
        world.options.placement = Placement::ByChecksum;
        world.crash();
        (0..STEPS).for_each(|_| world.step_with_bundles());
        world.heal();
    });
}

fn for_many_seeds(chunk: fn(u64)) {
    let seeds = std::env::var("SENNIT_STORAGE_SEEDS").map_or(1000, |text| text.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for thread in 0..threads {
            scope.spawn(move || {
                for seed in (thread as u64..seeds).step_by(threads) {
                    assert!(std::panic::catch_unwind(|| chunk(seed)).is_ok(), "seed {seed} failed");
                }
            });
        }
    });
}

#[test]
fn seeds_that_once_failed_still_pass() {
    [18415, 20136, 67635, 113626, 122016].into_iter().for_each(|seed| drop(run(seed)));
    [2346, 4942, 9740, 22435, 22937, 140714].into_iter().for_each(run_with_bundles);
}

#[test]
fn a_seed_leaves_the_same_files_every_time() {
    assert_eq!(run(5), run(5));
}

fn run(seed: u64) -> Vec<(String, u64)> {
    let mut world = World::new(seed, false);
    (0..STEPS).for_each(|_| world.step());
    world.heal();
    world.disk.list().unwrap()
}

fn run_with_bundles(seed: u64) {
    let mut world = World::new(seed, true);
    (0..STEPS).for_each(|_| world.step_with_bundles());
    world.heal();
}

/// Whether a gap lies between the seek and the first record that it wants. One further on is no excuse.
/// A seek for runs beyond the tip needs the tip's own record, for its holds.
fn has_gap_ahead(store: &Store, truths: &[Truth], Query { stream, seek, want, .. }: &Query) -> bool {
    let truth = truths.iter().find(|truth| truth.stream == *stream).unwrap();
    let first = truth.records.partition_point(|record| !seek.is_reached_by(record.stream_state())) as u64 + 1;
    let (first, tip) =
        (first.max(store.trim(*stream).through.position.index + 1), store.tip(*stream).position.index);
    (first <= tip || matches!(want, Want::Chunks(_)))
        && store.gaps(*stream).any(|gap| *gap.end() >= seek.from.min(tip) && *gap.start() <= first)
}

impl World {
    fn new(seed: u64, has_bundles: bool) -> Self {
        let mut random = Rng::with_seed(seed);
        let mut options = Options {
            segment_bytes: random.u64(8..64) << 10,
            cache_bytes: [0, 10_000, 1 << 20][random.usize(..3)],
            retain_bytes: (random.u8(..3) == 0).then(|| random.u64(60..300) << 10),
            retain_age: (random.u8(..4) == 0).then(|| Duration::from_millis(random.u64(300..4000))),
            ..Options::default()
        };
        let is_trimmed = options.retain_bytes.is_some() || options.retain_age.is_some();
        // Compaction makes bundles.
        if !has_bundles {
            (options.retain_bytes, options.retain_age, options.compact_after) = (None, None, None);
        }
        let disk = MemoryDisk::new();
        let (mut store, _) = Store::open(&disk, IDENTITY, options.clone(), seed, 0).unwrap();
        store.checkpoint(states(&store));
        Self {
            may_damage: random.u8(..3) == 0,
            random,
            disk,
            options,
            store,
            wall_ms: 0,
            shipped: EpochVector::default(),
            truths: [LOCAL, Stream { lane: Lane(1), ..LOCAL }, REMOTE].map(Truth::new).into(),
            notes: 0,
            promises: Vec::new(),
            jobs: Vec::new(),
            dones: Vec::new(),
            reads: BTreeMap::new(),
            has_bundles,
            is_trimmed,
            may_release: false,
            is_eager: false,
            damaged: false,
            scratch: Scratch::default(),
        }
    }

    fn step(&mut self) {
        let (any, local) = (self.random.usize(..3), self.random.usize(..2));
        match self.random.u32(..1000) {
            0..200 => self.stage(local),
            200..330 => self.commit(local),
            330..400 => self.copy(),
            400..450 => self.refill(any),
            450..456 => self.install(local),
            456..466 => self.apply_trim(any),
            466..476 => {
                self.notes += 1;
                self.store.set_hard_state(self.notes.to_bytes());
                self.promise(Promise::Note(self.notes));
            }
            476..520 => self.maintain(),
            520..640 => self.ask(any),
            640..648 => self.crash(),
            648..656 => self.disk.fail_after(self.random.u64(..8)),
            656..658 => self.disk.fail_next_sync(),
            658..661 => self.disk.set_capacity(self.disk.used_bytes() + self.random.u64(..20_000)),
            661..675 => self.disk.set_capacity(1 << 30),
            675..690 if self.may_damage => self.damaged |= self.disk.flip_bit(self.random.u64(..)).is_some(),
            690..720 if self.may_release => self.release(any),
            720..780 if self.is_eager => (0..60).for_each(|_| _ = self.work()),
            _ => (0..self.random.usize(1..6)).for_each(|_| _ = self.work()),
        }
        if self.store.wants_checkpoint() {
            self.store.checkpoint(states(&self.store));
        }
    }

    fn promise(&mut self, promise: Promise) {
        self.promises.push((self.store.written(), promise));
    }

    /// Forgets what was promised about tail records that are about to be dropped.
    fn forget_tail(&mut self, stream: Stream, from: Index) {
        let dropped: Vec<_> =
            self.store.tail(stream.lane).map(Record::position).filter(|at| at.index >= from).collect();
        self.promises.retain(|(_, promise)| !matches!(promise, Promise::Record(of, at) if *of == stream && dropped.contains(at)));
    }

    /// Stages a committed record that the store lacks, or else a new one, which may supersede some.
    fn stage(&mut self, which: usize) {
        let (truth, store) = (&mut self.truths[which], &self.store);
        let stream = truth.stream;
        let agreed = store.tail(stream.lane).take_while(|record| truth.has(record.position())).count();
        let next = store.tip(stream).position.index + agreed as u64 + 1;
        let record = truth.get(next).cloned().unwrap_or_else(|| {
            let open: Vec<_> = store.tail(stream.lane).skip(agreed).collect();
            let keep = if self.random.u8(..10) == 0 { self.random.usize(..=open.len()) } else { open.len() };
            truth.invent(open[..keep].last().map(|record| record.position()), &mut self.random)
        });
        self.forget_tail(stream, record.index());
        assert!(self.store.stage(record.clone()));
        assert_eq!(self.store.last(stream.lane), record.position());
        self.promise(Promise::Record(stream, record.position()));
    }

    fn commit(&mut self, which: usize) {
        let truth = &mut self.truths[which];
        for _ in 0..self.random.usize(1..4) {
            let Some(first) = self.store.tail(truth.stream.lane).next().cloned() else { return };
            if first.index() > truth.last() {
                truth.records.push(first.clone());
            }
            if truth.has(first.position()) {
                assert_eq!(self.store.commit_next(truth.stream.lane, first.index()), Some(first));
            }
        }
    }

    fn copy(&mut self) {
        let leap = if self.random.u8(..25) == 0 { self.random.u64(2..6) } else { 1 };
        let index = self.store.tip(REMOTE).position.index + leap;
        self.truths[2].grow_to(index, &mut self.random);
        self.add(2, index);
    }

    fn add(&mut self, which: usize, index: Index) {
        let record = self.truths[which].get(index).unwrap().clone();
        self.forget_releases(&record);
        self.store.add(record.clone());
        self.promise(Promise::Record(record.header().stream, record.position()));
    }

    fn release(&mut self, which: usize) {
        let stream = self.truths[which].stream;
        let first = self.random.u64(..=self.truths[which].last());
        let range = first..=first + self.random.u64(..30);
        let held: Vec<_> = self.store.held(stream).flatten().collect();
        let (released, kept): (Vec<_>, Vec<_>) = held.into_iter().partition(|index| range.contains(index));
        self.store.release(stream, range);
        assert!(self.store.held(stream).flatten().eq(kept));
        self.promises.retain(|(_, promise)| !matches!(promise, Promise::Record(of, at) if *of == stream && released.contains(&at.index)));
        released.into_iter().for_each(|index| self.promise(Promise::Released(stream, index)));
    }

    /// To be called before a record is added.
    fn forget_releases(&mut self, record: &Record) {
        let (stream, indexes) = (record.header().stream, record.header().indexes());
        self.promises.retain(|(_, promise)| !matches!(promise, Promise::Released(of, index) if *of == stream && indexes.contains(index)));
    }

    fn refill(&mut self, which: usize) {
        let gaps: Vec<_> = self.store.gaps(self.truths[which].stream).collect();
        if let Some(gap) = self.random.choice(gaps) {
            (self.random.u64(gap.clone())..=*gap.end()).take(4).for_each(|index| self.add(which, index));
        }
    }

    fn install(&mut self, which: usize) {
        let stream = self.truths[which].stream;
        let index = self.truths[which].last().max(1) + self.random.u64(..6);
        self.truths[which].grow_to(index, &mut self.random);
        let tip = *self.truths[which].get(index).unwrap().stream_state();
        self.forget_tail(stream, 0);
        self.store.install(stream.lane, tip, tip.position.to_bytes());
        self.promise(Promise::Tip(stream, index));
    }

    /// The furthest trim that was ever scanned stands in for the lane's.
    fn apply_trim(&mut self, which: usize) {
        let (truth, written) = (&self.truths[which], self.store.written());
        self.store.apply_trim(truth.stream, &truth.trim);
        if self.store.written() > written {
            let tip = self.store.tip(truth.stream).position.index;
            self.promise(Promise::Trim(truth.stream, truth.trim.index().min(tip)));
        }
    }

    fn maintain(&mut self) {
        self.wall_ms += self.random.u64(50..300);
        let origin = Origin(self.random.u8(..2));
        self.shipped[origin].0 += self.random.u64(..10);
        self.store.maintain(self.wall_ms, &self.shipped);
        for which in 0..3 {
            let stream = self.truths[which].stream;
            if let Some(trim) =
                self.store.take_trim_scan(stream).filter(|it| it.index() > self.truths[which].trim.index())
            {
                self.truths[which].trim = trim;
                self.apply_trim(which);
            }
            if self.is_trimmed {
                let epoch =
                    self.shipped[stream.origin].min(Epoch(self.random.u64(..=self.truths[which].last())));
                let gaps_through = if self.random.bool() { u64::MAX } else { 0 };
                self.store.request_trim_scan(stream, TrimLimit { gaps_through, ..through(epoch.0) });
            }
        }
    }

    fn ask(&mut self, which: usize) {
        let query = self.truths[which].invent_query(&mut self.random);
        self.put(query);
    }

    fn put(&mut self, query: Query) {
        let had_gaps = has_gap_ahead(&self.store, &self.truths, &query);
        match self.store.find(query.clone()) {
            Found::Now(answer) => self.check_answer(&query, &answer, had_gaps),
            Found::Later(ticket) => assert!(self.reads.insert(ticket, (query, had_gaps)).is_none()),
        }
    }

    /// Runs one job or hands one back, in any order. Returns whether there was any.
    fn work(&mut self) -> bool {
        for (query, had_gaps) in self.reads.values_mut() {
            *had_gaps |= has_gap_ahead(&self.store, &self.truths, query);
        }
        self.jobs.extend(std::iter::from_fn(|| self.store.poll_job()));
        for (queue, most) in [(JobQueue::Log, 2), (JobQueue::Background, 1)] {
            let queues = self.jobs.iter().map(Job::queue).chain(self.dones.iter().map(Done::queue));
            assert!(queues.filter(|other| *other == queue).count() <= most);
        }
        let Some(choice) = self.random.choice(0..self.jobs.len() + self.dones.len()) else { return false };
        let Some(choice) = choice.checked_sub(self.jobs.len()) else {
            self.dones.push(self.jobs.swap_remove(choice).run(&self.disk, &mut self.scratch));
            if self.disk.is_dead() {
                self.crash();
            }
            return true;
        };
        match self.store.handle_done(self.dones.swap_remove(choice)) {
            Ok(Some((ticket, answer))) => {
                let (query, had_gaps) = self.reads.remove(&ticket).unwrap();
                self.check_answer(&query, &answer, had_gaps);
            }
            Ok(None) => self.check_trims(),
            Err(failure) => {
                assert!(failure.cause.contains("sync failed"), "{failure}");
                self.crash();
            }
        }
        true
    }

    fn work_until_idle(&mut self) {
        assert!((0..20_000).any(|_| !self.work()), "the background work never ends");
    }

    fn crash(&mut self) {
        let durable = self.store.durable();
        self.promises.retain(|(lsn, _)| *lsn <= durable);
        self.promises.iter_mut().for_each(|(lsn, _)| *lsn = Lsn::default());
        (self.jobs, self.dones, self.reads) = Default::default();
        let recovered = loop {
            match self.random.u8(..4) {
                0 => self.disk.revive(),
                _ => self.disk.power_loss(self.random.u64(..)),
            }
            if self.random.u8(..3) == 0 {
                self.disk.fail_after(self.random.u64(..12));
            }
            match Store::open(&self.disk, IDENTITY, self.options.clone(), self.random.u64(..), self.wall_ms) {
                Ok((store, recovered)) => {
                    self.store = store;
                    break recovered;
                }
                Err(error) => {
                    assert!(self.disk.is_dead() || error.to_string().contains("sync failed"), "{error}")
                }
            }
        };
        self.check_recovery(&recovered);
        self.store.checkpoint(states(&self.store));
    }

    /// With the faults over and its peers' help, the store must come to serve all that is not trimmed.
    fn heal(&mut self) {
        self.disk.set_capacity(1 << 30);
        for _ in 0..100 {
            self.disk.revive();
            self.maintain();
            self.work_until_idle();
            if (0..3).filter(|which| !self.repair(*which)).count() == 0 && self.store.unsynced_bytes() == 0 {
                return assert!(self.reads.is_empty());
            }
        }
        panic!("the store never became whole");
    }

    /// Returns whether the stream was whole already.
    fn repair(&mut self, which: usize) -> bool {
        let stream = self.truths[which].stream;
        let behind = self.store.tip(stream).position.index < self.truths[which].last();
        match (behind, stream == REMOTE) {
            (true, true) => self.add(which, self.truths[which].last()),
            (true, false) => self.install(which),
            (false, _) => {}
        }
        let gaps: Vec<_> = self.store.gaps(stream).flatten().collect();
        gaps.iter().for_each(|index| self.add(which, *index));
        for from in self.store.trim(stream).through.position.index + 1..=self.truths[which].last() {
            let query = Query {
                stream,
                seek: Seek { from, ..Seek::default() },
                want: Want::Records { until: from },
                max_bytes: 0,
                last_epoch: None,
            };
            match self.store.find(query.clone()) {
                Found::Now(answer) => self.check_answer(&query, &answer, false),
                Found::Later(ticket) => drop(self.reads.insert(ticket, (query, false))),
            }
        }
        self.work_until_idle();
        !behind && self.store.gaps(stream).next().is_none()
    }
}
