//! Reading what is left of one shard in one stream, on both sides of any lost records.

use sennit_wire::{Index, Position, Read, Seek, Selection, Shard, Stamp, Stream};

use super::failures::damaged;
use super::probe::{PageProbe, Probed};
use crate::ReadError;
use crate::machine::page::DecodedPage;
use crate::machine::{Entry, OpContext, Operation};

const PAGE_BYTES: u32 = 1 << 20;

/// The lost records that a [`Salvage`] goes past. It fails at any others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Passing {
    AnyLoss,
    /// Those whose loss an operator has accepted, or cannot accept in this region.
    FinalLosses,
}

/// Gives the intact entries above `after`, through `until`, in no order. It leaves out atomic ones.
pub struct Salvage {
    stream: Stream,
    shard: Shard,
    seek: Seek,
    until: Stamp,
    passing: Passing,
    probe: Option<PageProbe>,
    found: Vec<Entry>,
    has_progressed: bool,
}

impl Salvage {
    /// The stream must have reached `until`.
    pub fn new(stream: Stream, shard: Shard, after: Stamp, until: Stamp, passing: Passing) -> Self {
        let seek = Seek { after, ..Seek::default() };
        Self { stream, shard, seek, until, passing, probe: None, found: Vec::new(), has_progressed: false }
    }

    fn ask(&mut self, ctx: &mut OpContext, from: Index) {
        self.has_progressed |= from > self.seek.from;
        self.seek.from = from.max(self.seek.from);
        let call = self.probe.get_or_insert_with(|| PageProbe::new(ctx, self.stream)).call;
        ctx.read(call, |id| Read {
            id,
            stream: self.stream,
            selection: Selection::Only(vec![self.shard]),
            seek: self.seek,
            seen: Position::default(),
            need: self.until,
            max_bytes: PAGE_BYTES,
            window_bytes: 0,
            until: Stamp::MAX,
            is_tailing: true,
            keys: sennit_wire::KeyFilter::NONE,
        });
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<Option<Vec<Entry>>, ReadError> {
        if let Some(outage) = ctx.view.outage {
            return Err(outage.into());
        }
        let next = match self.probe.as_ref().map(|probe| probe.take(ctx)).transpose()? {
            None => 0,
            Some(None) => return Ok(None),
            Some(Some(Probed::Damaged(lost, is_final))) => match is_final || self.passing == Passing::AnyLoss
            {
                true => lost.last + 1,
                false => return Err(damaged(ctx, lost, None)),
            },
            Some(Some(Probed::Trimmed(last))) => last.position.index + 1,
            Some(Some(Probed::Page(page))) => {
                let DecodedPage { plain, .. } = DecodedPage::new(&page.fragments)?;
                let is_wanted = |it: &Entry| {
                    it.shards() == [self.shard] && self.seek.after < it.stamp && it.stamp <= self.until
                };
                self.found.extend(plain.into_iter().filter(is_wanted));
                if page.watermark() >= self.until {
                    return Ok(Some(std::mem::take(&mut self.found)));
                }
                page.next_after(self.seek.from)
            }
        };
        self.ask(ctx, next);
        Ok(None)
    }
}

impl Operation for Salvage {
    type Output = Result<Vec<Entry>, ReadError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).transpose()
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(ReadError::Unavailable(self.stream.lane))
    }

    fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progressed)
    }
}
