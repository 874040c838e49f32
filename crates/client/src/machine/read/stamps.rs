//! A glance at the stamps in a short stretch of a stream, from which a search makes its guess.

use sennit_wire::{Position, Read, ReadAnswer, Seek, Selection, Shard, Stamp, Stream, chunks};

use crate::ReadError;
use crate::machine::calls::CallId;
use crate::machine::{OpContext, Operation};

const PAGE_BYTES: u32 = 1 << 20;

/// Gives the stamps of some shards' entries above `after`, through `until`, in no order. It reads only one page, and
/// ignores trims and losses, so any of them may be missing.
pub struct SampleStamps {
    stream: Stream,
    shards: Vec<Shard>,
    after: Stamp,
    until: Stamp,
    max_bytes: u32,
    cursor: Option<CallId>,
}

impl SampleStamps {
    /// The shards must ascend, and `until` must not be beyond the region's end.
    pub fn new(stream: Stream, shards: Vec<Shard>, after: Stamp, until: Stamp) -> Self {
        Self { stream, shards, after, until, max_bytes: PAGE_BYTES, cursor: None }
    }

    /// Has it read only the first record that has any entries.
    pub fn in_one_record(self) -> Self {
        Self { max_bytes: 1, ..self }
    }

    fn ask(&self, ctx: &mut OpContext, cursor: CallId) {
        ctx.read(cursor, |id| Read {
            id,
            stream: self.stream,
            selection: Selection::Only(self.shards.clone()),
            seek: Seek { after: self.after, ..Seek::default() },
            seen: Position::default(),
            need: Stamp::ZERO,
            max_bytes: self.max_bytes,
            window_bytes: 0,
            until: self.until,
            is_tailing: true,
            keys: sennit_wire::KeyFilter::NONE,
        });
    }
}

impl Operation for SampleStamps {
    type Output = Result<Vec<Stamp>, ReadError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.outage {
            return Some(Err(outage.into()));
        }
        let Some(cursor) = self.cursor else {
            let cursor = *self.cursor.insert(ctx.add_cursor(self.stream.lane));
            self.ask(ctx, cursor);
            return None;
        };
        let ReadAnswer::Page(page) = ctx.take_read(cursor)? else { return Some(Ok(Vec::new())) };
        let all = page.fragments.iter().flat_map(|fragment| chunks(fragment)).flatten();
        let selected = all.filter(|chunk| self.shards.binary_search(&chunk.shard).is_ok());
        let stamps = selected.flat_map(|chunk| chunk.entries().flatten()).map(|entry| entry.stamp);
        Some(Ok(stamps.filter(|stamp| self.after < *stamp && *stamp <= self.until).collect()))
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(ReadError::Unavailable(self.stream.lane))
    }
}
