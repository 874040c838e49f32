//! Opening a reader: checking its bookmark, and finding where it starts and ends.

use std::str::FromStr;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use sennit_wire::{
    Bookmark, BookmarkPart, Context, Lane, Malformed, Outage, PerOrigin, Selection, ShardSet, Splits, Stamp,
    StreamState, Time,
};

use super::cutoffs::FindCutoffs;
use super::deps::FindDeps;
use super::end::EndSearch;
use super::holes::Holes;
use super::pass::{Pass, Until};
use super::place::{place_of, skip_admitted};
use super::scope::Scope;
use super::seek::{LastSearch, StartSearch, TimeSearch};
use crate::machine::view::View;
use crate::machine::{Follow, OpContext, Operation, SessionState};
use crate::{ContextError, ReadError};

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
    /// retention or a trim has dropped any of them. Use this to rebuild state.
    Beginning,
    /// With the oldest entries that are left on each shard, without saying whether there were earlier ones. In a region
    /// that was added or restored, the read fails with [`ReadError::Holes`] if later ones may be missing too.
    Oldest,
    /// Like [`Self::Oldest`], but it gives what is left even then. Use this to salvage entries.
    Remains,
    /// After everything acknowledged or delivered before the read was asked for, and before
    /// anything appended once it is open.
    End,
    /// Just after the last entry that an earlier reader of the same shards got, in any region.
    Bookmark(Bookmark),
    /// With the entry that has this stamp. The read leaves out only what came before that entry in its own
    /// region's order, so it gives the same entries in every region. The entry need not be on the shards.
    Stamp(Stamp),
    /// With each region's first entry whose [time](crate::Entry::time) is no earlier than this, even if that has yet to be
    /// written or to arrive. If the time has passed, a slow clock hides nothing that this region appends later. The read fails with [`ReadError::Trimmed`] if such entries may be gone.
    Time(SystemTime),
    /// With the last so many entries before [`Self::End`], or with all if there are fewer. The read fails with
    /// [`ReadError::Trimmed`] if some of them are gone.
    Last(u64),
    /// With the entry that has this [offset](crate::Session::offsets) in this region, or from the beginning if it is 0. It is for
    /// [`Session::read`](crate::Session::read) alone.
    Offset(u64),
}

impl Start {
    /// Whether it is [`Self::Oldest`] or [`Self::Remains`], whose place a reader finds only as it reads.
    pub fn is_oldest(&self) -> bool {
        matches!(self, Self::Oldest | Self::Remains)
    }

    /// The same, or the bookmark of such a reader that had yet to find its place.
    pub(crate) fn finds_oldest(&self) -> bool {
        match self {
            Self::Bookmark(bookmark) => bookmark.is_from_oldest && bookmark.delivered == PerOrigin::default(),
            start => start.is_oldest(),
        }
    }

    /// The time before which its reader would pass over entries that have yet to come.
    pub(crate) fn time(&self) -> Option<SystemTime> {
        match self {
            Self::Time(time) => Some(*time),
            Self::Bookmark(Bookmark { from_ms: ms @ 1.., .. }) => {
                SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(*ms))
            }
            _ => None,
        }
    }
}

/// `beginning`, `oldest`, `remains`, `end`, a bookmark, a stamp, a date, a time in RFC 3339, or an age such as `10m ago`.
impl FromStr for Start {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let complaint = "a start is 'beginning', 'oldest', 'remains', 'end', an undamaged bookmark, a stamp \
                         such as 41.1250.3.0, or a time such as 2027-01-31T09:30:00Z or '10m ago'";
        match text {
            "beginning" => Ok(Self::Beginning),
            "oldest" => Ok(Self::Oldest),
            "remains" => Ok(Self::Remains),
            "end" => Ok(Self::End),
            _ => (text.parse().ok().map(Self::Bookmark))
                .or_else(|| text.parse().ok().map(Self::Stamp))
                .or_else(|| parse_time(text).map(Self::Time))
                .ok_or(Malformed(complaint)),
        }
    }
}

/// A time without an offset is in UTC, and a date alone is its midnight there.
fn parse_time(text: &str) -> Option<SystemTime> {
    if let Some(age) = text.strip_suffix("ago") {
        return SystemTime::now().checked_sub(sennit_wire::parse_duration(age.trim()).ok()?);
    }
    if text.len() == "2027-01-31".len() {
        return humantime::parse_rfc3339(&format!("{text}T00:00:00Z")).ok();
    }
    let (local, offset) = text.split_at_checked(text.len().checked_sub("+00:00".len())?)?;
    let &[sign @ (b'+' | b'-'), _, _, b':', _, _] = offset.as_bytes() else {
        return parse_utc(text.strip_suffix('Z').unwrap_or(text));
    };
    let part =
        |digits: &str, limit| digits.parse::<u64>().ok().filter(|it| *it < limit && !digits.contains('+'));
    let (hours, minutes) = (part(&offset[1..3], 24)?, part(&offset[4..], 60)?);
    let (local, offset) = (parse_utc(local)?, Duration::from_secs(60 * (60 * hours + minutes)));
    if sign == b'+' { local.checked_sub(offset) } else { local.checked_add(offset) }
}

/// A time with no zone. The seconds may be left out.
fn parse_utc(text: &str) -> Option<SystemTime> {
    // The library passes over some of what follows the seconds.
    let clock = text.get("2027-01-31T".len()..)?;
    if !clock.bytes().all(|it| matches!(it, b'0'..=b'9' | b':' | b'.')) {
        return None;
    }
    let seconds = if text.len() == "2027-01-31T09:30".len() { ":00" } else { "" };
    humantime::parse_rfc3339_weak(&format!("{text}{seconds}")).ok()
}

pub struct OpenPass {
    session: SessionState,
    scope: Scope,
    start: Start,
    until: Until,
    /// Empty until the first poll.
    lanes: Vec<(Lane, Selection)>,
    /// The number of origins that the lanes were chosen for, or zero if the scope has grown since.
    origins: u8,
    /// The same for splits.
    splits: Splits,
    /// The reader's first bookmark, as far as it is known.
    place: Bookmark,
    follow: Option<Follow>,
    find_deps: Option<FindDeps>,
    /// Present while an end is wanted, and once it is found.
    search: Option<EndSearch>,
    /// It follows the search for the end.
    start_search: Option<StartSearch>,
    has_progressed: bool,
    began: Time,
}

impl OpenPass {
    /// The shards may be in any order.
    pub fn new(session: &SessionState, shards: Vec<impl Into<ShardSet>>, start: Start, until: Until) -> Self {
        let scope = Scope(shards.into_iter().map(Into::into).collect(), sennit_wire::KeyFilter::NONE);
        let beginning = BookmarkPart { shards: scope.ranges(), ..BookmarkPart::default() };
        Self {
            session: session.clone(),
            place: Bookmark::new(session.context().cluster, beginning),
            scope,
            start,
            until,
            lanes: Vec::new(),
            origins: 0,
            splits: Splits::default(),
            follow: None,
            find_deps: None,
            search: None,
            start_search: None,
            has_progressed: false,
            began: Time::default(),
        }
    }

    pub fn only(mut self, keys: sennit_wire::KeyFilter) -> Self {
        self.scope.1 = keys;
        self
    }

    fn starts_from_end(&self) -> bool {
        matches!(self.start, Start::End | Start::Time(_) | Start::Last(_))
    }

    fn prepare(&mut self, view: &View) -> Result<(), ReadError> {
        (self.lanes, self.origins) = (self.scope.lanes(view)?, view.origins);
        self.splits = view.layout.splits().clone();
        self.follow = match &self.start {
            Start::Bookmark(bookmark) => {
                let adopted = self.scope.adopt(view, bookmark)?;
                if !self.start.finds_oldest() {
                    self.place = Bookmark { is_from_oldest: false, ..adopted };
                }
                Some(Follow::bookmark(&self.session, bookmark))
            }
            Start::Offset(_) => return Err(ReadError::MisplacedOffset),
            Start::Stamp(stamp) if stamp.tick() == 0 => return Err(ReadError::UnknownStamp(*stamp)),
            Start::Stamp(stamp) => {
                let mut seen = PerOrigin::default();
                seen[stamp.origin()] = *stamp;
                self.find_deps = Some(FindDeps::new(*stamp));
                Some(Follow::new(&self.session, Context { seen, ..self.place.context() }))
            }
            _ => None,
        };
        let mut seen = self.session.context().seen;
        self.follow.iter().for_each(|follow| seen.merge(&follow.context.seen));
        let is_start = self.starts_from_end();
        self.search =
            (is_start || self.until == Until::End).then(|| EndSearch::new(&self.lanes, seen, is_start));
        Ok(())
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<Option<Pass>, ReadError> {
        let Poll::Ready(has_grown) = self.scope.grow(ctx.view) else {
            return ctx.view.outage.map_or(Ok(None), |it| Err(it.into()));
        };
        if self.scope.unsettle_keys(ctx.view.origins) || has_grown {
            (self.place.shards, self.origins) = (self.scope.ranges(), 0);
        }
        if self.lanes.is_empty() {
            self.began = ctx.now;
            self.prepare(ctx.view)?;
        }
        match ctx.view.outage {
            // A stopped region still gives its history, though not its end.
            Some(Outage::Stopped) if !self.starts_from_end() => {}
            Some(outage) => return Err(outage.into()),
            None => {}
        }
        if !ctx.view.history.is_verified() {
            return Ok(None);
        }
        // A topic may have more shards in a region that the client has only now heard of.
        let has_more = ctx.view.origins > self.origins && self.scope.lanes(ctx.view)? != self.lanes;
        if has_more || self.scope.has_split(ctx.view, &self.splits, &self.lanes) {
            ctx.cancel_all();
            self.start_search = None;
            self.prepare(ctx.view)?;
        }
        if let Some(follow) = &mut self.follow {
            let Some(outcome) = follow.poll(ctx) else { return Ok(None) };
            outcome.map_err(|error| self.explain(error))?;
            self.follow = None;
            ctx.cancel_all();
        }
        if let (Some(find), Start::Stamp(stamp)) = (&mut self.find_deps, &self.start) {
            let Some(deps) = find.poll(ctx).transpose()? else { return Ok(None) };
            skip_admitted(&mut self.place.began, &deps);
            (self.place.began[stamp.origin()], self.find_deps) = (stamp.just_before(), None);
        }
        let Some(search) = &mut self.search else { return self.build(ctx).map(Some) };
        if self.start_search.is_some() || search.poll(ctx, &self.lanes)? {
            let end = search.end;
            if self.starts_from_end() {
                let Some(start) = self.find_start(ctx, end)? else { return Ok(None) };
                self.place.began = start;
            }
            let mut reader = self.build(ctx)?;
            reader.merge.newest = end;
            if let Some(search) = self.search.as_ref().filter(|_| self.until == Until::End) {
                reader.merge.end_at(end.clock, end.deps, |lane| search.goal(lane));
            }
            return Ok(Some(reader));
        }
        // Only a head can say where the end is, but any replica can give the history before it.
        let end_search = Some(Box::new(search.restarted(&self.lanes)));
        let wait = END_TIMEOUT.min(ctx.view.tuning.timeout / 2);
        if self.starts_from_end() || !ctx.has_come(self.began + wait) {
            return Ok(None);
        }
        let mut reader = self.build(ctx)?;
        (reader.end_search, reader.stalled_since) = (end_search, Some(self.began));
        Ok(Some(reader))
    }

    fn find_start(
        &mut self,
        ctx: &mut OpContext,
        end: StreamState,
    ) -> Result<Option<PerOrigin<Stamp>>, ReadError> {
        let search = match (&mut self.start_search, &self.start) {
            (Some(search), _) => search,
            (none, Start::Time(time)) => {
                let time_ms = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
                let time_ms = time_ms.try_into().unwrap_or(u64::MAX);
                self.place.from_ms = time_ms;
                if ctx.view.wall_ms.is_some_and(|now_ms| time_ms <= now_ms) {
                    // Another region can have admitted no later epoch yet.
                    self.place.opened_at =
                        Stamp::new(end.closed, end.clock.tick().max(1), end.clock.lane(), ctx.view.origin);
                }
                none.insert(StartSearch::Time(Box::new(TimeSearch::new(ctx, &self.lanes, &end, time_ms))))
            }
            (none, &Start::Last(count @ 1..)) => {
                let (scope, place, lane) = (self.scope.clone(), self.place.clone(), self.lanes[0].0);
                none.insert(StartSearch::Last(Box::new(LastSearch::new(ctx, scope, place, lane, end, count))))
            }
            _ => return Ok(Some(place_of(&end, ctx.view.origin))),
        };
        search.poll(ctx, &mut self.has_progressed)
    }

    fn build(&mut self, ctx: &mut OpContext) -> Result<Pass, ReadError> {
        let (session, scope, place) = (self.session.clone(), self.scope.clone(), self.place.clone());
        let mut reader = Pass::new(&mut ctx.with_new_mailbox(), session, scope, place, self.until)?;
        let is_seeking = self.start.finds_oldest();
        if is_seeking || !matches!(self.start, Start::Bookmark(_)) {
            reader.anchor_start(ctx.view);
        }
        (reader.is_seeking, reader.find_cutoffs) = (is_seeking, is_seeking.then(FindCutoffs::default));
        reader.is_from_oldest = is_seeking;
        reader.holes = (is_seeking && !matches!(self.start, Start::Remains)).then(Holes::default);
        Ok(reader)
    }

    fn explain(&self, error: ContextError) -> ReadError {
        match (&self.start, error) {
            (Start::Stamp(stamp), ContextError::Forged(_)) => ReadError::UnknownStamp(*stamp),
            (_, error) => ReadError::Bookmark(error),
        }
    }
}

impl Operation for OpenPass {
    type Output = Result<Pass, ReadError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).transpose()
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        if let Some(follow) = &mut self.follow {
            follow.timeout_error(ctx).map_err(ReadError::Bookmark)?;
        }
        if let Some(find) = &mut self.find_deps {
            find.timeout_error(ctx)?;
        }
        let awaited = match &self.start_search {
            Some(search) => search.awaited(),
            None => self.search.as_ref().map(|search| search.awaited(ctx)),
        };
        Err(ReadError::Unavailable(awaited.unwrap_or(ctx.view.layout.epoch_lane())))
    }

    fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progressed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_may_have_an_offset_or_be_an_age() {
        let noon = parse_time("2027-01-31T12:00:00Z").unwrap();
        for text in ["2027-01-31 12:00:00", "2027-01-31T14:30:00+02:30", "2027-01-31T07:00:00.000-05:00"] {
            assert_eq!(parse_time(text), Some(noon), "{text}");
        }
        for text in ["2027-01-31 12:00", "2027-01-31T12:00Z", "2027-01-31T14:00+02:00"] {
            assert_eq!(parse_time(text), Some(noon), "{text}");
        }
        assert_eq!(parse_time("2027-01-31"), Some(noon - Duration::from_secs(12 * 3600)));
        assert!(parse_time("10m ago").unwrap().elapsed().unwrap() >= Duration::from_secs(600));
        for text in ["", "ago", "noon", "2027-02-31", "2027-01-31T12:00:00+0é:0", "41.1250.3", "b1.damaged"]
        {
            assert!(text.parse::<Start>().is_err(), "{text}");
        }
        for zone in ["Z+2", "+2", "+02", "+0200", "Z+02:00", "++2:00", "+02:60", "ZZ", " CET"] {
            for text in ["2027-01-31T12:00", "2027-01-31T12:00:00", "2027-01-31T12:00:00.5"] {
                assert_eq!(parse_time(&format!("{text}{zone}")), None, "{text}{zone}");
            }
        }
        assert!("18446744073709551615s 1000ms ago".parse::<Start>().is_err());
    }
}
