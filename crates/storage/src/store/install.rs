//! Moving a lane's tip forward to another replica's, without the entries between.
//!
//! Records wait behind whatever is in the log. So a large state is first written to a file, in the background, and the log
//! then only names that file. Start-up needs it for as long as it may replay that segment. See journal/420.

use std::collections::BTreeMap;

use bytes::Bytes;
use sennit_wire::{Lane, Position, Record, Rope, StreamState};

use super::Store;
use crate::cache::Cache;
use crate::format::item::MetaRecord;
use crate::format::names::SegmentId;
use crate::format::states::{PART_BYTES, stored_bytes};
use crate::job::background::BackgroundJob;
use crate::tail::Tail;

#[derive(Debug, Default)]
pub struct Installs {
    prepared: BTreeMap<Lane, Prepared>,
    /// The size of each file that the log names.
    named: BTreeMap<SegmentId, u64>,
    abandoned: Vec<SegmentId>,
}

#[derive(Debug)]
struct Prepared {
    /// It has the number of the segment that is to name it, and a salt of its own.
    file: SegmentId,
    tip: Position,
    state: Rope,
    written_bytes: usize,
}

impl Prepared {
    fn is_written(&self) -> bool {
        self.written_bytes == self.state.len()
    }
}

impl Installs {
    pub fn is_any_prepared(&self) -> bool {
        !self.prepared.is_empty()
    }

    pub fn file_bytes(&self) -> u64 {
        let prepared = self.prepared.values().map(|it| stored_bytes(it.state.len() as u64));
        prepared.chain(self.named.values().copied()).sum()
    }

    /// The size of the files that this segment names.
    pub fn bytes_beside(&self, segment: Option<u64>) -> u64 {
        self.named.iter().filter(|(id, _)| Some(id.number) == segment).map(|(_, bytes)| bytes).sum()
    }
}

impl Store {
    /// Begins to write a state to a file, if there is room. No checkpoint is wanted until the caller has either
    /// [installed](Self::install) it or [given it up](Self::abandon_install).
    pub fn prepare_install(&mut self, lane: Lane, tip: Position, state: Rope) {
        self.abandon_install(lane);
        if let Some(number) = self.writer.open_segment()
            && self.has_room_for_state_file(state.len() as u64)
        {
            let file = SegmentId { number, salt: self.checkpoints.next_salt(), is_pack: false };
            self.installs.prepared.insert(lane, Prepared { file, tip, state, written_bytes: 0 });
            self.background.due = true;
        }
    }

    pub fn is_preparing_install(&self, lane: Lane) -> bool {
        self.installs.prepared.get(&lane).is_some_and(|it| !it.is_written())
    }

    pub fn abandon_install(&mut self, lane: Lane) {
        if let Some(prepared) = self.installs.prepared.remove(&lane) {
            self.installs.abandoned.push(prepared.file);
            self.background.due = true;
        }
    }

    /// Moves a lane's tip forward to another replica's. It drops the tail, and leaves a gap. The state goes in the log,
    /// unless it was [prepared](Self::prepare_install).
    pub fn install(&mut self, lane: Lane, tip: StreamState, state: Bytes) {
        let (from, open) = (self.tip(self.local(lane)).position, self.writer.open_segment());
        let is_usable =
            |it: &mut Prepared| it.tip == tip.position && it.is_written() && Some(it.file.number) == open;
        let prepared = self.installs.prepared.extract_if(lane..=lane, |_, it| is_usable(it)).next();
        let item = match prepared {
            Some((_, Prepared { file, state, .. })) => {
                reached!("a state was installed from a file");
                let bytes = state.len() as u64;
                self.installs.named.insert(file, stored_bytes(bytes));
                MetaRecord::InstallApart { lane, from, tip, salt: file.salt, bytes }
            }
            None => MetaRecord::Install { lane, from, tip, state },
        };
        self.jump(lane, tip, &item);
    }

    /// The same, given every record from the tip on, each [without its entries](Record::without_entries).
    pub fn install_changes(&mut self, lane: Lane, records: Vec<Record>) {
        let from = self.tip(self.local(lane)).position;
        assert!(
            records.iter().zip(from.index + 1..).all(|(it, index)| it.index() == index),
            "R1: changes skip"
        );
        if let Some(tip) = records.last().map(|last| *last.stream_state()) {
            self.jump(lane, tip, &MetaRecord::InstallChanges { lane, from, records });
        }
    }

    fn jump(&mut self, lane: Lane, tip: StreamState, item: &MetaRecord) {
        self.abandon_install(lane);
        self.writer.put_meta_at(self.version, item);
        let log = self.catalog.stream(self.local(lane));
        assert!(tip.position.index >= log.tip.index(), "R7: a tip never goes back");
        log.tip.jump_to(tip, None);
        (log.tail, log.cache, log.proven) = (Tail::default(), Cache::default(), tip.position.index);
    }

    pub(super) fn plan_installs(&mut self) -> Option<BackgroundJob> {
        let (segments, fallback) = (&self.catalog.segments, self.checkpoints.fallback);
        let Installs { prepared, named, abandoned } = &mut self.installs;
        let unused = named.extract_if(.., |id, _| id.number < fallback || !segments.contains_key(&id.number));
        abandoned.extend(unused.map(|(id, _)| id));
        if let Some(file) = abandoned.pop() {
            return Some(BackgroundJob::DeleteStates(file));
        }
        let Prepared { file, state, written_bytes, .. } = prepared.values().find(|it| !it.is_written())?;
        let offset = stored_bytes(*written_bytes as u64);
        Some(BackgroundJob::WriteStatePart(*file, offset, state.part(*written_bytes, PART_BYTES)))
    }

    /// `bytes` is none if the disk had no room.
    pub(super) fn handle_install_part(&mut self, file: SegmentId, bytes: Option<usize>) {
        let Some((&lane, prepared)) = self.installs.prepared.iter_mut().find(|(_, it)| it.file == file)
        else {
            return;
        };
        match bytes {
            Some(bytes) => prepared.written_bytes += bytes,
            None => self.abandon_install(lane),
        }
    }
}
