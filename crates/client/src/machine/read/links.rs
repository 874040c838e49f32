//! Finding an entry's cross-links, which are in the header of the record that stamped it. If that
//! has become part of a bundle, they are in the admission before it.

use bytes::Bytes;
use sennit_wire::{
    Links, Page, Position, Read, ReadAnswer, Seek, Selection, Shard, Stamp, Stream, Wire, runs,
};

use super::{forbidden, trimmed};
use crate::ReadError;
use crate::machine::calls::CallId;
use crate::machine::{Desk, Errand};

/// Gives the newest epoch of each other origin that comes before an entry.
pub struct FindLinks {
    stamp: Stamp,
    cursor: Option<CallId>,
    /// A replica has answered that it has nothing so new.
    was_absent: bool,
}

impl FindLinks {
    pub fn new(stamp: Stamp) -> Self {
        Self { stamp, cursor: None, was_absent: false }
    }

    fn ask(&self, desk: &mut Desk, cursor: CallId) {
        let stream = Stream { lane: self.stamp.lane(), origin: self.stamp.origin() };
        let seek = Seek { after: self.stamp.just_before(), ..Seek::default() };
        let (selection, need) = (Selection::Only(vec![Shard::ADMISSIONS]), self.stamp);
        desk.read(cursor, |id| Read {
            id,
            stream,
            selection,
            seek,
            seen: Position::default(),
            need,
            max_bytes: 0,
            window_bytes: 0,
            is_tailing: true,
        });
    }
}

fn links_in(page: &Page, stamp: Stamp) -> Links {
    let admissions = page.chunks.iter().flat_map(|chunk| runs(chunk)).flatten().flat_map(|run| run.entries());
    let latest =
        admissions.flatten().filter(|it| it.stamp.epoch() <= stamp.epoch()).max_by_key(|it| it.stamp);
    latest
        .and_then(|it| Links::from_bytes(Bytes::copy_from_slice(it.data)).ok())
        .unwrap_or(page.through.links)
}

impl Errand for FindLinks {
    type Output = Result<Links, ReadError>;

    fn poll(&mut self, desk: &mut Desk) -> Option<Self::Output> {
        let (stamp, view) = (self.stamp, &desk.view);
        if stamp.lane() >= view.layout.epoch_lane() || view.has_pong && stamp.origin().0 >= view.origins {
            return Some(Err(ReadError::UnknownStamp(stamp)));
        }
        let Some(cursor) = self.cursor else {
            let cursor = *self.cursor.insert(desk.add_cursor(stamp.lane()));
            self.ask(desk, cursor);
            return None;
        };
        Some(match desk.take_read(cursor)? {
            ReadAnswer::Page(page) if page.trimmed_links.is_some() => Err(trimmed(desk, stamp.origin())),
            ReadAnswer::Page(page) if page.through.clock >= stamp => Ok(links_in(&page, stamp)),
            ReadAnswer::Page(_) => {
                self.was_absent = true;
                self.ask(desk, cursor);
                return None;
            }
            ReadAnswer::Trimmed(_) => Err(trimmed(desk, stamp.origin())),
            ReadAnswer::Damaged(damage) => Err(super::damaged(desk, damage, None)),
            ReadAnswer::RolledBack => Err(ReadError::RolledBack),
            ReadAnswer::Forbidden
            | ReadAnswer::Elsewhere
            | ReadAnswer::HeldBy(_)
            | ReadAnswer::Delayed
            | ReadAnswer::Queued => Err(forbidden(desk)),
        })
    }

    fn give_up(&mut self, _: &mut Desk) -> Self::Output {
        Err(match self.was_absent {
            true => ReadError::UnknownStamp(self.stamp),
            false => ReadError::Unavailable(self.stamp.lane()),
        })
    }
}
