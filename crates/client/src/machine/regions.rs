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

use sennit_wire::{CopyReport, Epoch, Lane, MAX_ORIGINS, Origin, ReplicaReport, Report, Time};

use super::view::View;
use super::{GatherReports, OpContext, Operation};

/// Reports are asked for again after a quarter of the time that has passed, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// It gives up once the reports have shown a split for this long. That may be just healed, or the nodes just started or woken.
const CUT_OFF_PATIENCE: Duration = Duration::from_secs(1);

/// A poll that is so much later than was due shows that the client has been paused, and may have missed a heal.
const LATE_POLL: Duration = Duration::from_secs(1);

/// After this long, [`HearFromRegions::within_reach`] takes a region's [own offer](own_offer) for its answer. It fails once
/// nothing has come for twice as long, whatever the client's timeout. That shows no split, so its caller must ask again (BUG-4766).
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
    /// Those that [`Self::within_reach`] does without, for as long as the reports show the split.
    split_off: Vec<Origin>,
    /// The newest entry's epoch in each copy. An answer may be queued behind a long backlog.
    copied: BTreeMap<(Lane, Origin), Epoch>,
    has_copied_more: bool,
    takes_offers: bool,
    reports: GatherReports,
    /// When the next reports are due, or when those that were asked for are too late.
    due_at: Time,
    is_asking: bool,
    skips_split: bool,
    linger: Duration,
    ends_at: Option<Time>,
}

impl HearFromRegions {
    pub fn new(since: Option<Epoch>, until_ms: Option<u64>) -> Self {
        let (answers, heard, spared, retired, split_off, copied, reports) = Default::default();
        Self {
            since,
            until_ms,
            began_at: None,
            split_since: None,
            answers,
            splits: 0,
            heard,
            spared,
            retired,
            split_off,
            copied,
            has_copied_more: false,
            takes_offers: false,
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

    /// In a split, it waits for the regions on this side instead of failing. A pause can pass for a split, so this is only for
    /// Kafka's groups, which may repeat records (BUG-5201).
    pub fn within_reach(self) -> Self {
        Self { skips_split: true, ..self }
    }

    /// Ends only this long after they have all been heard from.
    pub fn then_wait(self, linger: Duration) -> Self {
        Self { linger, ..self }
    }

    fn is_awaited(&self, origin: Origin, view: &View) -> bool {
        origin != view.origin
            && [&self.heard, &self.spared, &self.split_off].iter().all(|it| !it.contains(&origin))
    }

    fn note_copies(&mut self, reports: &[Report], view: &View) {
        for replica in reports.iter().flat_map(|it| &it.replicas) {
            for copy in &replica.copies {
                let is_awaited = self.is_awaited(copy.origin, view);
                let copied = self.copied.entry((replica.lane, copy.origin)).or_default();
                self.has_copied_more |= is_awaited && copy.tip.newest_entry > *copied;
                *copied = copy.tip.newest_entry.max(*copied);
            }
        }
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
                false => is_unlisted(reports, view, origin) || self.is_heard(origin, reports, view),
            };
            self.heard.extend(is_heard.then_some(origin));
        }
    }

    fn has_all_of_retired(&self, origin: Origin, reports: &[Report], view: &View) -> bool {
        let copies = reports.iter().flat_map(|it| &it.replicas).flat_map(|it| &it.copies);
        let of_survivors =
            copies.filter(|it| !self.retired.contains(&it.origin) && !self.split_off.contains(&it.origin));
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
            let answer = copies.filter(is_answer).map(|it| it.tip.newest_entry).min();
            answer.or_else(|| own_offer(reports, lane, origin).filter(|_| self.takes_offers))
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

/// The epoch of the newest entry that a region itself says it has in a lane. A full one can say that, though it cannot answer.
/// A third region offers only what it has copied so far (BUG-4765).
fn own_offer(reports: &[Report], lane: Lane, origin: Origin) -> Option<Epoch> {
    let copies = replicas(reports, lane).flat_map(|replica| &replica.copies);
    let direct = copies.filter(|it| it.origin == origin && it.source == Some(origin));
    direct.filter(|it| it.offered != Default::default()).map(|it| it.offered.newest_entry).max()
}

/// Whether every lane has admitted this epoch of an origin.
fn is_admitted(reports: &[Report], view: &View, origin: Origin, epoch: Epoch) -> bool {
    view.layout.all_lanes().all(|lane| replicas(reports, lane).any(|it| it.tip.deps[origin] >= epoch))
}

pub(crate) fn is_retired(reports: &[Report], origin: Origin) -> bool {
    reports.iter().flat_map(|it| &it.regions).any(|region| region.origin == origin && region.retired)
}

/// Whether a region that the client has heard of was taken out of the cluster file, without ever being founded.
fn is_unlisted(reports: &[Report], view: &View, origin: Origin) -> bool {
    let is_unknown = |it: &Report| it.routes.regions.len() <= origin.0.into() && !it.lacks_region;
    is_every_lane_serving(reports, view) && reports.iter().all(is_unknown)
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
    let living = || reports.iter().flat_map(|it| &it.regions).filter(|it| !it.retired);
    let mut missing =
        living().filter(|it| !living().any(|other| other.origin == it.origin && other.reachable));
    missing.clone().all(|it| it.has_no_path) && missing.any(|it| awaited(it.origin))
}

impl Operation for HearFromRegions {
    type Output = Result<(), String>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if self.skips_split && ctx.now > self.due_at + LATE_POLL {
            self.split_since = None;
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
            self.split_off.clear();
            self.takes_offers = self.skips_split && ctx.now - began_at >= IN_REACH_PATIENCE;
            self.handle_reports(&reports, ctx.view);
            if self.skips_split {
                self.note_copies(&reports, ctx.view);
                // An outage here says nothing of the other regions (BUG-4760).
                if !is_every_lane_serving(&reports, ctx.view) {
                    self.split_since = None;
                    continue;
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
                self.split_off = missing.filter(|it| !is_answered_for(it)).collect();
                self.handle_reports(&reports, ctx.view);
            } else if gives_up || self.since.is_none() {
                return Some(self.timeout_error(ctx));
            }
        }
        let ends_at = *self.ends_at.get_or_insert(ctx.now + self.linger);
        ctx.has_come(ends_at).then_some(Ok(()))
    }

    fn time_allowed(&self, timeout: Duration) -> Duration {
        if self.skips_split { IN_REACH_PATIENCE * 2 } else { timeout }
    }

    fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_copied_more)
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        // A wait that was cut short must not pass for a whole one.
        let unheard = self.first_unheard(ctx.view).or((!self.linger.is_zero()).then_some(ctx.view.origin));
        unheard.map_or(Ok(()), |origin| Err(ctx.view.region_name(origin)))
    }
}
