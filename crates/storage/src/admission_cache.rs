//! The admissions of one local stream's newest records, side by side. They stay long after those records leave the cache.
//!
//! A reader needs the admissions of all the time that it covers, however few entries it reads. On disk each is in a record of its
//! own. A reader that had to get them there would cost the most just when it had fallen behind, and so stay behind (BUG-2760).

use std::collections::VecDeque;

use bytes::Bytes;
use sennit_wire::{Page, Record, Selection, Shard, StreamState, Wire};

use crate::Query;
use crate::query::page_through;

const BLOCK_RECORDS: usize = 16;

/// No page covers more blocks than this.
const MAX_PAGE_BLOCKS: usize = 64;

/// Consecutive records that end at the tip.
#[derive(Debug, Default)]
pub struct AdmissionCache {
    /// The record before the first, once there has been one.
    before: Option<StreamState>,
    blocks: VecDeque<Block>,
    block_bytes: usize,
    /// The newest records, which do not fill a block yet.
    chunks: Vec<u8>,
    rows: Vec<Row>,
}

#[derive(Debug)]
struct Block {
    chunks: Box<[u8]>,
    /// Encoded, they take a quarter of the room.
    rows: Bytes,
    last: StreamState,
}

/// A record, and where its chunk ends among those of its block.
#[derive(Clone, Copy, Debug, Wire)]
struct Row {
    state: StreamState,
    end: u32,
}

impl AdmissionCache {
    /// Adds the record that follows `tip`.
    pub fn push(&mut self, tip: &StreamState, record: &Record, max_bytes: usize) {
        if record.is_bundle() || record.is_gap() {
            *self = Self::default();
            return;
        }
        self.before.get_or_insert(*tip);
        for chunk in record.find_chunks(&[Shard::ADMISSIONS]) {
            self.chunks.extend_from_slice(&record.bytes()[chunk]);
        }
        self.rows.push(Row { state: *record.stream_state(), end: self.chunks.len() as u32 });
        if self.rows.len() < BLOCK_RECORDS {
            return;
        }
        let rows = Bytes::copy_from_slice(&self.rows.to_bytes());
        let block = Block { chunks: self.chunks[..].into(), rows, last: *record.stream_state() };
        self.chunks.clear();
        self.rows.clear();
        self.block_bytes += block.bytes();
        self.blocks.push_back(block);
        while self.block_bytes > max_bytes
            && let Some(oldest) = self.blocks.pop_front()
        {
            self.before = Some(oldest.last);
            self.block_bytes -= oldest.bytes();
        }
    }

    /// The page for a query of the admissions, and how many records it covers, if the seek falls among these records.
    pub fn page(&self, query: &Query) -> Option<(Box<Page>, usize)> {
        if query.seek.is_reached_by(self.before.as_ref()?) {
            return None;
        }
        let is_last =
            |state: &StreamState, bytes| bytes >= query.limit_bytes() || query.ends_at(state.closed);
        let first = self.blocks.partition_point(|block| !query.seek.is_reached_by(&block.last));
        let (mut parts, mut bytes, mut records, mut through) = (Vec::new(), 0, 0, None);
        'blocks: for number in (first..=self.blocks.len()).take(MAX_PAGE_BLOCKS) {
            let (chunks, rows) = match self.blocks.get(number) {
                Some(block) if number > first && !is_last(&block.last, bytes + block.chunks.len()) => {
                    parts.push(&block.chunks[..]);
                    (bytes, records, through) =
                        (bytes + block.chunks.len(), records + BLOCK_RECORDS, Some(block.last));
                    continue;
                }
                Some(block) => (&block.chunks[..], block.rows()),
                None => (&self.chunks[..], self.rows.clone()),
            };
            let starts = [0].into_iter().chain(rows.iter().map(|row| row.end));
            for (start, row) in starts.zip(&rows).skip_while(|(_, row)| !query.seek.is_reached_by(&row.state))
            {
                let chunk = &chunks[start as usize..row.end as usize];
                parts.push(chunk);
                (bytes, records, through) = (bytes + chunk.len(), records + 1, Some(row.state));
                if is_last(&row.state, bytes) {
                    break 'blocks;
                }
            }
        }
        let mut page = page_through(&through?, &[], &Selection::NONE);
        page.fragments.extend((bytes > 0).then(|| parts.concat().into()));
        Some((page, records))
    }
}

impl Block {
    fn rows(&self) -> Vec<Row> {
        Wire::from_bytes(self.rows.clone()).expect("this process encoded them")
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.chunks.len() + self.rows.len()
    }
}
