//! Answers a query from disk.

use sennit_wire::{Index, Page, Record, Selection, Shard, bundle, chunks};

use super::read_packed::read_packed;
use crate::format::BLOCK_BYTES;
use crate::format::index::Location;
use crate::query::page_through;
use crate::span::{ReadFault, Span};
use crate::{Answer, Disk, Query, Scratch, Ticket, Want};

/// Bounds the separate reads behind one answer.
const MAX_PARTS: usize = 8192;

#[derive(Debug)]
pub struct DiskRead {
    pub ticket: Ticket,
    pub query: Query,
    /// Consecutive. Unless the query wants a page, all are of packs or none. The seek is not before the first, unless it is in a gap. Only the first may be a
    /// bundle that begins before its span, and only the last one that ends after it.
    pub spans: Vec<Span>,
    /// In place of any spans: records from memory, which are too many to bundle on the protocol's thread.
    pub cached: Vec<Record>,
    /// Whether the seek may lie in a gap that ends just before the spans.
    pub after_gap: bool,
    /// Whether the last span may close the query's last epoch.
    pub may_end_early: bool,
    pub snapshot: ReadSnapshot,
}

/// What a read was planned on. If this has changed when it comes back, it is planned again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadSnapshot {
    /// How many indexes had been rebuilt.
    pub rebuilds: u64,
    /// How many holes had been punched. Only a read that fails can have met a later one.
    pub holes: u64,
    /// The trim, if the seek fell inside it.
    pub trimmed: Index,
    /// The tip, if it fell short of the seek. Then the read is only for its holds.
    pub short_tip: Option<Index>,
}

/// A record of one of the spans.
#[derive(Clone, Copy)]
struct SpanCursor {
    span: usize,
    index: Index,
}

struct SpanReader<'a> {
    read: &'a DiskRead,
    disk: &'a dyn Disk,
    /// The rows of the span that was last looked at.
    locations: Option<(usize, Vec<Location>)>,
}

impl DiskRead {
    pub fn run(&self, disk: &dyn Disk, scratch: &mut Scratch) -> Result<Answer, ReadFault> {
        if self.spans.is_empty() {
            return Ok(Answer::Records(bundle(&self.cached)));
        }
        if self.spans.iter().any(|span| span.segment.is_pack != self.spans[0].segment.is_pack) {
            return self.run_in_parts(disk, scratch);
        }
        if self.spans[0].segment.is_pack {
            return read_packed(self, disk);
        }
        let mut reader = SpanReader { read: self, disk, locations: None };
        let span = self.spans.len() - 1;
        let end = SpanCursor { span, index: self.spans[span].last };
        match (reader.seek()?, &self.query.want) {
            (Some(start), _) if self.after_gap && start.index == self.spans[0].first => Ok(Answer::Missing),
            (Some(start), Want::Chunks(selection @ Selection::Only(_)))
                if !self.spans[start.span].straddles(self.query.seek.from) =>
            {
                reader.chunks(start, selection, scratch)
            }
            (Some(start), _) => reader.records(start, scratch),
            (None, Want::Chunks(selection)) if self.snapshot.short_tip.is_some() => {
                // After a crash, a bundle can go beyond the tip. Its header must not come without its entries.
                if self.spans[span].straddles(self.query.seek.from) {
                    return reader.records(end, scratch);
                }
                reader.page(end, selection, Vec::new(), 0)
            }
            (None, _) => Err(ReadFault::Short(end.index)),
        }
    }

    /// Only some segments are worth compacting, so they alternate with packs. This joins the pages that a reader would
    /// otherwise ask for one at a time. A fault after the first of them is left for the next read to meet.
    fn run_in_parts(&self, disk: &dyn Disk, scratch: &mut Scratch) -> Result<Answer, ReadFault> {
        let (mut query, mut joined) = (self.query.clone(), None::<Box<Page>>);
        for spans in self.spans.chunk_by(|left, right| left.segment.is_pack == right.segment.is_pack) {
            let (after_gap, last) = (self.after_gap && joined.is_none(), spans[spans.len() - 1].last);
            let part =
                Self { query: query.clone(), spans: spans.to_vec(), cached: Vec::new(), after_gap, ..*self };
            let mut page = match part.run(disk, scratch) {
                Ok(Answer::Page(page)) if joined.as_ref().is_none_or(|it| !repeats(it, &page)) => page,
                other => return joined.map(Answer::Page).map_or(other, Ok),
            };
            query.seek.from = last + 1;
            query.max_bytes = query.max_bytes.saturating_sub(page.plain_bytes() as u32);
            page.saved_bytes += joined.as_ref().map_or(0, |earlier| earlier.saved_bytes);
            page.fragments.splice(..0, joined.take().into_iter().flat_map(|earlier| earlier.fragments));
            let through = joined.insert(page).through;
            if through.position.index != last || query.max_bytes == 0 || query.ends_at(through.closed) {
                break;
            }
        }
        Ok(Answer::Page(joined.expect("a read has a span")))
    }
}

/// Whether the next page has an admission that this one has. A page that begins inside a bundle has all of the bundle's.
fn repeats(page: &Page, next: &Page) -> bool {
    let chunks = next.fragments.iter().flat_map(|fragment| chunks(fragment)).flatten();
    let mut admissions =
        chunks.filter(|it| it.shard == Shard::ADMISSIONS).flat_map(|it| it.entries()).flatten();
    admissions.any(|entry| entry.stamp <= page.through.clock)
}

impl SpanReader<'_> {
    fn locations(&mut self, span: usize) -> Result<&[Location], ReadFault> {
        let loaded = match self.locations.take() {
            Some(loaded) if loaded.0 == span => loaded,
            _ => (span, self.read.spans[span].locations(self.disk)?),
        };
        Ok(&self.locations.insert(loaded).1)
    }

    fn header(&mut self, at: SpanCursor) -> Result<sennit_wire::Header, ReadFault> {
        let span = &self.read.spans[at.span];
        let location = self.locations(at.span)?[span.row(at.index)];
        span.header(self.disk, at.index, location)
    }

    /// The first record that reaches the seek.
    fn seek(&mut self) -> Result<Option<SpanCursor>, ReadFault> {
        let seek = &self.read.query.seek;
        for (number, span) in self.read.spans.iter().enumerate() {
            let (mut low, mut high) = (span.first.max(seek.from), span.last + 1);
            // A reader that is paging wants the very first, so try that before halving.
            let mut index = low;
            while low < high {
                if seek.is_reached_by(&self.header(SpanCursor { span: number, index })?.stream_state) {
                    high = index;
                } else {
                    low = index + 1;
                }
                index = low.midpoint(high);
            }
            if low <= span.last {
                return Ok(Some(SpanCursor { span: number, index: low }));
            }
        }
        Ok(None)
    }

    /// The last record to read of a span, when reading from `first`.
    fn last(&mut self, span: usize, first: Index) -> Result<Index, ReadFault> {
        let DiskRead { query, spans, may_end_early, .. } = self.read;
        let (mut low, mut high) = (first, spans[span].last);
        while *may_end_early && span + 1 == spans.len() && low < high {
            let index = low.midpoint(high);
            if query.ends_at(self.header(SpanCursor { span, index })?.stream_state.closed) {
                high = index;
            } else {
                low = index + 1;
            }
        }
        Ok(high)
    }

    /// Reads whole records.
    fn records(&mut self, start: SpanCursor, scratch: &mut Scratch) -> Result<Answer, ReadFault> {
        let (DiskRead { query, spans, .. }, disk) = (self.read, self.disk);
        let (mut records, mut size, mut full) = (Vec::new(), 0, false);
        // Records may have no entries, and a small page must not take a round trip for each of those.
        let is_page = matches!(query.want, Want::Chunks(_)) && query.max_bytes > 0;
        let limit_bytes = query.limit_bytes().max(if is_page { BLOCK_BYTES as usize } else { 0 });
        for (number, span) in spans.iter().enumerate().skip(start.span) {
            let first = span.first.max(start.index);
            if full || first > span.last.min(query.until()) {
                break;
            }
            let last = self.last(number, first)?.min(query.until());
            let locations = &self.locations(number)?[span.row(first)..=span.row(last)];
            let mut count = 0;
            while count < locations.len() && !full {
                let stored_bytes = locations[count].body_bytes;
                size += if is_page { span.likely_plain_bytes(stored_bytes) } else { stored_bytes as usize };
                count += 1;
                full = size >= limit_bytes || records.len() + count >= MAX_PARTS;
            }
            span.read_records(disk, scratch, first, &locations[..count], |record| records.push(record))?;
            // A lane's records lie among the others', and a reader has one page of each at a time. So the disk
            // fetches the next while this one is sent.
            if full && is_page {
                span.prefetch_records(disk, &locations[count..], limit_bytes as u64);
            }
        }
        Ok(if query.want == Want::Bundles {
            Answer::Records(bundle(&records))
        } else {
            query.answer_from(records.iter())
        })
    }

    /// Reads only the selected chunks. An extent that has none costs one small read of its index.
    fn chunks(
        &mut self,
        start: SpanCursor,
        selection: &Selection,
        scratch: &mut Scratch,
    ) -> Result<Answer, ReadFault> {
        let DiskRead { query, spans, .. } = self.read;
        let (mut bytes, mut parts, mut through, mut full) = (Vec::new(), 0, start, false);
        let mut saved_bytes = 0;
        for (number, span) in spans.iter().enumerate().skip(start.span) {
            if number == start.span + 1 {
                spans[number..].iter().for_each(|span| span.prefetch_table(self.disk));
            }
            let first = span.first.max(start.index);
            through = SpanCursor {
                span: number,
                index: if query.max_bytes == 0 { first } else { self.last(number, first)? },
            };
            // No chunk's plain size is below its stored one, so these are sure to fill the page if any are left out.
            let (records, shards) = (first..=through.index, Some(selection.listed()));
            let postings = span.first_postings(self.disk, records, shards, query.limit_bytes())?;
            let mut unread = &postings[..];
            // A posting has only its chunk's stored size, so it may take more than one read to fill the page.
            while !full && !unread.is_empty() {
                let (mut count, mut size) = (0, bytes.len() + saved_bytes);
                for of_record in unread.chunk_by(|left, right| left.row == right.row) {
                    count += of_record.len();
                    size += of_record.iter().map(|it| span.likely_plain_bytes(it.length)).sum::<usize>();
                    if size >= query.limit_bytes() || parts + count >= MAX_PARTS {
                        break;
                    }
                }
                span.read_chunks(self.disk, scratch, &unread[..count], |posting, chunk| {
                    if full && span.index(posting) > through.index {
                        return;
                    }
                    bytes.extend_from_slice(chunk.bytes);
                    (saved_bytes, parts) = (saved_bytes + chunk.saved_bytes(), parts + 1);
                    full = bytes.len() + saved_bytes >= query.limit_bytes() || parts >= MAX_PARTS;
                    if full {
                        through.index = span.index(posting);
                    }
                })?;
                unread = &unread[count..];
            }
            if full || query.max_bytes == 0 {
                break;
            }
        }
        self.page(through, selection, bytes, saved_bytes)
    }

    fn page(
        &mut self,
        through: SpanCursor,
        selection: &Selection,
        chunks: Vec<u8>,
        saved_bytes: usize,
    ) -> Result<Answer, ReadFault> {
        let header = self.header(through)?;
        let mut page = page_through(&header.stream_state, &header.open_reservations, selection);
        page.fragments.extend((!chunks.is_empty()).then(|| chunks.into()));
        page.saved_bytes = saved_bytes as u64;
        Ok(Answer::Page(page))
    }
}
