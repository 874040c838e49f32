//! A checkpoint opens each segment, and repeats all that a start-up needs from before it.

use std::collections::BTreeSet;

use bytes::Bytes;
use fastrand::Rng;
use sennit_wire::{Index, Lane, Record, Rope, Stream};

use super::Store;
use crate::Space;
use crate::catalog::Segment;
use crate::format::BLOCK_BYTES;
use crate::format::item::{ItemKind, MetaRecord};
use crate::format::names::SegmentId;

/// Each record of the open segment costs memory, and more at start-up, however small it is.
const FULL_SEGMENT_ITEMS: u64 = 1 << 17;

/// An idle segment has a few blocks of commit marks and notes besides its checkpoint.
const BARE_SEGMENT_BYTES: u64 = 8 * BLOCK_BYTES;

/// A log is fast if its last segment and the open one together have taken no longer than one would at this rate.
const FAST_BYTES_PER_S: u64 = 8 << 20;

const ROOMY_SEGMENTS: u64 = 32;

#[derive(Debug)]
pub struct Checkpoints {
    salts: Rng,
    /// The number of the newest segment or pack, which may have no file yet.
    pub newest: u64,
    /// The newest segment whose checkpoint is durable. It and all after it must be kept.
    pub durable: u64,
    /// The newest whose checkpoint is synced, whether or not its file of states is.
    pub synced: u64,
    /// The durable one before `durable`, which a start-up would go back to if it found damage.
    pub fallback: u64,
    /// The size of the open segment's checkpoint, less the records in it, or of the next if that is known.
    pub bytes: u64,
    /// The lanes' states' part of that.
    state_bytes: u64,
    /// Whether the open segment has had a new record or a trim, and when that was first seen. Records that were
    /// only written again do not count, or an idle store would go on sealing and compacting them.
    pub is_occupied: bool,
    pub occupied_ms: Option<u64>,
    /// When the open segment was begun.
    opened_ms: u64,
    /// The same for the segment before it.
    previous_opened_ms: u64,
    /// Whether the one before it was [bulky](Store::is_bulky).
    follows_bulk: bool,
    /// The version in its label.
    version: u32,
    strays: Vec<Record>,
}

impl Checkpoints {
    pub fn new(seed: u64, newest: u64, durable: u64, strays: Vec<Record>) -> Self {
        Self {
            salts: Rng::with_seed(seed),
            newest,
            durable,
            synced: durable,
            fallback: 0,
            bytes: 0,
            state_bytes: 0,
            is_occupied: false,
            occupied_ms: None,
            opened_ms: 0,
            previous_opened_ms: 0,
            follows_bulk: false,
            version: 0,
            strays,
        }
    }

    pub fn next_id(&mut self, is_pack: bool) -> SegmentId {
        self.newest += 1;
        SegmentId { number: self.newest, salt: self.next_salt(), is_pack }
    }

    pub fn next_salt(&mut self) -> u64 {
        self.salts.u64(..)
    }
}

impl Store {
    /// True straight after opening, when the segment is full, and when its records must be rolled
    /// so that they can expire or be compacted.
    pub fn wants_checkpoint(&self) -> bool {
        let Some(open) = self.writer.open_segment() else { return true };
        let ages = self.options.retain_ms().zip(self.checkpoints.occupied_ms);
        let old = ages.is_some_and(|(retain_ms, since)| self.wall_ms.saturating_sub(since) >= retain_ms / 4);
        let full = self.is_long() || self.writer.segment_items >= FULL_SEGMENT_ITEMS;
        // The segment before the open one is kept for start-up to fall back on. So a store that goes idle rolls
        // once more, and is left with two that are little more than their checkpoints.
        let is_due = self.options.is_compaction_due(self.checkpoints.opened_ms, self.wall_ms)
            && (self.checkpoints.follows_bulk || self.is_bulky());
        // The new label is a second record of the version, in case the first is damaged.
        let is_due = is_due || self.checkpoints.version < self.version || self.purger.is_old(open);
        let is_settled = open == self.checkpoints.durable && !self.installs.is_any_prepared();
        self.state_files.is_refused() || (is_settled && (full || old || is_due))
    }

    /// W4: takes the newest checkpoint that is synced for durable, unless its file of states is unfinished.
    pub(super) fn settle_checkpoint(&mut self) {
        let Checkpoints { durable, synced, fallback, .. } = &mut self.checkpoints;
        if synced > durable && !self.state_files.is_unfinished(*synced) {
            (*fallback, *durable) = (*durable, *synced);
        }
    }

    /// Whether the log grows so fast, on a disk with so much room, that a few more files are worth the CPU that they save.
    pub(super) fn is_fast_with_room(&self) -> bool {
        let segment_bytes = self.options.full_segment_bytes();
        let elapsed_s = self.wall_ms.abs_diff(self.checkpoints.previous_opened_ms) / 1000 + 1;
        self.space_tracker.rolled_when_full
            && segment_bytes / elapsed_s >= FAST_BYTES_PER_S
            && self.spare_bytes() >= self.used_bytes().min(ROOMY_SEGMENTS * segment_bytes)
    }

    /// The size of the open segment, with its files of states.
    fn open_bytes(&self) -> u64 {
        let open = self.writer.open_segment();
        self.writer.segment_bytes() + self.state_files.bytes_beside(open) + self.installs.bytes_beside(open)
    }

    /// Whether the open segment has its full size.
    fn is_long(&self) -> bool {
        // However large the lanes' states and tails grow, they take no more than half of what is
        // written. It is the present tails that count: retention cannot touch the open segment, so
        // one that began with long tails must not stay open for their sake.
        let bytes = self.open_bytes();
        bytes >= self.options.full_segment_bytes()
            && bytes >= 2 * (self.checkpoints.bytes + self.tail_bytes())
    }

    /// Whether the open segment's file may be much larger than a checkpoint alone would make it.
    fn is_bulky(&self) -> bool {
        let bare_bytes = 2 * (self.checkpoints.bytes + self.tail_bytes()) + BARE_SEGMENT_BYTES;
        self.space_tracker.rolled_when_full
            || self.writer.open_segment().is_none()
            || self.open_bytes() > bare_bytes
    }

    /// Whether the last checkpoint is so large that it keeps its segment open, and space is short. The
    /// states may have shrunk since, and then nothing else would free it: see [`Self::revise_state_bytes`].
    pub fn wants_state_bytes(&self) -> bool {
        self.space() != Space::Plenty && 2 * self.checkpoints.bytes > self.options.full_segment_bytes()
    }

    /// Says how large the lanes' states would be in the next checkpoint.
    pub fn revise_state_bytes(&mut self, bytes: u64) {
        let before = std::mem::replace(&mut self.checkpoints.state_bytes, bytes);
        self.checkpoints.bytes = self.checkpoints.bytes.saturating_sub(before) + bytes;
    }

    /// What the tails would take in a checkpoint.
    pub fn tail_bytes(&self) -> u64 {
        let tails = self.catalog.streams.values().flat_map(|log| &log.tail.0);
        tails.map(|placed| placed.row.location.end() - placed.row.location.offset).sum()
    }

    /// Begins a new segment. `states` has each lane's state as of its tip, and may leave out only
    /// lanes whose tip is zero.
    pub fn checkpoint(&mut self, states: Vec<(Lane, Bytes)>) {
        self.checkpoint_ropes(states.into_iter().map(|(lane, state)| (lane, state.into())).collect());
    }

    /// The same for states that are in pieces. Only the job that writes them puts them together.
    pub fn checkpoint_ropes(&mut self, states: Vec<(Lane, Rope)>) {
        self.checkpoints.previous_opened_ms = self.checkpoints.opened_ms;
        (self.checkpoints.follows_bulk, self.checkpoints.opened_ms) = (self.is_bulky(), self.wall_ms);
        // One that its checkpoint alone has filled does not count, or an idle store would roll for ever.
        self.space_tracker.rolled_when_full = self.is_long();
        self.checkpoints.state_bytes = states.iter().map(|(_, state)| state.len() as u64).sum();
        let is_apart = self.should_write_apart(self.checkpoints.state_bytes);
        self.roll();
        let id = self.checkpoints.next_id(false);
        self.catalog
            .segments
            .insert(id.number, Segment { id, ..Segment::default() }.with_extents_for(&self.options));
        self.writer.begin_checkpoint(id, self.space_tracker.rolled_when_full);

        self.writer.put_meta(&MetaRecord::Opening(self.identity.label(self.version)));
        self.checkpoints.version = self.version;
        if self.settings.revision > 0 {
            self.writer.put_meta(&MetaRecord::Settings(self.settings.clone()));
        }
        self.log_purge();
        if let Some(note) = &self.hard_state {
            self.writer.put_meta(&MetaRecord::HardState(note.clone()));
        }
        let lanes: BTreeSet<Lane> = states.iter().map(|(lane, _)| *lane).collect();
        self.checkpoint_states(id, states, is_apart);
        self.checkpoint_attachments();
        for (stream, log) in &mut self.catalog.streams {
            if stream.origin != self.identity.origin {
                self.writer.put_meta(&MetaRecord::RemoteTip(*stream, log.tip.clone()));
            } else {
                assert!(
                    log.tip.index() == 0 || lanes.contains(&stream.lane),
                    "lane {} has no state",
                    stream.lane
                );
            }
            if log.trim.index() > 0 {
                self.writer.put_meta_at(self.version, &MetaRecord::Trim(*stream, (*log.trim).clone()));
            }
            for range in log.released.within(0..=Index::MAX) {
                self.writer.put_meta(&MetaRecord::Release(*stream, *range.start(), *range.end()));
            }
            for range in log.evicted.within(0..=Index::MAX) {
                self.writer.put_meta(&MetaRecord::Evict(*stream, *range.start(), *range.end()));
            }
            for placed in &mut log.tail.0 {
                *placed = self.writer.put_record(ItemKind::Staged, placed.record.clone());
            }
            log.proven = log.tip.index();
        }
        let bytes = self.open_bytes() - self.tail_bytes();
        for record in std::mem::take(&mut self.checkpoints.strays) {
            if record.index() > self.log(record.header().stream).trim.index() {
                let placed = self.put_history(record);
                self.catalog.index_again(placed);
            }
        }

        self.writer.end_checkpoint();
        (self.checkpoints.bytes, self.checkpoints.occupied_ms) = (bytes, None);
        self.checkpoints.is_occupied = false;
        self.count_rolled_bytes();
    }

    /// Ends the open segment with proof of its commits, so that it can be scanned alone.
    fn roll(&mut self) {
        let Some(number) = self.writer.open_segment() else { return };
        for lane in self.catalog.lanes_of(self.identity.origin) {
            self.prove_commits(self.local(lane));
        }
        let segment = self.catalog.segment(number);
        segment.log_bytes = self.writer.segment_bytes();
        segment.rolled = Some((self.wall_ms, self.writer.written));
    }

    /// Writes down how far each lane is committed, so that start-up finds no committed record in a tail.
    pub fn record_commits(&mut self) {
        if self.space() == Space::Plenty {
            for lane in self.catalog.lanes_of(self.identity.origin) {
                self.prove_commits(self.local(lane));
            }
        }
    }

    /// Writes a commit mark for a local stream, unless its records already say as much.
    pub(super) fn prove_commits(&mut self, stream: Stream) {
        if let Some(log) = self.catalog.streams.get_mut(&stream).filter(|log| log.tip.index() > log.proven) {
            log.proven = log.tip.index();
            self.writer.put_meta(&MetaRecord::Commit(stream.lane, log.tip.stream_state.position));
        }
    }
}
