//! Finding an entry's epoch vector, which is in the header of the record that stamped it. If that
//! has become part of a bundle, it is in the admission before it.

use sennit_wire::{
    EpochVector, Page, Position, Read, ReadAnswer, Seek, Selection, Shard, Stamp, Stream, Wire, chunks,
};

use super::failures::{forbidden, trimmed};
use crate::machine::calls::CallId;
use crate::machine::{Follow, OpContext, Operation};
use crate::{ContextError, ReadError};

/// Gives the newest epoch of each other origin that comes before an entry.
pub struct FindDeps {
    stamp: Stamp,
    /// While the client has yet to hear of the stamp's lane.
    follow: Option<Box<Follow>>,
    cursor: Option<CallId>,
    /// A replica has answered that it has nothing so new.
    was_absent: bool,
}

impl FindDeps {
    pub fn new(stamp: Stamp) -> Self {
        Self { stamp, follow: None, cursor: None, was_absent: false }
    }

    fn explain(&self, ctx: &OpContext, error: ContextError) -> ReadError {
        match error {
            ContextError::Outage(outage) => outage.into(),
            ContextError::Refused(refusal) => refusal.into(),
            ContextError::Unavailable => ReadError::Unavailable(ctx.view.layout.epoch_lane()),
            _ => ReadError::UnknownStamp(self.stamp),
        }
    }

    fn ask(&self, ctx: &mut OpContext, cursor: CallId) {
        let stream = Stream { lane: self.stamp.lane(), origin: self.stamp.origin() };
        let seek = Seek { after: self.stamp.just_before(), ..Seek::default() };
        let (selection, need) = (Selection::Only(vec![Shard::ADMISSIONS]), self.stamp);
        ctx.read(cursor, |id| Read {
            id,
            stream,
            selection,
            seek,
            seen: Position::default(),
            need,
            max_bytes: 0,
            window_bytes: 0,
            until: Stamp::MAX,
            is_tailing: true,
            keys: sennit_wire::KeyFilter::NONE,
        });
    }
}

fn deps_in(page: &Page, stamp: Stamp) -> EpochVector {
    let admissions = page
        .fragments
        .iter()
        .flat_map(|fragment| chunks(fragment))
        .flatten()
        .flat_map(|chunk| chunk.entries());
    let latest =
        admissions.flatten().filter(|it| it.stamp.epoch() <= stamp.epoch()).max_by_key(|it| it.stamp);
    latest.and_then(|it| EpochVector::from_bytes(it.admission().0).ok()).unwrap_or(page.through.deps)
}

impl Operation for FindDeps {
    type Output = Result<EpochVector, ReadError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.lockout() {
            return Some(Err(outage.into()));
        }
        let (stamp, view) = (self.stamp, &ctx.view);
        if stamp.lane() == view.layout.epoch_lane() || view.has_pong && stamp.origin().0 >= view.origins {
            return Some(Err(ReadError::UnknownStamp(stamp)));
        }
        if !view.may_have_lane(stamp.lane()) {
            let follow = self.follow.get_or_insert_with(|| Box::new(Follow::stamp(view.cluster.id, stamp)));
            if let Err(error) = follow.poll(ctx)? {
                return Some(Err(self.explain(ctx, error)));
            }
        }
        self.follow = None;
        let Some(cursor) = self.cursor else {
            let cursor = *self.cursor.insert(ctx.add_cursor(stamp.lane()));
            self.ask(ctx, cursor);
            return None;
        };
        Some(match ctx.take_read(cursor)? {
            ReadAnswer::Page(page) if page.trimmed_deps.is_some() => Err(trimmed(ctx, stamp.origin())),
            ReadAnswer::Page(page) if page.through.clock >= stamp => Ok(deps_in(&page, stamp)),
            ReadAnswer::Page(_) => {
                self.was_absent = true;
                self.ask(ctx, cursor);
                return None;
            }
            ReadAnswer::Trimmed(_) => Err(trimmed(ctx, stamp.origin())),
            ReadAnswer::Damaged { loss, .. } => Err(super::failures::damaged(ctx, loss, None)),
            ReadAnswer::RolledBack => Err(ReadError::RolledBack),
            ReadAnswer::Forbidden
            | ReadAnswer::Elsewhere
            | ReadAnswer::HeldBy(_)
            | ReadAnswer::Delayed
            | ReadAnswer::Queued
            | ReadAnswer::Nearer => Err(forbidden(ctx)),
        })
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        if let Some(follow) = &mut self.follow {
            follow.timeout_error(ctx).map_err(|error| self.explain(ctx, error))?;
        }
        Err(match self.was_absent {
            true => ReadError::UnknownStamp(self.stamp),
            false => ReadError::Unavailable(self.stamp.lane()),
        })
    }
}
