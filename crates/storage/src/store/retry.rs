//! A read error may pass, so whatever the disk has failed to read is tried again each minute. Damage to a pack or a bundle may be mended.

use sennit_wire::{Record, Stream};

use super::{Space, Store};
use crate::extent_map::Piece;
use crate::format::names::SegmentId;
use crate::job::background::BackgroundJob;
use crate::packed::Opened;
use crate::span::ReadFault;

/// The pause after each has had its turn.
const REST_MS: u64 = 60_000;

#[derive(Debug, Default)]
pub struct Retries {
    pub wait_ms: u64,
    /// Those that have yet to have their turn.
    left: Vec<Unread>,
    /// The damaged pieces whose parity has yet to be tried.
    pub unmended: Vec<(Stream, Piece)>,
}

#[derive(Debug)]
enum Unread {
    Segment(u64),
    Pack(SegmentId, u64),
    Records(Stream, Piece),
}

impl Store {
    pub(super) fn plan_retry(&mut self) -> Option<BackgroundJob> {
        if self.retries.wait_ms == 0 && self.retries.left.is_empty() {
            (self.retries.wait_ms, self.retries.left) = (REST_MS, self.list_unread());
        }
        while let Some(unread) = self.retries.left.pop() {
            self.retries.wait_ms = REST_MS;
            match unread {
                Unread::Segment(number) if self.catalog.segments.contains_key(&number) => {
                    return Some(self.rescan_job(&self.catalog.segments[&number]));
                }
                Unread::Pack(id, file_bytes) => return Some(BackgroundJob::OpenPack(id, file_bytes)),
                Unread::Records(stream, piece) if self.is_damaged(stream, &piece) => {
                    let span = self.catalog.span(&piece, &(piece.first..=piece.last));
                    return Some(BackgroundJob::Reread(stream, piece, span));
                }
                _ => {}
            }
        }
        None
    }

    pub(super) fn plan_mending(&mut self) -> Option<BackgroundJob> {
        // The rows are written again, which takes an open segment and room.
        while self.writer.open_segment().is_some()
            && self.space() != Space::Exhausted
            && let Some((stream, piece)) = self.retries.unmended.pop()
        {
            if self.is_damaged(stream, &piece) {
                let span = self.catalog.span(&piece, &(piece.first..=piece.last));
                return Some(BackgroundJob::Mend(piece, span));
            }
        }
        None
    }

    /// The rows are stored as a peer's would be.
    pub(super) fn handle_mended(&mut self, stream: Stream, piece: &Piece, rows: Vec<Record>) {
        if !rows.is_empty() && self.is_damaged(stream, piece) {
            let (lane, origin, tip) = (stream.lane, stream.origin, self.log(stream).tip.index());
            tracing::info!(%lane, %origin, index = piece.first, last = piece.last, "mending records by their parity");
            let rows = rows.into_iter().filter(|row| (piece.first..=tip).contains(&row.index()));
            rows.for_each(|row| self.add(row));
        }
    }

    fn list_unread(&self) -> Vec<Unread> {
        let segments = self.catalog.segments.values().filter(|it| it.is_partly_read);
        let packs = self.catalog.unread_packs.iter().map(|(id, file_bytes)| Unread::Pack(*id, *file_bytes));
        // A failed read looks like any other damage. If the disk has never failed one, the damage is certain.
        let logs = self.catalog.streams.iter().filter(|_| self.totals.read_errors > 0);
        let records = logs
            .flat_map(|(stream, log)| log.unrepaired().map(|piece| Unread::Records(*stream, piece.clone())));
        records.chain(packs).chain(segments.map(|it| Unread::Segment(it.id.number))).collect()
    }

    /// Not once it is released, or its segment has been deleted or scanned again.
    fn is_damaged(&self, stream: Stream, piece: &Piece) -> bool {
        let is_same = |it: &Piece| (it.extent, it.first, it.last) == (piece.extent, piece.first, piece.last);
        self.catalog.segments.contains_key(&piece.extent.segment)
            && self.log(stream).damaged.iter().any(is_same)
    }

    /// A whole extent of a pack is lost with its table. Once that can be read, only a block that still fails stays lost.
    pub(super) fn handle_reread(&mut self, stream: Stream, piece: &Piece, fault: Option<ReadFault>) {
        let is_readable = match fault {
            Some(ReadFault::Records(_, (first, last), _)) => piece.first < first || last < piece.last,
            _ => fault.is_none(),
        };
        if is_readable && self.is_damaged(stream, piece) {
            let (lane, origin) = (stream.lane, stream.origin);
            tracing::debug!(%lane, %origin, index = piece.first, last = piece.last, "a record can be read again");
            self.catalog.stream(stream).underlay(piece);
            self.catalog.segment(piece.extent.segment).live_bytes = None;
        }
        fault.into_iter().for_each(|fault| self.handle_fault(fault));
    }

    pub(super) fn handle_pack_opened(&mut self, id: SegmentId, file_bytes: u64, opened: Opened) {
        if opened.directory.is_some() || !opened.has_read_error {
            self.catalog.unread_packs.retain(|(other, _)| *other != id);
        }
        if let Some(directory) = opened.directory.filter(|it| self.identity.check(it.label.clone()).is_ok()) {
            self.catalog.load_pack(id, file_bytes, &directory);
            self.catalog.segment(id.number).index_is_damaged = !opened.is_sound;
            self.count_rolled_bytes();
        }
    }
}
