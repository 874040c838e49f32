//! Waiting until this region has heard from every other, by one round trip through the log.
//!
//! Every lane of a region logs each admission. So once the copy of each of its streams ends in a record that has admitted
//! one of our entries, the copies have all that the region wrote before that. It remains to admit them here.
//!
//! A retired region cannot answer, so the survivors answer for it: their records say how much of it they have admitted.
//!
//! A full disk takes no entry to send round, and nothing else shows that a region's word is recent. So a full region can
//! only learn here that the others are retired.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{
    CopyReport, Epoch, EpochVector, Lane, MAX_ORIGINS, Origin, RegionReport, ReplicaReport, Report, Time,
};

use super::view::View;
use super::{GatherReports, OpContext, Operation};

/// Reports are asked for again after a quarter of the time that has passed, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// It gives up once the reports have shown a split for this long. That may be just healed, or the nodes just started or woken.
const CUT_OFF_PATIENCE: Duration = Duration::from_secs(1);

/// A poll that is so much later than was due shows that the client has been paused.
const LATE_POLL: Duration = Duration::from_secs(1);

/// How long [`HearFromRegions::within_reach`] waits for an answer from a region that is in reach, whatever the client's
/// timeout. It then waits only for the [`Backlog`], and gives up once none of that has come for as long.
const IN_REACH_PATIENCE: Duration = Duration::from_secs(10);

/// Ends once readers here can get all that each other region had written when it admitted a local epoch, and all that
/// those had of retired regions. It fails with the name of one that was not heard from in time. Without an epoch, it only checks
/// that they are all retired, and that no survivor is known to have more of them.
pub struct HearFromRegions {
    /// It must have an entry, since an empty epoch may never be admitted.
    since: Option<Epoch>,
    /// Set if the epoch is another client's, and may be [too old](Self::is_too_late).
    until_ms: Option<u64>,
    began_at: Option<Time>,
    /// Whether it has [begun again](Self::begin_again) since its deadline was last moved.
    has_begun_again: bool,
    /// Since when every round of reports has shown a split.
    split_since: Option<Time>,
    /// For each region that has answered, the newest epoch in which it had an entry by then.
    answers: BTreeMap<Origin, Epoch>,
    /// How many splits the client knew of as it took those. Another shows more streams to be heard from.
    splits: usize,
    heard: Vec<Origin>,
    /// It needs no word from these, unless they must answer for a retired region.
    spared: Vec<Origin>,
    retired: Vec<Origin>,
    backlog: Backlog,
    reports: GatherReports,
    /// When the next reports are due, or when those that were asked for are too late.
    due_at: Time,
    is_asking: bool,
    skips_split: bool,
    linger: Duration,
    ends_at: Option<Time>,
}

/// What other regions have offered, and this one has yet to copy. An answer that is queued behind that is no silence.
#[derive(Default)]
struct Backlog {
    /// The epochs that had been offered when [`IN_REACH_PATIENCE`] ran out.
    end: Option<EpochVector>,
    /// The newest entry's epoch in each copy.
    copied: BTreeMap<(Lane, Origin), Epoch>,
    /// When an awaited region was last out of direct reach.
    relayed_at: Time,
    has_shrunk: bool,
}

impl Backlog {
    /// A third region offers only what it has copied so far, so that says nothing of where the backlog ends (BUG-4765).
    fn record_relayed(&mut self, now: Time) {
        (self.relayed_at, self.end) = (now, None);
    }

    fn update(&mut self, reports: &[Report], is_out_of_patience: bool) {
        let mut offered = EpochVector::default();
        for replica in reports.iter().flat_map(|it| &it.replicas) {
            for copy in &replica.copies {
                offered[copy.origin] =
                    offered[copy.origin].max(copy.offered.newest_entry).max(copy.tip.newest_entry);
                let copied = self.copied.entry((replica.lane, copy.origin)).or_default();
                let was_short = self.end.is_none_or(|end| *copied < end[copy.origin]);
                self.has_shrunk |= was_short && copy.tip.newest_entry > *copied;
                *copied = copy.tip.newest_entry.max(*copied);
            }
        }
        if is_out_of_patience && !reports.is_empty() {
            self.end.get_or_insert(offered);
        }
    }

    fn is_admitted(&self, reports: &[Report], view: &View) -> bool {
        self.end
            .is_some_and(|end| end.iter().all(|(origin, epoch)| is_admitted(reports, view, origin, epoch)))
    }
}

impl HearFromRegions {
    pub fn new(since: Option<Epoch>, until_ms: Option<u64>) -> Self {
        let (answers, heard, spared, retired, backlog, reports) = Default::default();
        Self {
            since,
            until_ms,
            began_at: None,
            has_begun_again: false,
            split_since: None,
            answers,
            splits: 0,
            heard,
            spared,
            retired,
            backlog,
            reports,
            due_at: Time::default(),
            is_asking: false,
            skips_split: false,
            linger: Duration::ZERO,
            ends_at: None,
        }
    }

    /// Waits for no other regions than these, unless one of them is retired.
    pub fn only(mut self, regions: &[Origin]) -> Self {
        self.spared.extend((0..MAX_ORIGINS as u8).map(Origin).filter(|origin| !regions.contains(origin)));
        self
    }

    /// Waits for none of these, which must not be retired.
    pub fn except(self, spared: Vec<Origin>) -> Self {
        Self { spared, ..self }
    }

    /// In a split, it waits for the regions on this side instead of failing.
    pub fn within_reach(self) -> Self {
        Self { skips_split: true, ..self }
    }

    /// Ends only this long after they have all been heard from.
    pub fn then_wait(self, linger: Duration) -> Self {
        Self { linger, ..self }
    }

    /// [`Self::within_reach`] takes silence for a split. But nothing can be heard while this client is paused or a lane here
    /// is down, so it needs all of its patience after that (BUG-4760).
    fn begin_again(&mut self, now: Time) {
        (self.began_at, self.has_begun_again) = (Some(now), true);
        (self.split_since, self.backlog) = (None, Backlog::default());
    }

    fn is_awaited(&self, origin: Origin, view: &View) -> bool {
        origin != view.origin && !self.heard.contains(&origin) && !self.spared.contains(&origin)
    }

    /// The living come first.
    fn awaited(&self, view: &View) -> Vec<Origin> {
        let mut awaited =
            Vec::from_iter((0..view.origins).map(Origin).filter(|it| self.is_awaited(*it, view)));
        awaited.sort_by_key(|origin| self.retired.contains(origin));
        awaited
    }

    /// Whether the answers to another client's epoch may be old ones. Wall clocks can all be wrong, so it also goes by how long
    /// each region has been silent, which nodes measure by their monotonic clocks.
    fn is_too_late(&self, reports: &[Report], view: &View) -> bool {
        let Some(until_ms) = self.until_ms else { return false };
        let living = || reports.iter().flat_map(|it| &it.regions).filter(|it| !it.retired);
        let is_recent = |ms| Duration::from_millis(ms) <= view.tuning.timeout.saturating_mul(2);
        let is_silent =
            |origin| !living().any(|it| it.origin == origin && it.silent_ms.is_some_and(is_recent));
        reports.iter().all(|it| it.wall_ms > until_ms) || living().any(|it| is_silent(it.origin))
    }

    fn first_unheard(&self, view: &View) -> Option<Origin> {
        self.awaited(view).first().copied()
    }

    fn handle_reports(&mut self, reports: &[Report], view: &View) {
        if self.splits != view.layout.splits().len() {
            self.splits = view.layout.splits().len();
            self.answers.clear();
        }
        // The client's routes are late.
        if reports.iter().any(|it| it.routes.fence > view.splits_known_to) {
            return;
        }
        self.retired = (0..view.origins).map(Origin).filter(|origin| is_retired(reports, *origin)).collect();
        if self.since.is_some() && self.retired.iter().any(|origin| self.is_awaited(*origin, view)) {
            self.spared.clear();
        }
        for origin in self.awaited(view) {
            let is_heard = match self.retired.contains(&origin) {
                true => self.has_all_of_retired(origin, reports, view),
                false => self.is_heard(origin, reports, view),
            };
            self.heard.extend(is_heard.then_some(origin));
        }
    }

    fn has_all_of_retired(&self, origin: Origin, reports: &[Report], view: &View) -> bool {
        let copies = reports.iter().flat_map(|it| &it.replicas).flat_map(|it| &it.copies);
        let of_survivors = copies.filter(|it| !self.retired.contains(&it.origin));
        let newest =
            of_survivors.map(|it| it.tip.deps[origin].max(it.offered.deps[origin])).max().unwrap_or_default();
        // Its last epochs may be empty, and then need never be admitted.
        let last_entry_of = |lane| {
            let copies = replicas(reports, lane).flat_map(|replica| &replica.copies);
            let whole = copies.filter(|it| it.origin == origin && it.tip.closed >= newest);
            whole.map(|it| it.tip.newest_entry).fold(newest, Epoch::min)
        };
        let needed = lanes_by(view, origin, newest).map(last_entry_of).max().unwrap_or(newest);
        self.awaited(view).iter().all(|it| self.retired.contains(it))
            && is_admitted(reports, view, origin, needed)
    }

    fn is_heard(&mut self, origin: Origin, reports: &[Report], view: &View) -> bool {
        let Some(since) = self.since else { return false };
        let answer_of = |lane| {
            let copies = replicas(reports, lane).flat_map(|replica| &replica.copies);
            let is_answer = |it: &&CopyReport| it.origin == origin && it.tip.deps[view.origin] >= since;
            copies.filter(is_answer).map(|it| it.tip.newest_entry).min()
        };
        let newest = lanes_by(view, origin, Epoch(u64::MAX))
            .try_fold(Epoch(0), |newest, lane| Some(answer_of(lane)?.max(newest)));
        if let Some(newest) = newest {
            self.answers.entry(origin).or_insert(newest);
        }
        self.answers.get(&origin).is_some_and(|newest| is_admitted(reports, view, origin, *newest))
    }
}

/// X2: the lanes in which an origin had begun to write by an epoch.
fn lanes_by(view: &View, origin: Origin, epoch: Epoch) -> impl Iterator<Item = Lane> {
    let layout = view.layout.of(origin).as_of(epoch);
    layout.lanes_in_use().chain([layout.epoch_lane()])
}

fn replicas(reports: &[Report], lane: Lane) -> impl Iterator<Item = &ReplicaReport> {
    reports.iter().flat_map(|it| &it.replicas).filter(move |it| it.lane == lane)
}

/// Whether every lane has admitted this epoch of an origin.
fn is_admitted(reports: &[Report], view: &View, origin: Origin, epoch: Epoch) -> bool {
    view.layout.all_lanes().all(|lane| replicas(reports, lane).any(|it| it.tip.deps[origin] >= epoch))
}

pub(crate) fn is_retired(reports: &[Report], origin: Origin) -> bool {
    reports.iter().flat_map(|it| &it.regions).any(|region| region.origin == origin && region.retired)
}

fn is_every_lane_serving(reports: &[Report], view: &View) -> bool {
    view.layout.all_lanes().all(|lane| replicas(reports, lane).any(|it| it.head && it.waiting.is_none()))
}

/// Whether no node reaches any other region. If one is in reach, the rest may answer by way of it.
fn is_cut_off(reports: &[Report]) -> bool {
    !reports.is_empty() && reports.iter().flat_map(|it| &it.regions).all(|it| it.retired || !it.reachable)
}

/// Whether some region that is `awaited` is beyond a split: the regions in reach have no path to any of the others.
fn is_split(reports: &[Report], awaited: impl Fn(Origin) -> bool) -> bool {
    unreached(reports).all(|it| it.has_no_path) && unreached(reports).any(|it| awaited(it.origin))
}

/// What the nodes say of the living regions that none of them reaches directly.
fn unreached(reports: &[Report]) -> impl Iterator<Item = &RegionReport> {
    let living = || reports.iter().flat_map(|it| &it.regions).filter(|it| !it.retired);
    living().filter(move |it| !living().any(|other| other.origin == it.origin && other.reachable))
}

impl Operation for HearFromRegions {
    type Output = Result<(), String>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if self.skips_split && self.began_at.is_some() && ctx.now > self.due_at + LATE_POLL {
            self.begin_again(ctx.now);
        }
        let began_at = *self.began_at.get_or_insert(ctx.now);
        while self.first_unheard(ctx.view).is_some() {
            if !self.is_asking {
                ctx.has_come(self.due_at).then_some(())?;
                (self.reports, self.is_asking) = (GatherReports::default(), true);
                self.due_at = ctx.now + self.reports.time_allowed(ctx.view.tuning.timeout / 2);
            }
            let answers = match self.reports.poll(ctx) {
                None if ctx.has_come(self.due_at) => self.reports.timeout_error(ctx),
                answers => answers?,
            };
            ctx.cancel_all();
            let pause = ((ctx.now - began_at) / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            (self.due_at, self.is_asking) = (ctx.now + pause, false);
            let reports: Vec<_> = answers.into_iter().filter_map(|(_, report)| report).collect();
            if self.is_too_late(&reports, ctx.view) {
                return Some(self.timeout_error(ctx));
            }
            self.handle_reports(&reports, ctx.view);
            if self.skips_split && !is_every_lane_serving(&reports, ctx.view) {
                self.begin_again(ctx.now);
                continue;
            }
            if self.skips_split {
                if unreached(&reports).any(|it| self.is_awaited(it.origin, ctx.view)) {
                    self.backlog.record_relayed(ctx.now);
                }
                let in_reach_for = ctx.now - began_at.max(self.backlog.relayed_at);
                self.backlog.update(&reports, in_reach_for >= IN_REACH_PATIENCE);
                if self.backlog.is_admitted(&reports, ctx.view) {
                    return Some(Ok(()));
                }
            }
            let is_hopeless = is_cut_off(&reports) || is_split(&reports, |it| self.is_awaited(it, ctx.view));
            self.split_since = is_hopeless.then(|| self.split_since.unwrap_or(ctx.now));
            let gives_up = self.split_since.is_some_and(|since| ctx.now - since >= CUT_OFF_PATIENCE);
            if gives_up && self.skips_split {
                let reached = || reports.iter().flat_map(|it| &it.regions).filter(|it| it.reachable);
                let is_missing = |origin: &Origin| reached().all(|it| it.origin != *origin);
                // The survivors on this side still answer for a retired region.
                let is_answered_for = |it: &Origin| self.retired.contains(it) && !is_cut_off(&reports);
                let missing = (0..ctx.view.origins).map(Origin).filter(is_missing);
                self.heard.extend(missing.filter(|it| !is_answered_for(it)));
            } else if gives_up || self.since.is_none() {
                return Some(self.timeout_error(ctx));
            }
        }
        let ends_at = *self.ends_at.get_or_insert(ctx.now + self.linger);
        ctx.has_come(ends_at).then_some(Ok(()))
    }

    fn time_allowed(&self, timeout: Duration) -> Duration {
        if self.skips_split { IN_REACH_PATIENCE } else { timeout }
    }

    fn take_progress(&mut self) -> bool {
        let has_shrunk = std::mem::take(&mut self.backlog.has_shrunk);
        let has_begun_again = std::mem::take(&mut self.has_begun_again);
        has_shrunk || has_begun_again
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        // A wait that was cut short must not pass for a whole one.
        let unheard = self.first_unheard(ctx.view).or((!self.linger.is_zero()).then_some(ctx.view.origin));
        unheard.map_or(Ok(()), |origin| Err(ctx.view.region_name(origin)))
    }
}
