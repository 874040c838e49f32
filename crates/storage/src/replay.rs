//! Works out from a segment's items what was committed, by the same rules as the live store.
//!
//! A commit is proven by a commit mark, or by a later record that says so *and* chains back to it.
//! Records that damage has cut off from the tip are *orphans*. They never join the tail, but the
//! same proofs hold among them, and then they are kept as history.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use sennit_wire::{Index, Lane, Origin, Position, Record, RegionSettings, Stream, take_number};

use crate::catalog::{Catalog, Segment};
use crate::extent_map::ExtentId;
use crate::format::index::{Location, Row};
use crate::format::item::{Item, MetaRecord};
use crate::format::names::SegmentId;
use crate::format::scan::{Scanned, Scanner};
use crate::format::{MAX_NUMBER, states};
use crate::options::max_extent_bytes;
use crate::tail::{Fit, Placed, Tail};
use crate::tip::Tip;
use crate::{Disk, Lsn, Recovered, Trim};

#[derive(Default)]
pub struct LogReplay {
    origin: Origin,
    /// A scan that only rebuilds an index has no use for the records themselves.
    keeps_records: bool,
    orphans: BTreeMap<Lane, Tail>,
    /// The tails as they stood when the segment began.
    inherited: BTreeSet<(Lane, Position)>,
    /// The segment and offset of each record with damaged entries. It counts for its lane's state, and is otherwise a gap.
    salvaged: BTreeSet<(u64, u64)>,
    /// The bundles that were mended as they were read, and where their damaged copies are.
    mended: Vec<(Record, ExtentId)>,
    pub catalog: Catalog,
    pub recovered: Recovered,
    pub trims: Vec<(Stream, Trim)>,
    /// Records whose proof took two segments, because a checkpoint was torn or damaged. They must
    /// be written again, so that each segment can once more be scanned alone.
    strays: Vec<Record>,
    pub damage: u64,
    /// The highest that the log has named.
    pub version: u32,
    pub settings: Option<RegionSettings>,
    pub purge: Option<(crate::Purge, Option<u64>)>,
}

impl LogReplay {
    pub fn for_index(origin: Origin) -> Self {
        Self { origin, ..Self::default() }
    }

    pub fn new(origin: Origin, catalog: Catalog) -> Self {
        Self { origin, catalog, keeps_records: true, ..Self::default() }
    }

    /// Replays the next segment.
    pub fn scan(&mut self, disk: &dyn Disk, segment: Segment) -> io::Result<()> {
        let (id, mut scanner) = (segment.id, Scanner::new(disk, segment.id, segment.log_bytes));
        self.catalog.segments.insert(id.number, segment);
        self.orphans.clear();
        let tails = self.catalog.streams.values().flat_map(|log| &log.tail.0);
        self.inherited = tails.map(|placed| identify(&placed.record)).collect();
        scanner.salvages = self.keeps_records;
        while let Some(mut scanned) = scanner.next()? {
            if self.keeps_records
                && let Item::MetaRecord(meta) = &mut scanned.item
            {
                self.read_state_apart(disk, id, meta)?;
            }
            self.salvaged.extend(scanner.has_salvaged.then_some((id.number, scanned.location.offset)));
            if scanner.has_mended
                && let Item::History(bundle) = &scanned.item
            {
                let number = self.catalog.segments[&id.number].extents.len();
                self.mended.push((bundle.clone(), ExtentId { segment: id.number, number }));
            }
            self.apply(id, scanned);
        }
        self.damage += scanner.damage;
        Ok(())
    }

    /// Turns an item that names a file into one that has its state, if that can be read.
    fn read_state_apart(&mut self, disk: &dyn Disk, id: SegmentId, meta: &mut MetaRecord) -> io::Result<()> {
        match *meta {
            MetaRecord::SnapshotApart { lane, ref tip, offset, bytes } => {
                match states::read(disk, id, offset, bytes)? {
                    Ok(state) => *meta = MetaRecord::Snapshot { lane, tip: tip.clone(), state: state.into() },
                    Err(flaw) => self.damage += u64::from(flaw == states::Flaw::Damaged),
                }
            }
            // Its file was whole before it was written.
            MetaRecord::InstallApart { lane, from, tip, salt, bytes } => {
                match states::read(disk, SegmentId { salt, ..id }, 0, bytes)? {
                    Ok(state) => *meta = MetaRecord::Install { lane, from, tip, state },
                    Err(_) => self.damage += 1,
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The strays, and the mended bundles that are still read from. None may replace a later generation's records.
    pub fn take_records_to_rewrite(&mut self) -> Vec<Record> {
        let is_needed = |(bundle, extent): &(Record, ExtentId)| {
            let pieces = || {
                self.catalog.streams[&bundle.header().stream]
                    .extent_map
                    .overlapping(bundle.header().indexes())
            };
            pieces().any(|it| it.extent == *extent)
                && pieces().all(|it| it.bound.generation() <= bundle.stream_state().position.generation)
        };
        let mended = self.mended.drain(..).filter(is_needed).map(|(bundle, _)| bundle);
        mended.chain(self.strays.drain(..)).collect()
    }

    /// A tail is sent to other nodes, so it ends before any record with damaged entries.
    pub fn cut_tails(&mut self) {
        for log in self.catalog.streams.values_mut() {
            let is_intact = |it: &&Placed| !self.salvaged.contains(&(it.segment, it.row.location.offset));
            log.tail.0.truncate(log.tail.0.iter().take_while(is_intact).count());
        }
    }

    pub fn apply(&mut self, id: SegmentId, Scanned { location, item, .. }: Scanned) {
        let place = |record| place(id, location, record);
        match item {
            Item::Staged(record) if record.header().stream.origin == self.origin => self.stage(place(record)),
            Item::Staged(_) => {}
            Item::History(record) => {
                let record = self.catalog.index(place(record));
                let stream = record.header().stream;
                let tip = &mut self.catalog.stream(stream).tip;
                if record.index() == tip.index()
                    || (stream.origin != self.origin && record.index() > tip.index())
                {
                    tip.move_to(&record);
                }
            }
            Item::MetaRecord(meta) => self.learn(id, *meta),
        }
    }

    fn learn(&mut self, id: SegmentId, meta: MetaRecord) {
        match meta {
            MetaRecord::Opening(label) => {
                self.version = self.version.max(take_number(&mut &label[..]).unwrap_or(0))
            }
            MetaRecord::Version(version) => self.version = self.version.max(version),
            MetaRecord::Settings(settings) => {
                self.catalog.segment(id.number).max_extent_bytes = max_extent_bytes(settings.retain_bytes);
                self.settings = Some(settings);
            }
            MetaRecord::Purge(purge, last_old) => self.purge = Some((purge, last_old)),
            MetaRecord::HardState(note) => self.recovered.hard_state = Some(note),
            MetaRecord::Commit(lane, position) => self.prove(lane, position),
            MetaRecord::Snapshot { lane, tip, state } if tip.index() < MAX_NUMBER => {
                self.prove(lane, tip.stream_state.position);
                // Replay believes every record about commits at once, so it can be ahead of this.
                let log = self.catalog.stream(self.local(lane));
                if tip.index() >= log.tip.index() {
                    if tip.stream_state.position != log.tip.stream_state.position {
                        log.tail = Tail::default();
                    }
                    self.restart(lane, tip, state.into_bytes());
                }
            }
            MetaRecord::SnapshotApart { lane, tip, .. } if !self.keeps_records => {
                self.learn(id, MetaRecord::Snapshot { lane, tip, state: Default::default() })
            }
            // Its state is unfinished or damaged, so the lane goes on from an earlier one.
            MetaRecord::SnapshotApart { lane, tip, .. } if tip.index() < MAX_NUMBER => {
                self.prove(lane, tip.stream_state.position)
            }
            MetaRecord::Install { lane, from, tip, state } if tip.position.index < MAX_NUMBER => {
                self.prove(lane, from);
                self.see_commit(lane, tip.position.index);
                // A torn write can keep an install and lose the records before it. The tail may then
                // hold durable records whose commit is unproven, and they must not be dropped.
                let log = self.catalog.stream(self.local(lane));
                if log.tip.index() >= from.index || log.tail.0.is_empty() {
                    log.tail = Tail::default();
                    self.restart(lane, Tip { stream_state: tip, open_reservations: None }, state);
                }
            }
            MetaRecord::InstallApart { lane, from, tip, .. } if !self.keeps_records => {
                self.learn(id, MetaRecord::Install { lane, from, tip, state: Bytes::new() })
            }
            // Its state is damaged, so the lane stays where it was, and knows that it has lost something.
            MetaRecord::InstallApart { lane, from, tip, .. } => {
                self.prove(lane, from);
                self.see_commit(lane, tip.position.index);
            }
            MetaRecord::InstallChanges { lane, from, records } => {
                self.install_changes(id, lane, from, records)
            }
            MetaRecord::RemoteTip(stream, tip) if stream.origin != self.origin => {
                let held = &mut self.catalog.stream(stream).tip;
                if (held.index()..MAX_NUMBER).contains(&tip.index()) {
                    held.jump_to(tip.stream_state, tip.open_reservations);
                }
            }
            MetaRecord::Trim(stream, trim) => self.trims.push((stream, trim)),
            // If that one was damaged, this is lost with it, and the lane tells the store of both again.
            MetaRecord::ExtendTrim(stream, before, change) => {
                if let Some((_, trim)) =
                    self.trims.iter_mut().rfind(|it| it.0 == stream && it.1.index() == before)
                {
                    trim.extend(change);
                }
            }
            MetaRecord::Release(stream, first, last) if first <= last => {
                self.catalog.stream(stream).released.insert(first..=last)
            }
            MetaRecord::Evict(stream, first, last) if first <= last => {
                self.catalog.stream(stream).evicted.insert(first..=last)
            }
            MetaRecord::Reclaim(stream, first, last) => {
                self.catalog.stream(stream).released.remove(first..=last)
            }
            MetaRecord::Attachment { lane, name, body } if self.keeps_records => {
                self.recovered.lanes.entry(lane).or_default().attachments.insert(name, body);
            }
            _ => {}
        }
    }

    fn install_changes(&mut self, id: SegmentId, lane: Lane, from: Position, records: Vec<Record>) {
        let Some(tip) = records.last().map(|last| *last.stream_state()) else { return };
        if !self.keeps_records {
            return self.learn(id, MetaRecord::Install { lane, from, tip, state: Bytes::new() });
        }
        self.prove(lane, from);
        self.see_commit(lane, tip.position.index);
        // Damage may have left the lane short of `from`. And replay can be ahead of it, as of a snapshot.
        let log = self.catalog.stream(self.local(lane));
        let mut positions = [from].into_iter().chain(records.iter().map(Record::position));
        if let Some(known) = positions.position(|it| it == log.tip.stream_state.position)
            && (log.tip.index()..MAX_NUMBER).contains(&tip.position.index)
        {
            log.tail = Tail::default();
            log.tip.jump_to(tip, None);
            self.recovered.lanes.entry(lane).or_default().records.extend_from_slice(&records[known..]);
        }
    }

    fn restart(&mut self, lane: Lane, tip: Tip, state: Bytes) {
        self.catalog.stream(self.local(lane)).tip.jump_to(tip.stream_state, tip.open_reservations);
        let recovered = self.recovered.lanes.entry(lane).or_default();
        (recovered.state, recovered.records) = (Some(state), Vec::new());
    }

    fn stage(&mut self, placed: Placed) {
        let header = placed.record.header();
        let (lane, committed) = (header.stream.lane, header.committed.min(placed.record.index()));
        self.see_commit(lane, committed);
        let is_intact = !self.salvaged.contains(&(placed.segment, placed.row.location.offset));
        let log = self.catalog.stream(self.local(lane));
        if let Some(fit) = log.tail.fit(log.tip.stream_state.position, &placed.record) {
            // A torn write must not take the place of a whole record.
            if is_intact || fit == Fit::New(log.tail.0.len()) {
                log.tail.put(fit, placed);
                self.commit(lane, committed);
            }
        } else if is_intact {
            if self.keeps_records {
                self.recovered.lanes.entry(lane).or_default().orphans.push(placed.record.clone());
            }
            let orphans = self.orphans.entry(lane).or_default();
            let base = orphans.0.front().map(|first| Position {
                generation: first.record.header().previous,
                index: first.record.index() - 1,
            });
            let fit = base.and_then(|base| orphans.fit(base, &placed.record));
            orphans.put(fit.unwrap_or(Fit::New(0)), placed);
            self.commit_orphans(lane, committed);
        }
    }

    fn prove(&mut self, lane: Lane, position: Position) {
        self.see_commit(lane, position.index);
        if self.catalog.stream(self.local(lane)).tail.contains(position) {
            self.commit(lane, position.index);
        } else if self.orphans.get(&lane).is_some_and(|orphans| orphans.contains(position)) {
            self.commit_orphans(lane, position.index);
        }
    }

    fn commit(&mut self, lane: Lane, through: Index) {
        let stream = self.local(lane);
        while let Some(placed) = self.catalog.stream(stream).tail.pop_through(through) {
            let is_intact = !self.salvaged.contains(&(placed.segment, placed.row.location.offset));
            let record = match is_intact {
                true => self.catalog.index(placed),
                false => placed.record.without_entries(),
            };
            self.catalog.stream(stream).tip.move_to(&record);
            if is_intact && self.inherited.contains(&identify(&record)) {
                self.strays.push(record.clone());
            }
            if self.keeps_records {
                self.recovered.lanes.entry(lane).or_default().records.push(record);
            }
        }
    }

    fn commit_orphans(&mut self, lane: Lane, through: Index) {
        while let Some(placed) = self.orphans.get_mut(&lane).and_then(|orphans| orphans.pop_through(through))
        {
            self.catalog.index(placed);
        }
    }

    pub fn see_commit(&mut self, lane: Lane, index: Index) {
        let seen = &mut self.recovered.lanes.entry(lane).or_default().commit_seen;
        *seen = index.max(*seen);
    }

    fn local(&self, lane: Lane) -> Stream {
        Stream { lane, origin: self.origin }
    }
}

pub fn place(id: SegmentId, location: Location, record: Record) -> Placed {
    Placed { row: Row::new(location, &record), record, segment: id.number, lsn: Lsn::default() }
}

fn identify(record: &Record) -> (Lane, Position) {
    (record.header().stream.lane, record.position())
}
