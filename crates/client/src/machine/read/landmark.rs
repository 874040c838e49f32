//! Finding where one of a lane's records stands in the region's order.

use sennit_wire::{
    EpochVector, Index, Lane, Page, Position, Read, ReadAnswer, Seek, Selection, Shard, Stamp, Stream,
    StreamState, Wire, chunks,
};

use super::failures::{damaged, forbidden, trimmed};
use crate::ReadError;
use crate::machine::calls::CallId;
use crate::machine::{OpContext, Operation};

/// A local record, or the bundle that it is in.
pub struct Landmark {
    pub through: StreamState,
    /// Ascending. Each has the stamp at which its epoch began.
    pub admissions: Vec<(Stamp, EpochVector)>,
}

/// Gives the first record that reaches a seek, and waits for one if need be.
pub struct FindLandmark {
    lane: Lane,
    seek: Seek,
    /// A stamp that the lane's clock has reached, and that the clock of the record before has not.
    reached: Stamp,
    cursor: Option<CallId>,
}

impl FindLandmark {
    pub fn at_index(lane: Lane, from: Index, reached: Stamp) -> Self {
        Self { lane, seek: Seek { from, ..Seek::default() }, reached, cursor: None }
    }

    pub fn reaching(lane: Lane, reached: Stamp) -> Self {
        Self { lane, seek: Seek { after: reached.just_before(), ..Seek::default() }, reached, cursor: None }
    }

    fn ask(&self, ctx: &mut OpContext, cursor: CallId) {
        let (stream, seek, need) =
            (Stream { lane: self.lane, origin: ctx.view.origin }, self.seek, self.reached);
        let (selection, seen) = (Selection::Only(vec![Shard::ADMISSIONS]), Position::default());
        ctx.read(cursor, |id| Read {
            id,
            stream,
            selection,
            seek,
            seen,
            need,
            max_bytes: 0,
            window_bytes: 0,
            until: Stamp::MAX,
            is_tailing: true,
            keys: sennit_wire::KeyFilter::NONE,
        });
    }
}

fn landmark(page: &Page) -> Result<Landmark, ReadError> {
    let mut admissions = Vec::new();
    for chunk in page.fragments.iter().flat_map(|fragment| chunks(fragment)) {
        for entry in chunk?.entries() {
            let entry = entry?;
            admissions.push((entry.stamp, EpochVector::from_bytes(entry.admission().0)?));
        }
    }
    admissions.sort_by_key(|(stamp, _)| *stamp);
    Ok(Landmark { through: page.through, admissions })
}

impl Operation for FindLandmark {
    type Output = Result<Landmark, ReadError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.lockout() {
            return Some(Err(outage.into()));
        }
        let Some(cursor) = self.cursor else {
            let cursor = *self.cursor.insert(ctx.add_cursor(self.lane));
            self.ask(ctx, cursor);
            return None;
        };
        Some(match ctx.take_read(cursor)? {
            ReadAnswer::Page(page) if page.trimmed_deps.is_some() => Err(trimmed(ctx, ctx.view.origin)),
            ReadAnswer::Page(page) if self.seek.is_reached_by(&page.through) => landmark(&page),
            ReadAnswer::Page(_) => {
                self.ask(ctx, cursor);
                return None;
            }
            ReadAnswer::Damaged { loss, .. } => Err(damaged(ctx, loss, None)),
            ReadAnswer::RolledBack => Err(ReadError::RolledBack),
            _ => Err(forbidden(ctx)),
        })
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(ReadError::Unavailable(self.lane))
    }
}
