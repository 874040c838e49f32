//! Opening a reader: checking its bookmark, and finding where it starts and ends.

use std::collections::{BTreeMap, VecDeque};

use sennit_wire::{
    Bookmark, Context, Lane, Layout, PerOrigin, Selection, Shard, Stamp, Summary, Time, shard_ranges,
};

use super::frontier::Frontier;
use super::merge::Merge;
use super::{Reader, keep_newer, skip_admitted};
use crate::ReadError;
use crate::machine::calls::CallId;
use crate::machine::follow::admits;
use crate::machine::view::SHORT_WAIT;
use crate::machine::{Desk, Errand, Follow, Session};

/// Where a reader begins.
#[derive(Clone, Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "it is made once for a read, and a box would be in every caller's way"
)]
pub enum Start {
    /// With the first entry that the shards ever had. The read fails with [`ReadError::Trimmed`] if
    /// retention has dropped any of them. Use this to rebuild state.
    Beginning,
    /// With the oldest entries that retention has left, without saying whether there were earlier ones.
    Oldest,
    /// After everything acknowledged or delivered before the read was asked for, and before
    /// anything appended once it is open.
    End,
    /// Just after the last entry that an earlier reader of the same shards got, in any region.
    Bookmark(Bookmark),
}

/// Where a reader stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Until {
    /// After everything that was acknowledged or delivered in the region before it began.
    End,
    Forever,
}

pub struct OpenReader {
    session: Session,
    shards: Vec<Shard>,
    start: Start,
    until: Until,
    /// Empty until the first poll.
    lanes: Vec<(Lane, Selection)>,
    follow: Option<Follow>,
    /// What the session had seen when the search for the end began.
    seen: PerOrigin<Stamp>,
    /// The lanes that have yet to give a good enough answer, and the call to each that is out.
    unanswered: BTreeMap<Lane, Option<CallId>>,
    /// Each lane's clock, as it last answered.
    clocks: BTreeMap<Lane, Stamp>,
    /// Present while an end is wanted and the region's newest admission is not yet known.
    frontier: Option<Frontier>,
    end: Summary,
    /// The end is found, and it remains to bring every lane up to it.
    is_end_fixed: bool,
    rounds: u32,
    ask_at: Time,
}

/// Groups ascending shards by lane.
fn select(layout: Layout, shards: &[Shard]) -> Vec<(Lane, Selection)> {
    let mut lanes = BTreeMap::<Lane, Vec<Shard>>::new();
    shards.iter().for_each(|shard| lanes.entry(layout.lane_of(*shard)).or_default().push(*shard));
    let selection = |lane, shards: Vec<Shard>| match shards.len() == layout.shards_of(lane).count() {
        true => Selection::All,
        false => Selection::Only(shards),
    };
    lanes.into_iter().map(|(lane, shards)| (lane, selection(lane, shards))).collect()
}

impl OpenReader {
    /// The shards may be in any order.
    pub fn new(session: &Session, mut shards: Vec<Shard>, start: Start, until: Until) -> Self {
        shards.sort_unstable();
        shards.dedup();
        Self {
            session: session.clone(),
            shards,
            start,
            until,
            lanes: Vec::new(),
            follow: None,
            seen: PerOrigin::default(),
            unanswered: BTreeMap::new(),
            clocks: BTreeMap::new(),
            frontier: None,
            end: Summary::default(),
            is_end_fixed: false,
            rounds: 0,
            ask_at: Time::default(),
        }
    }

    fn prepare(&mut self, layout: Layout) -> Result<(), ReadError> {
        let highest = *self.shards.last().ok_or(ReadError::NoShards)?;
        layout.check_entry(highest, &[])?;
        self.lanes = select(layout, &self.shards);
        self.seen = self.session.context().seen;
        if let Start::Bookmark(bookmark) = &self.start {
            if bookmark.shards != shard_ranges(&self.shards) {
                return Err(ReadError::OtherShards);
            }
            let context = Context { cluster: bookmark.cluster, seen: bookmark.delivered };
            self.follow = Some(Follow::new(&self.session, context));
            self.seen.merge(&bookmark.delivered);
        }
        if self.until == Until::End || matches!(self.start, Start::End) {
            self.unanswered = self.lanes.iter().map(|(lane, _)| (*lane, None)).collect();
            self.frontier = Some(Frontier::default());
        }
        Ok(())
    }

    /// Returns whether every lane that is being asked has answered.
    fn ask_ends(&mut self, desk: &mut Desk) -> Result<bool, ReadError> {
        for (lane, selection) in &self.lanes {
            let Some(call) = self.unanswered.get_mut(lane) else { continue };
            let call = *call.get_or_insert_with(|| desk.ask_end(*lane, selection.clone()));
            let Some(summary) = desk.take_end(call).transpose()? else { continue };
            self.unanswered.remove(lane);
            self.clocks.insert(*lane, summary.clock);
            if !self.is_end_fixed {
                keep_newer(&mut self.end, &summary);
            }
        }
        if let Some(frontier) = &mut self.frontier {
            // A client learns how many regions there are from the routes, and so before any lane answers.
            if frontier.poll(desk, &mut self.end)? && self.unanswered.is_empty() {
                self.frontier = None;
            }
        }
        Ok(self.unanswered.is_empty() && self.frontier.is_none())
    }

    /// Returns whether the end is settled. If a round of answers will not do, it floors the lanes
    /// that lag and asks them again.
    fn find_end(&mut self, desk: &mut Desk) -> Result<bool, ReadError> {
        if !desk.has_come(self.ask_at) || !self.ask_ends(desk)? {
            return Ok(false);
        }
        // The session may know of an admission that none of these lanes has adopted yet.
        let here = desk.view.origin;
        self.is_end_fixed =
            self.seen.iter().all(|(origin, stamp)| origin == here || admits(&self.end.links, stamp));
        let floor = match self.start {
            _ if !self.is_end_fixed => desk.view.after,
            // A lane left behind the start could stamp a later append before it.
            Start::End => self.end.clock,
            _ => Stamp::ZERO,
        };
        for (lane, _) in self.clocks.iter().filter(|(_, clock)| **clock < floor) {
            desk.view.floor(desk.now, *lane, floor, floor);
            self.unanswered.insert(*lane, None);
        }
        if self.unanswered.is_empty() {
            return Ok(true);
        }
        self.ask_at = desk.now + desk.view.backoff(SHORT_WAIT / 4, self.rounds.min(6));
        self.rounds += 1;
        desk.wake_at(self.ask_at);
        Ok(false)
    }

    fn step(&mut self, desk: &mut Desk) -> Result<Option<Reader>, ReadError> {
        if self.lanes.is_empty() {
            self.prepare(desk.view.layout)?;
        }
        if let Some(follow) = &mut self.follow {
            let Some(outcome) = follow.poll(desk) else { return Ok(None) };
            outcome.map_err(ReadError::Bookmark)?;
            self.follow = None;
            desk.cancel_all();
        }
        Ok(self.find_end(desk)?.then(|| self.build(desk)))
    }

    fn build(&mut self, desk: &mut Desk) -> Reader {
        let (mut began, mut delivered) = (PerOrigin::default(), PerOrigin::default());
        match &self.start {
            Start::Beginning | Start::Oldest => {}
            Start::End => {
                skip_admitted(&mut began, &self.end.links);
                began[desk.view.origin] = self.end.clock;
            }
            Start::Bookmark(bookmark) => (began, delivered) = (bookmark.began, bookmark.delivered),
        }
        let mut start = began;
        start.merge(&delivered);
        let desk = &mut desk.with_new_mailbox();
        let mut merge = Merge::new(desk, &self.lanes, start);
        (merge.newest, merge.end) = (self.end, (self.until == Until::End).then_some(self.end.clock));
        Reader {
            mailbox: desk.mailbox,
            session: self.session.clone(),
            lanes: std::mem::take(&mut self.lanes),
            merge,
            ready: VecDeque::new(),
            bookmark: Bookmark {
                cluster: desk.view.cluster.id,
                shards: shard_ranges(&self.shards),
                delivered,
                began,
            },
            is_seeking: matches!(self.start, Start::Oldest),
            stop: None,
            ending: None,
            stalled_since: None,
        }
    }
}

impl Errand for OpenReader {
    type Output = Result<Reader, ReadError>;

    fn poll(&mut self, desk: &mut Desk) -> Option<Self::Output> {
        self.step(desk).transpose()
    }

    fn give_up(&mut self, desk: &mut Desk) -> Self::Output {
        if let Some(follow) = &mut self.follow {
            follow.give_up(desk).map_err(ReadError::Bookmark)?;
        }
        let silent = self.unanswered.keys().next().copied();
        Err(ReadError::Unavailable(silent.unwrap_or(desk.view.layout.epoch_lane())))
    }
}
