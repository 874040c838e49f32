//! Answers a query from packs, by putting together as much of their rows as it needs.

use sennit_wire::{Index, Record, Selection};

use super::read::DiskRead;
use crate::format::pack::{Block, PackedShard, Section};
use crate::packed::PackedSpan;
use crate::query::page_through;
use crate::span::ReadFault;
use crate::{Answer, Disk, Query, Want};

/// Bounds the time that one answer takes, when each block has little for it.
const MAX_BLOCKS: usize = 64;

/// How many blocks the disk is asked for ahead of the one in hand. Whole ones are large, and the log's writes
/// wait behind them.
const WHOLE_BLOCKS_AHEAD: usize = 3;
const PARTIAL_BLOCKS_AHEAD: usize = 4;

/// The rows for an answer.
struct Gathering<'a> {
    query: &'a Query,
    /// They begin at the seek. Blocks with nothing that is selected are left out.
    rows: Vec<Record>,
    bytes: usize,
    blocks: usize,
}

pub fn read_packed(read: &DiskRead, disk: &dyn Disk) -> Result<Answer, ReadFault> {
    let DiskRead { query, spans, .. } = read;
    let mut gathering = Gathering { query, rows: Vec::new(), bytes: 0, blocks: 0 };
    let mut passed: Option<PackedSpan> = None;
    for (number, span) in spans.iter().enumerate() {
        if number == 1 {
            spans[1..].iter().for_each(|span| span.prefetch_table(disk));
        }
        let packed = PackedSpan::open(span, disk)?;
        // Where a span was cut inside a block, a bundle on one side may overlap the rows on the other.
        let adjoins = |before: &PackedSpan| {
            before.block_at(before.span.last).last() + 1 == packed.block_at(span.first).first
        };
        if !gathering.rows.is_empty() && !passed.as_ref().is_some_and(adjoins) {
            break;
        }
        passed = gathering.add_span(&packed)?.then_some(packed);
        if passed.is_none() {
            break;
        }
    }
    let mut rows = gathering.rows;
    match (rows.first().zip(rows.last()), passed) {
        (Some((first, _)), _)
            if read.after_gap && first.first_index() <= spans[0].first && !holds_the_start(first, query) =>
        {
            return Ok(Answer::Missing);
        }
        // The last blocks had nothing for it, but the page must say that it covers them.
        (Some((_, last)), Some(packed)) if last.index() < packed.span.last => {
            rows.extend(packed.rows(packed.block_at(packed.span.last), &[], None)?.pop());
        }
        (None, Some(packed)) => return answer_short(read, &packed),
        _ => {}
    }
    Ok(query.answer_from(rows.iter()))
}

/// Whether the row's own entries show that no earlier record has one that the reader wants.
fn holds_the_start(row: &Record, query: &Query) -> bool {
    matches!(query.want, Want::Chunks(_)) && row.clock_before() <= query.seek.after
}

/// No row reaches the seek.
fn answer_short(read: &DiskRead, packed: &PackedSpan) -> Result<Answer, ReadFault> {
    let (DiskRead { query, snapshot, .. }, last) = (read, packed.span.last);
    let (Want::Chunks(selection), Some(_)) = (&query.want, snapshot.short_tip) else {
        return Err(ReadFault::Short(last));
    };
    let row = packed.whole_rows(packed.block_at(last))?.pop().expect("a block has each of its records");
    // After a crash, a bundle can go beyond the tip. Its header must not come without its entries.
    Ok(if (row.first_index() + 1..=row.index()).contains(&query.seek.from) {
        query.answer_from([row].iter())
    } else {
        Answer::Page(page_through(row.stream_state(), &row.header().open_reservations, selection))
    })
}

impl Gathering<'_> {
    /// Returns whether it got to the end of the span with room for more.
    fn add_span(&mut self, packed: &PackedSpan) -> Result<bool, ReadFault> {
        let query = self.query;
        let (only, ahead) = match &query.want {
            Want::Chunks(Selection::Only(shards)) => (Some(&shards[..]), PARTIAL_BLOCKS_AHEAD),
            _ => (None, WHOLE_BLOCKS_AHEAD),
        };
        let shards = only.map(|only| packed.shards(Some(only))).transpose()?;
        // After a crash the seek can be beyond the span, and still inside its last bundle.
        let from = query.seek.from.min(packed.span.last);
        let blocks = packed.blocks(from).filter(|(_, block)| query.seek.is_reached_by(&block.stream_state));
        let mut plan: Vec<(&Block, Vec<Section>)> = Vec::new();
        for (number, block) in blocks {
            let is_first = self.rows.is_empty() && plan.is_empty();
            let frames = frames_for(shards.as_deref(), number, block, query.seek.from);
            if is_first || shards.is_none() || !frames.is_empty() || query.ends_at(block.stream_state.closed)
            {
                plan.push((block, frames));
            }
        }
        let mut asked = 1;
        for (number, (block, frames)) in plan.iter().enumerate() {
            // To end inside a block would have the next read decompress it again.
            let is_too_large = shards.is_none() && self.bytes + block.bytes as usize > query.limit_bytes();
            if !self.rows.is_empty() && (is_too_large || block.first > query.until()) {
                return Ok(false);
            }
            while query.max_bytes > 0 && asked <= number + ahead && asked < plan.len() {
                packed.prefetch(plan[asked].0, &plan[asked].1);
                asked += 1;
            }
            // Other shards' entries can show where the first row begins, and are of no use after that.
            for row in packed.rows(block, frames, only.filter(|_| !self.rows.is_empty()))? {
                if !self.rows.is_empty() || query.seek.is_reached_by(row.stream_state()) {
                    self.bytes += size_for(query, &row);
                    self.rows.push(row);
                }
            }
            self.blocks += 1;
            let is_full = self.bytes >= query.limit_bytes() || self.blocks >= MAX_BLOCKS;
            if !self.rows.is_empty() && (is_full || query.ends_at(block.stream_state.closed)) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The frames of a block that have the wanted `shards`, or else all.
fn frames_for(shards: Option<&[PackedShard]>, number: usize, block: &Block, from: Index) -> Vec<Section> {
    let Some(shards) = shards else { return block.frames.all() };
    let frames = block.frames.of(shards.iter().filter(|it| it.blocks >> number & 1 == 1).map(|it| it.shard));
    // Only a whole bundle can tell which of its entries come before `from`.
    if !frames.is_empty() && block.first < from { block.frames.all() } else { frames }
}

/// What a row adds to the answer.
fn size_for(query: &Query, row: &Record) -> usize {
    match &query.want {
        Want::Chunks(selection @ Selection::Only(_)) => {
            row.chunks().filter(|chunk| selection.contains(chunk.shard)).map(|chunk| chunk.bytes.len()).sum()
        }
        _ => row.bytes().len(),
    }
}
