//! Works out a stream's next trim from the indexes of the records that it would drop.

use std::collections::BTreeMap;

use sennit_wire::{Epoch, EpochVector, Header, Shard, Stamp, Stream, StreamState};

use crate::packed::PackedSpan;
use crate::span::{ReadFault, Span};
use crate::{Disk, Trim};

pub struct TrimScan {
    pub stream: Stream,
    /// The present trim.
    pub trim: Trim,
    /// What follows it, perhaps with gaps between. There is at least one.
    pub spans: Vec<Span>,
    /// Ends the trim inside the last span, at the first record that closes this epoch.
    pub closing: Option<Epoch>,
    /// How many of the spans a trim would take that did not end inside one.
    pub whole_spans: usize,
    /// No record of the span that has `closing` is dropped if it admits more than this. The other spans have none.
    pub deps: Option<EpochVector>,
}

impl TrimScan {
    pub fn run(self, disk: &dyn Disk) -> Result<Trim, ReadFault> {
        let last = self.spans.last().expect("a survey has a span");
        let end = match (last.segment.is_pack, self.closing) {
            (false, _) => self.last_header(disk)?,
            (true, None) => {
                let packed = PackedSpan::open(last, disk)?;
                let row = packed.rows(packed.block_at(last.last), &[], None)?.pop();
                row.expect("a block has each of its records").header().clone()
            }
            (true, Some(epoch)) => return self.end_inside_pack(epoch, disk),
        };
        let admits_more = self.deps.is_some_and(|deps| !deps.covers(&end.stream_state.deps));
        if self.may_be_past_closing(&end) || (admits_more && self.closing.is_some()) {
            return self.end_before_last_span(disk);
        }
        let spans = self.spans.len();
        self.trim_through(end, spans, disk)
    }

    fn follows_gap(&self, span: usize) -> bool {
        let before = span.checked_sub(1).map_or(self.trim.index(), |before| self.spans[before].last);
        before + 1 < self.spans[span].first
    }

    /// Whether the epoch may have been closed in a gap just before `end`. A region that has admitted it may have
    /// nothing after that record, and could never go on if the next were dropped.
    fn may_be_past_closing(&self, end: &Header) -> bool {
        let last = self.spans.len() - 1;
        self.closing.is_some_and(|epoch| end.stream_state.closed >= epoch)
            && *end.indexes().start() <= self.spans[last].first
            && self.follows_gap(last)
    }

    fn end_before_last_span(mut self, disk: &dyn Disk) -> Result<Trim, ReadFault> {
        self.spans.truncate(self.whole_spans);
        if self.spans.is_empty() { Ok(self.trim) } else { Self { closing: None, ..self }.run(disk) }
    }

    /// Accounts for the entries of the first `indexed_spans` by their indexes.
    fn trim_through(mut self, end: Header, indexed_spans: usize, disk: &dyn Disk) -> Result<Trim, ReadFault> {
        let has_gap = (0..self.spans.len()).any(|span| self.follows_gap(span));
        (self.trim.through, self.trim.open_reservations) = (end.stream_state, Some(end.open_reservations));
        for span in &self.spans[..indexed_spans] {
            span.newest_stamps(disk, |shard, stamp| self.trim.account_for(shard, stamp))?;
        }
        if has_gap {
            self.trim.cover_all_shards();
        }
        Ok(self.trim)
    }

    /// A bundle cannot be split, so this may end before the record that closes the epoch, and before some
    /// of the extent's entries. So it reads the rows that it drops, and not the extent's index.
    fn end_inside_pack(self, epoch: Epoch, disk: &dyn Disk) -> Result<Trim, ReadFault> {
        let last = self.spans.len() - 1;
        let span = &self.spans[last];
        let packed = PackedSpan::open(span, disk)?;
        let (mut end, mut newest) = (None, BTreeMap::<Shard, Stamp>::new());
        'blocks: for (_, block) in packed.blocks(span.first) {
            for row in packed.whole_rows(block)? {
                let StreamState { closed, deps, .. } = row.stream_state();
                if (*closed >= epoch && row.is_bundle())
                    || row.index() > span.last
                    || self.deps.is_some_and(|limit| !limit.covers(deps))
                {
                    break 'blocks;
                }
                for chunk in row.chunks() {
                    newest
                        .entry(chunk.shard)
                        .and_modify(|it| *it = chunk.newest.max(*it))
                        .or_insert(chunk.newest);
                }
                end = Some(row.header().clone());
                if *closed >= epoch {
                    break 'blocks;
                }
            }
        }
        let Some(end) = end.filter(|end| !self.may_be_past_closing(end)) else {
            return self.end_before_last_span(disk);
        };
        let mut trim = self.trim_through(end, last, disk)?;
        newest.into_iter().for_each(|(shard, stamp)| trim.account_for(shard, stamp));
        Ok(trim)
    }

    fn last_header(&self, disk: &dyn Disk) -> Result<Header, ReadFault> {
        let span = self.spans.last().expect("a survey has a span");
        let locations = span.locations(disk)?;
        let header = |index| span.header(disk, index, locations[span.row(index)]);
        let (mut low, mut high) = (span.first, span.last);
        while let Some(epoch) = self.closing.filter(|_| low < high) {
            let middle = low.midpoint(high);
            if header(middle)?.stream_state.closed >= epoch {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        header(high)
    }
}
