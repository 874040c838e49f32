//! Waiting until this region has heard from every other, by one round trip through the log.
//!
//! Every lane of a region logs each admission. So once the copy of each of its streams ends in a record that has admitted
//! one of our entries, the copies have all that the region wrote before that. It remains to admit them here.
//!
//! A full disk takes no entry to send round, and nothing else shows that a region's word is recent. So a full region can
//! only learn that the others are retired.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Epoch, Lane, MAX_ORIGINS, Origin, Report, Time};

use super::view::View;
use super::{GatherReports, OpContext, Operation};

/// Reports are asked for again after a quarter of the time that has passed, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// In a split it gives up after this long. It may be just healed, or just started.
const CUT_OFF_PATIENCE: Duration = Duration::from_secs(1);

/// How long [`HearFromRegions::within_reach`] waits for a region that is in reach, whatever the client's timeout.
const IN_REACH_PATIENCE: Duration = Duration::from_secs(10);

/// Ends once readers here can get all that each other region had written when it admitted a local epoch. Retired
/// regions are not waited for. It fails with the name of one that was not heard from in time, or at once without an epoch.
pub struct HearFromRegions {
    /// It must have an entry, since an empty epoch may never be admitted.
    since: Option<Epoch>,
    /// It fails once every node that answers has a later wall clock.
    until_ms: Option<u64>,
    began_at: Option<Time>,
    /// For each region that has answered, the newest epoch in which it had an entry by then.
    answers: BTreeMap<Origin, Epoch>,
    heard: Vec<Origin>,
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
        let (answers, heard, reports) = Default::default();
        Self {
            since,
            until_ms,
            began_at: None,
            answers,
            heard,
            reports,
            due_at: Time::default(),
            is_asking: false,
            skips_split: false,
            linger: Duration::ZERO,
            ends_at: None,
        }
    }

    /// Waits for no other regions than these.
    pub fn only(mut self, regions: &[Origin]) -> Self {
        self.heard.extend((0..MAX_ORIGINS as u8).map(Origin).filter(|origin| !regions.contains(origin)));
        self
    }

    /// In a split, it waits for the regions on this side instead of failing.
    pub fn within_reach(self) -> Self {
        Self { skips_split: true, ..self }
    }

    /// Ends only this long after they have all been heard from.
    pub fn then_wait(self, linger: Duration) -> Self {
        Self { linger, ..self }
    }

    fn first_unheard(&self, view: &View) -> Option<Origin> {
        (0..view.origins).map(Origin).find(|origin| *origin != view.origin && !self.heard.contains(origin))
    }

    fn is_heard(&mut self, origin: Origin, reports: &[Report], view: &View) -> bool {
        if reports.iter().flat_map(|it| &it.regions).any(|region| region.origin == origin && region.retired) {
            return true;
        }
        let Some(since) = self.since else { return false };
        let replicas =
            |lane: Lane| reports.iter().flat_map(|it| &it.replicas).filter(move |it| it.lane == lane);
        let answer_of = |lane| {
            let copies = replicas(lane).flat_map(|replica| &replica.copies).filter(|it| it.origin == origin);
            copies.filter(|it| it.tip.deps[view.origin] >= since).map(|it| it.tip.newest_entry).min()
        };
        let newest =
            view.layout.all_lanes().try_fold(Epoch(0), |newest, lane| Some(answer_of(lane)?.max(newest)));
        if let Some(newest) = newest {
            self.answers.entry(origin).or_insert(newest);
        }
        self.answers.get(&origin).is_some_and(|newest| {
            view.layout.all_lanes().all(|lane| replicas(lane).any(|it| it.tip.deps[origin] >= *newest))
        })
    }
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
            if self.until_ms.is_some_and(|until| reports.iter().all(|it| it.wall_ms > until)) {
                return Some(self.timeout_error(ctx));
            }
            for origin in (0..ctx.view.origins).map(Origin) {
                if !self.heard.contains(&origin) && self.is_heard(origin, &reports, ctx.view) {
                    self.heard.push(origin);
                }
            }
            let is_hopeless = is_cut_off(&reports) || is_split(&reports, |it| !self.heard.contains(&it));
            let gives_up = is_hopeless && ctx.now - began_at >= CUT_OFF_PATIENCE;
            if gives_up && self.skips_split {
                let reached = || reports.iter().flat_map(|it| &it.regions).filter(|it| it.reachable);
                let is_missing = |origin: &Origin| reached().all(|it| it.origin != *origin);
                self.heard.extend((0..ctx.view.origins).map(Origin).filter(is_missing));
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

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        // A wait that was cut short must not pass for a whole one.
        let unheard = self.first_unheard(ctx.view).or((!self.linger.is_zero()).then_some(ctx.view.origin));
        unheard.map_or(Ok(()), |origin| Err(ctx.view.region_name(origin)))
    }
}
