//! Opening a reader: checking its bookmark, and finding where it starts and ends.

use std::collections::{BTreeMap, VecDeque};

use std::time::Duration;

use sennit_wire::{
    Bookmark, Context, Lane, Layout, Outage, PerOrigin, Selection, Shard, Summary, Time, Trailing,
    shard_ranges,
};

use super::end::EndSearch;
use super::merge::Merge;
use super::{Reader, skip_admitted};
use crate::ReadError;
use crate::machine::{Desk, Errand, Follow, Session};

/// After this long, a reader begins without knowing its end, and goes on looking for it.
const END_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// After everything that was acknowledged or delivered in the region before it began. If a lane is not
    /// serving, the reader gives the entries that are known to be committed, and then fails with
    /// [`ReadError::EndUnknown`].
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
    /// Present while an end is wanted, and once it is found.
    search: Option<EndSearch>,
    began: Time,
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
            search: None,
            began: Time::default(),
        }
    }

    fn prepare(&mut self, layout: Layout) -> Result<(), ReadError> {
        let highest = *self.shards.last().ok_or(ReadError::NoShards)?;
        layout.check_entry(highest, &[])?;
        self.lanes = select(layout, &self.shards);
        let mut seen = self.session.context().seen;
        if let Start::Bookmark(bookmark) = &self.start {
            if bookmark.shards != shard_ranges(&self.shards) {
                return Err(ReadError::OtherShards);
            }
            let context =
                Context { cluster: bookmark.cluster, seen: bookmark.delivered, anchors: bookmark.anchors };
            self.follow = Some(Follow::new(&self.session, context));
            seen.merge(&bookmark.delivered);
        }
        let is_start = matches!(self.start, Start::End);
        self.search =
            (is_start || self.until == Until::End).then(|| EndSearch::new(&self.lanes, seen, is_start));
        Ok(())
    }

    fn step(&mut self, desk: &mut Desk) -> Result<Option<Reader>, ReadError> {
        if self.lanes.is_empty() {
            self.began = desk.now;
            self.prepare(desk.view.layout)?;
        }
        match desk.view.outage {
            // A stopped region still gives its history, though not its end.
            Some(Outage::Stopped) if !matches!(self.start, Start::End) => {}
            Some(outage) => return Err(outage.into()),
            None => {}
        }
        if !desk.view.history.is_verified() {
            return Ok(None);
        }
        if let Some(follow) = &mut self.follow {
            let Some(outcome) = follow.poll(desk) else { return Ok(None) };
            outcome.map_err(ReadError::Bookmark)?;
            self.follow = None;
            desk.cancel_all();
        }
        let Some(search) = &mut self.search else { return Ok(Some(self.build(desk, Summary::default()))) };
        if search.poll(desk, &self.lanes)? {
            let end = search.end;
            let mut reader = self.build(desk, end);
            reader.merge.end = (self.until == Until::End).then_some(end.clock);
            return Ok(Some(reader));
        }
        // Only a head can say where the end is, but any replica can give the history before it.
        let wait = END_TIMEOUT.min(desk.view.tuning.timeout / 2);
        if matches!(self.start, Start::End) || !desk.has_come(self.began + wait) {
            return Ok(None);
        }
        let end_search = Some(Box::new(search.restarted(&self.lanes)));
        Ok(Some(Reader {
            end_search,
            stalled_since: Some(self.began),
            ..self.build(desk, Summary::default())
        }))
    }

    fn build(&mut self, desk: &mut Desk, end: Summary) -> Reader {
        let (mut began, mut delivered) = (PerOrigin::default(), PerOrigin::default());
        let mut anchors = PerOrigin::default();
        match &self.start {
            Start::Beginning | Start::Oldest => {}
            Start::End => {
                skip_admitted(&mut began, &end.links);
                began[desk.view.origin] = end.clock;
            }
            Start::Bookmark(bookmark) => {
                (began, delivered, anchors) = (bookmark.began, bookmark.delivered, bookmark.anchors.0)
            }
        }
        let mut start = began;
        start.merge(&delivered);
        let desk = &mut desk.with_new_mailbox();
        let mut merge = Merge::new(desk, &self.lanes, start);
        merge.newest = end;
        Reader {
            mailbox: desk.mailbox,
            session: self.session.clone(),
            lanes: std::mem::take(&mut self.lanes),
            merge,
            ready: VecDeque::new(),
            anchors,
            bookmark: Bookmark {
                cluster: desk.view.cluster.id,
                shards: shard_ranges(&self.shards),
                delivered,
                began,
                anchors: Trailing(anchors),
            },
            is_seeking: matches!(self.start, Start::Oldest),
            end_search: None,
            following_since: None,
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
        let awaited = self.search.as_ref().map(|search| search.awaited(desk));
        Err(ReadError::Unavailable(awaited.unwrap_or(desk.view.layout.epoch_lane())))
    }
}
