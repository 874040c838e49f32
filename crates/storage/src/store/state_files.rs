//! Large states are written beside their checkpoint, in the background, so that no append waits for them.
//!
//! W4: such a checkpoint counts as durable only once its file is. Until then, start-up goes back to the checkpoint before
//! it, as it would from a damaged one, and so all that it needs for that is kept. See journal/332.

use std::collections::{BTreeMap, VecDeque};

use sennit_wire::{Lane, Rope};

use super::{Space, Store};
use crate::format::item::MetaRecord;
use crate::format::names::SegmentId;
use crate::format::states::{PART_BYTES, stored_bytes};
use crate::job::background::BackgroundJob;

/// States stay in the log up to this fraction of a segment, which is 1 MiB by default.
const INLINE_FRACTION: u64 = 256;

/// The format that first has these files.
const SINCE: u32 = 6;

#[derive(Debug, Default)]
pub struct StateFiles {
    /// The size of each, or the size that it will have.
    files: BTreeMap<SegmentId, u64>,
    progress: Progress,
    /// The last segment whose file was begun, until that is whole. A later checkpoint may have given it up.
    unfinished: Option<u64>,
}

/// Of the newest checkpoint's states.
#[derive(Debug, Default)]
enum Progress {
    #[default]
    Written,
    Writing(Writing),
    /// The disk had no room, so the next checkpoint is due at once, and has its states in the log.
    Refused,
}

#[derive(Debug)]
struct Writing {
    id: SegmentId,
    states: VecDeque<Rope>,
    /// How much of the first state is written, and where in the file that ends.
    done_bytes: usize,
    offset: u64,
}

impl StateFiles {
    pub fn new(files: BTreeMap<SegmentId, u64>) -> Self {
        Self { files, ..Self::default() }
    }

    pub fn file_bytes(&self) -> u64 {
        self.files.values().sum()
    }

    /// The size of the file beside this segment, or zero.
    pub fn bytes_beside(&self, segment: Option<u64>) -> u64 {
        self.files
            .last_key_value()
            .filter(|(id, _)| Some(id.number) == segment)
            .map_or(0, |(_, bytes)| *bytes)
    }

    pub fn is_unfinished(&self, segment: u64) -> bool {
        self.unfinished == Some(segment)
    }

    pub fn is_refused(&self) -> bool {
        matches!(self.progress, Progress::Refused)
    }
}

impl Store {
    /// Whether the next checkpoint's states go in a file. Those of the first do not, since they may have been put together
    /// from a damaged log. And only the log can wait for a full disk.
    pub(super) fn should_write_apart(&self, state_bytes: u64) -> bool {
        state_bytes > self.options.full_segment_bytes() / INLINE_FRACTION
            && self.writer.open_segment() == Some(self.checkpoints.durable)
            && self.has_room_for_state_file(state_bytes)
    }

    pub(super) fn has_room_for_state_file(&self, state_bytes: u64) -> bool {
        self.version >= SINCE && self.space() == Space::Plenty && self.spare_bytes() > 2 * state_bytes
    }

    /// Puts the states, or else their places in its file, in the checkpoint that opens this segment.
    pub(super) fn checkpoint_states(&mut self, id: SegmentId, states: Vec<(Lane, Rope)>, is_apart: bool) {
        let (mut offset, mut apart) = (0, VecDeque::new());
        for (lane, state) in states {
            let (tip, bytes) = (self.log(self.local(lane)).tip.clone(), state.len() as u64);
            if is_apart && bytes > 0 {
                self.writer
                    .put_meta_at(self.version, &MetaRecord::SnapshotApart { lane, tip, offset, bytes });
                offset += stored_bytes(bytes);
                apart.push_back(state);
            } else {
                self.writer.put_meta(&MetaRecord::Snapshot { lane, tip, state });
            }
        }
        self.state_files.progress = Progress::Written;
        if is_apart {
            self.state_files.files.insert(id, offset);
            self.state_files.unfinished = Some(id.number);
            self.state_files.progress =
                Progress::Writing(Writing { id, states: apart, done_bytes: 0, offset: 0 });
            self.background.due = true;
        }
    }

    pub(super) fn plan_state_files(&mut self) -> Option<BackgroundJob> {
        let (segments, fallback) = (&self.catalog.segments, self.checkpoints.fallback);
        let is_writing = matches!(self.state_files.progress, Progress::Writing(_));
        let abandoned = self.state_files.unfinished.filter(|_| !is_writing);
        let is_unused = |id: &SegmentId, _: &mut u64| {
            id.number < fallback || !segments.contains_key(&id.number) || abandoned == Some(id.number)
        };
        if let Some((id, _)) = self.state_files.files.extract_if(.., is_unused).next() {
            return Some(BackgroundJob::DeleteStates(id));
        }
        let Progress::Writing(Writing { id, states, done_bytes, offset }) = &self.state_files.progress else {
            return None;
        };
        Some(BackgroundJob::WriteStatePart(*id, *offset, states[0].part(*done_bytes, PART_BYTES)))
    }

    /// `bytes` is none if the disk had no room.
    pub(super) fn handle_state_part(&mut self, id: SegmentId, bytes: Option<usize>) {
        self.totals.written_bytes += bytes.map_or(0, |it| stored_bytes(it as u64));
        let Progress::Writing(writing) = &mut self.state_files.progress else { return };
        if writing.id != id {
            return;
        }
        let Some(bytes) = bytes else { return self.state_files.progress = Progress::Refused };
        writing.offset += stored_bytes(bytes as u64);
        writing.done_bytes += bytes;
        if writing.done_bytes == writing.states[0].len() {
            writing.states.pop_front();
            writing.done_bytes = 0;
        }
        if writing.states.is_empty() {
            self.state_files.progress = Progress::Written;
            self.state_files.unfinished = None;
            self.settle_checkpoint();
        }
    }
}
