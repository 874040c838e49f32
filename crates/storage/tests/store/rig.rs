//! A store with a driver that runs every job at once, and records to feed it.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use sennit_storage::*;
use sennit_wire::*;

pub const LANE: Lane = Lane(0);
pub const LOCAL: Stream = Stream { lane: LANE, origin: Origin(0) };
pub const REMOTE: Stream = Stream { lane: LANE, origin: Origin(1) };
pub const IDENTITY: Identity = Identity {
    cluster: ClusterId(7),
    node: NodeId(1),
    origin: Origin(0),
    layout: Layout::new(16, 2, 1 << 20),
};

/// Small segments and no cache, so that a short test rolls often and reads from disk. Records stay as they were written.
pub fn small() -> Options {
    Options { compact_after: None, ..compacting() }
}

pub fn compacting() -> Options {
    Options { segment_bytes: 32 << 10, cache_bytes: 0, ..Options::default() }
}

pub fn clock(stream: Stream, index: Index) -> Stamp {
    Stamp::new(Epoch(index), 1, stream.lane, stream.origin)
}

/// A header in which the epoch, the links and the holds all follow from the index.
pub fn header(stream: Stream, index: Index) -> Header {
    let mut deps = EpochVector::default();
    deps[Origin(2)] = Epoch(index / 3);
    let (position, clock) = (Position { generation: Generation(1), index }, clock(stream, index));
    Header {
        stream,
        stream_state: StreamState {
            position,
            clock,
            deps,
            newest_entry: Epoch(index),
            ..StreamState::default()
        },
        previous: Generation(u64::from(index > 1)),
        committed: index - 1,
        open_reservations: vec![OpenReservation { stamp: clock, shard: Shard(index % 4 * 2) }],
        ..Header::default()
    }
}

pub fn payload(position: Position, shard: u32, length: usize) -> Bytes {
    let text = format!("<{}/{}/{shard}>", position.generation, position.index);
    text.bytes().chain(std::iter::repeat(b'.')).take(length).collect()
}

pub fn build(header: Header, shards: &[u32], length: usize) -> Record {
    let (mut chunks, StreamState { position, clock, .. }) = (ChunksBuilder::default(), header.stream_state);
    shards
        .iter()
        .for_each(|shard| chunks.add(Shard::from(shard), clock, None, payload(position, *shard, length)));
    Record::build(header, b"changes", &mut chunks)
}

/// Has an entry on shard 0, and every tenth has one on shard 2 as well.
pub fn record(stream: Stream, index: Index) -> Record {
    build(header(stream, index), if index.is_multiple_of(10) { &[0, 2] } else { &[0] }, 500)
}

pub fn records(stream: Stream, range: RangeInclusive<Index>) -> Vec<Record> {
    range.map(|index| record(stream, index)).collect()
}

/// A lane's state is just the position of its tip.
pub fn states(store: &Store) -> Vec<(Lane, Bytes)> {
    let state = |lane| store.tip(Stream { lane, ..LOCAL }).position.to_bytes();
    // Like a server, it also has each added lane that the folder has.
    let has = |lane: &Lane| {
        IDENTITY.layout.has_lane(*lane) || store.tip(Stream { lane: *lane, ..LOCAL }).position.index > 0
    };
    (0..=IDENTITY.layout.max_lanes()).map(Lane).filter(has).map(|lane| (lane, state(lane))).collect()
}

pub fn from(index: Index) -> Seek {
    Seek { from: index, ..Seek::default() }
}

/// Lets a trim go as far as this record.
pub fn through(index: Index) -> TrimLimit {
    TrimLimit { stamp: Stamp::end_of(Epoch(index)), deps: None, gaps_through: 0 }
}

pub fn only(shard: u32) -> Selection {
    Selection::Only(vec![Shard::from(shard)])
}

pub fn stamps(page: &Page) -> Vec<Stamp> {
    page.fragments.iter().flat_map(|fragment| chunks(fragment)).map(|chunk| chunk.unwrap().newest).collect()
}

pub struct Rig<D = MemoryDisk> {
    pub disk: D,
    pub store: Store,
    pub recovered: Recovered,
    pub options: Options,
    pub wall_ms: u64,
    pub shipped: EpochVector,
}

impl Rig {
    pub fn new(options: Options) -> Self {
        Self::open(MemoryDisk::new(), options, 0)
    }

    pub fn crash(self) -> Self {
        self.disk.power_loss(1);
        self.restart()
    }
}

impl<D: Disk> Rig<D> {
    pub fn open(disk: D, options: Options, wall_ms: u64) -> Self {
        let (store, recovered) = Store::open(&disk, IDENTITY, options.clone(), wall_ms, wall_ms).unwrap();
        let mut shipped = EpochVector::default();
        (shipped[Origin(0)], shipped[Origin(1)]) = (Epoch(u64::MAX), Epoch(u64::MAX));
        let mut rig = Self { disk, store, recovered, options, wall_ms, shipped };
        rig.pass(0);
        rig
    }

    pub fn restart(self) -> Self {
        Self::open(self.disk, self.options, self.wall_ms + 1)
    }

    /// Runs jobs until there are none, and returns the last answer.
    pub fn settle(&mut self) -> Option<Answer> {
        let (mut scratch, mut answer) = (Scratch::default(), None);
        loop {
            if self.store.wants_checkpoint() {
                self.roll();
            }
            let Some(job) = self.store.poll_job() else { return answer };
            let answered = self.store.handle_done(job.run(&self.disk, &mut scratch)).unwrap();
            answer = answered.map(|(_, answer)| answer).or(answer);
        }
    }

    pub fn roll(&mut self) {
        self.store.checkpoint(states(&self.store));
    }

    pub fn pass(&mut self, elapsed_ms: u64) {
        self.wall_ms += elapsed_ms;
        self.store.maintain(self.wall_ms, &self.shipped);
        self.settle();
    }

    /// Stores committed records, each with a write of its own.
    pub fn fill(&mut self, stream: Stream, range: RangeInclusive<Index>) {
        for record in records(stream, range) {
            if stream == LOCAL && record.index() > self.tip(LOCAL) {
                assert!(self.store.stage(record));
                self.store.commit_next(LANE, Index::MAX).unwrap();
            } else {
                self.store.add(record);
            }
            self.settle();
        }
    }

    pub fn trim_scan(&mut self, stream: Stream, limit: TrimLimit) -> Option<Trim> {
        self.store.request_trim_scan(stream, limit);
        self.settle();
        self.store.take_trim_scan(stream)
    }

    /// Trims as a lane would, to the end of the last extent that goes no further than `index`.
    pub fn trim(&mut self, stream: Stream, index: Index) {
        if let Some(trim) = self.trim_scan(stream, through(index)) {
            self.store.apply_trim(stream, &trim);
            self.settle();
        }
    }

    pub fn tip(&self, stream: Stream) -> Index {
        self.store.tip(stream).position.index
    }

    pub fn gaps(&self, stream: Stream) -> Vec<(Index, Index)> {
        self.store.gaps(stream).map(RangeInclusive::into_inner).collect()
    }

    pub fn held(&self, stream: Stream) -> Vec<(Index, Index)> {
        self.store.held(stream).map(RangeInclusive::into_inner).collect()
    }

    pub fn ask(&mut self, stream: Stream, seek: Seek, want: Want, max_bytes: u32) -> Answer {
        match self.store.find(Query { stream, seek, want, max_bytes, last_epoch: None }) {
            Found::Now(answer) => answer,
            Found::Later(_) => self.settle().expect("every read is answered"),
        }
    }

    pub fn page(&mut self, stream: Stream, seek: Seek, selection: Selection, max_bytes: u32) -> Page {
        match self.ask(stream, seek, Want::Chunks(selection), max_bytes) {
            Answer::Page(page) => *page,
            other => panic!("expected a page, not {other:?}"),
        }
    }

    /// Every record from `first` up to the tip or the first refusal.
    pub fn read(&mut self, stream: Stream, first: Index) -> Vec<Record> {
        let mut all = Vec::new();
        loop {
            let next = all.last().map_or(first, |last: &Record| last.index() + 1);
            match self.ask(stream, from(next), Want::Records { until: Index::MAX }, 2000) {
                Answer::Records(records) if !records.is_empty() => all.extend(records),
                _ => return all,
            }
        }
    }

    pub fn files(&self, suffix: &str) -> Vec<String> {
        let names = self.disk.list().unwrap().into_iter().map(|(name, _)| name);
        names.filter(|name| name.ends_with(suffix)).collect()
    }

    pub fn contents(&self, name: &str) -> Vec<u8> {
        let mut bytes = vec![0; 1 << 20];
        let length = self.disk.read_at(name, 0, &mut bytes).unwrap();
        bytes[..length].to_vec()
    }

    pub fn flip(&self, name: &str, offset: usize) {
        self.disk.write_at(name, offset as u64, &[self.contents(name)[offset] ^ 4]).unwrap();
        self.disk.sync(name).unwrap();
    }

    /// Damages every copy of `needle` in the log.
    pub fn spoil(&self, needle: &[u8]) {
        let mut copies = 0;
        for name in self.files(".log") {
            if let Some(offset) = self.contents(&name).windows(needle.len()).position(|bytes| bytes == needle)
            {
                self.flip(&name, offset);
                copies += 1;
            }
        }
        assert!(copies > 0, "there is nothing to spoil");
    }

    pub fn spoil_entry(&self, index: Index) {
        self.spoil(&payload(Position { generation: Generation(1), index }, 0, 20));
    }
}

/// Counts the bytes that are read, and can fail reads.
#[derive(Default)]
pub struct MeteredDisk(MemoryDisk, AtomicU64, Failing, Bursts);

#[derive(Default)]
struct Failing {
    suffix: Option<&'static str>,
    errors: AtomicU64,
}

/// Of the files other than segments: what has been written since the last sync, and the most that ever was.
#[derive(Default)]
struct Bursts {
    unsynced_bytes: AtomicU64,
    largest_bytes: AtomicU64,
}

impl MeteredDisk {
    pub fn over(disk: MemoryDisk) -> Self {
        Self(disk, AtomicU64::default(), Failing::default(), Bursts::default())
    }

    /// Every read of a file with this suffix fails, as on a bad sector.
    pub fn fail_reads(&mut self, suffix: Option<&'static str>) {
        self.2.suffix = suffix;
    }

    pub fn largest_burst_bytes(&self) -> u64 {
        self.3.largest_bytes.load(Ordering::Relaxed)
    }

    pub fn take_read_bytes(&self) -> u64 {
        self.1.swap(0, Ordering::Relaxed)
    }
}

impl Disk for MeteredDisk {
    fn read_at(&self, name: &str, offset: u64, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.1.fetch_add(buffer.len() as u64, Ordering::Relaxed);
        if self.2.suffix.is_some_and(|suffix| name.ends_with(suffix)) {
            self.2.errors.fetch_add(1, Ordering::Relaxed);
            return Err(rustix::io::Errno::IO.into());
        }
        self.0.read_at(name, offset, buffer)
    }

    fn read_errors(&self) -> u64 {
        self.2.errors.load(Ordering::Relaxed)
    }

    fn list(&self) -> std::io::Result<Vec<(String, u64)>> {
        self.0.list()
    }

    fn create(&self, name: &str) -> std::io::Result<()> {
        self.0.create(name)
    }

    fn create_or_reuse(&self, name: &str) -> std::io::Result<()> {
        self.0.create_or_reuse(name)
    }

    fn recycle(&self, name: &str) -> std::io::Result<()> {
        self.0.recycle(name)
    }

    fn allocate(&self, name: &str, length: u64) -> std::io::Result<()> {
        self.0.allocate(name, length)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        if !name.ends_with(".log") {
            self.3.unsynced_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        }
        self.0.write_at(name, offset, bytes)
    }

    fn sync(&self, name: &str) -> std::io::Result<()> {
        self.3.largest_bytes.fetch_max(self.3.unsynced_bytes.swap(0, Ordering::Relaxed), Ordering::Relaxed);
        self.0.sync(name)
    }

    fn remove(&self, name: &str) -> std::io::Result<()> {
        self.0.remove(name)
    }

    fn sync_folder(&self) -> std::io::Result<()> {
        self.0.sync_folder()
    }

    fn capacity(&self) -> std::io::Result<Capacity> {
        self.0.capacity()
    }
}
