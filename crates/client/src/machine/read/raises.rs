//! How a reader gets past the raises of its topics (K4).
//!
//! It takes on the new shards before it merges any page from after a fence. And its bookmark moves past each raise even if no
//! entry follows, since guards and groups wait for that.

use std::task::{Poll, ready};

use sennit_wire::{Anchor, Bookmark, Raise, Stamp};

use super::cursor::Cursor;
use super::merge::Stop;
use super::pass::Pass;
use crate::machine::view::View;

#[derive(Default)]
pub struct Raises {
    /// That of the client's topics, when the reader last looked at them.
    revision: u64,
    /// Those before which it may have entries left to merge.
    ahead: Vec<Raise>,
    /// The next merge is to look at those.
    pub has_news: bool,
    /// The others.
    passed: Vec<Passed>,
    /// How many of those a group's member has heard of.
    reported: usize,
}

/// A raise before which the reader has merged everything.
struct Passed {
    raise: Raise,
    /// A record from after it.
    anchor: Anchor,
    /// The last entry that had then been merged, if the caller had yet to take it.
    last_merged: Option<Stamp>,
}

impl Raises {
    /// Moves it past each raise before which the caller has taken every entry. Entries that were merged and then dropped
    /// have not been taken.
    pub fn move_past(&self, bookmark: &mut Bookmark) {
        for &Passed { raise: raise @ Raise { origin, .. }, anchor, last_merged } in &self.passed {
            let place = |origin| bookmark.began[origin].max(bookmark.delivered[origin]);
            let has_taken_all = last_merged.is_none_or(|last| place(last.origin()) >= last);
            if has_taken_all && place(origin) < raise.boundary() {
                (bookmark.began[origin], bookmark.anchors.0[origin]) = (raise.boundary(), anchor);
            }
        }
    }
}

impl Pass {
    /// Returns whether its scope has grown.
    pub(super) fn learn_of_raises(&mut self, view: &View) -> Poll<bool> {
        let Raises { revision, ahead, has_news, passed, .. } = &mut self.raises;
        if *revision == view.topics.revision {
            return Poll::Ready(false);
        }
        let has_grown = ready!(self.scope.grow(view));
        (*revision, *ahead) = (view.topics.revision, self.scope.raises(view));
        let place = self.bookmark.lowest_place();
        ahead.retain(|raise| {
            place[raise.origin] < raise.boundary() && passed.iter().all(|it| it.raise != *raise)
        });
        *has_news = !ahead.is_empty();
        Poll::Ready(has_grown)
    }

    /// After a merge: notes the raises that it has passed, and has a follower's cursors fetch as far as the others.
    pub(super) fn pass_raises(&mut self) {
        if self.raises.ahead.is_empty()
            || !matches!(self.stop, None | Some(Stop::Finished))
            || self.lead.is_some()
        {
            return;
        }
        let is_follower = self.is_follower();
        for raise in std::mem::take(&mut self.raises.ahead) {
            let (origin, boundary) = (raise.origin, raise.boundary());
            let mut cursors = Vec::from_iter(self.merge.cursors().filter(|it| it.stream.origin == origin));
            let is_past = |it: &Cursor| {
                it.watermark >= boundary && it.buffer.front().is_none_or(|next| next > boundary)
            };
            if !cursors.is_empty() && cursors.iter().all(|it| is_past(it)) {
                // A later record of the same lane still vouches for the last entry.
                let cursor = cursors
                    .iter()
                    .find(|it| it.stream.lane == self.anchors[origin].lane)
                    .unwrap_or(&cursors[0]);
                let anchor = if cursor.has_answered { cursor.anchor() } else { self.anchors[origin] };
                let last_merged = self.ready.back().map(|entry| entry.stamp);
                self.raises.passed.push(Passed { raise, anchor, last_merged });
                continue;
            } else if is_follower {
                cursors.iter_mut().for_each(|cursor| cursor.need = cursor.need.max(boundary));
            }
            self.raises.ahead.push(raise);
        }
    }

    /// Its bookmark, once each time that this has moved past a raise.
    pub(crate) fn take_place_after_raise(&mut self) -> Option<Bookmark> {
        if self.raises.reported == self.raises.passed.len() || !self.ready.is_empty() {
            return None;
        }
        self.raises.reported = self.raises.passed.len();
        Some(self.bookmark())
    }
}
